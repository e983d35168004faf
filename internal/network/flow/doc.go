// Package flow holds the decisions about transfers as state machines without I/O, clock or
// goroutines. A Link divides the outgoing link of a store among all its traffic.
//
// Every method takes the current monotonic time. No type is safe for concurrent use, and a
// callback must not call back into its state machine.
package flow
