// No test repeats or excuses a round: one that must save updates or aggregate does so at its first attempt.
package e2e
