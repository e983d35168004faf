// Package privacy adds permanent noise to the hourly counts of a stop. docs/privacy.md states the
// guarantee, and journal/noise-log.md has the design.
//
// Trainers read a Source. That of a unit is a LogSource, which draws the noisy count of an hour once,
// and appends it to the noise log of the sensor. All units of a device share that log.
//
// Errors never contain a count, because log messages may leave the unit. All exported functions are
// safe for concurrent use.
package privacy
