// Package e2e holds the end-to-end tests, which build the fedledger binary and run every
// validator and store as its own process, with real sockets, TLS and fsync.
//
// No test assumes a speed, because any round can be void or skipped on a machine that stalls. One that
// needs a round to succeed repeats rounds until one does, and checks the invariants of each attempt. One
// that needs an open round uses a period of an hour. One that checks every round uses a stallMonitor.
package e2e
