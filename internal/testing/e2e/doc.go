// Package e2e holds the end-to-end tests, which build the fedledger binary and run every
// validator and store as its own process, with real sockets, TLS and fsync.
//
// No test assumes a speed. One that needs a round to succeed repeats rounds until one
// does, and checks the invariants of each attempt.
package e2e
