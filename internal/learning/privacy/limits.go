package privacy

import (
	"time"

	"github.com/ciderlane/fedledger/internal/learning/series"
)

const (
	// MinTrainingHours is the number of complete hours with a reading that a unit needs to train.
	// An update from fewer would reveal them.
	MinTrainingHours = series.HoursPerWeek
	// maxSilentHours is the age of the latest reading at which a sensor is stale. It allows for a
	// weekend without service, or for daily exports of which one fails.
	maxSilentHours = 3 * series.HoursPerDay
	// maxEntryLead is the most by which an entry that was appended under a correct clock can be ahead of
	// the time. Local times without a zone are up to 14 hours ahead of UTC, and so is a start entry.
	maxEntryLead = 26 * time.Hour
	// maxClockDifference is the difference between two clocks up to which both count as correct.
	maxClockDifference = time.Minute
	// maxExportAge is the age from which a forecast takes a modification time for wrong. It is below
	// maxSilentHours, so that the wait for a write makes no sensor stale.
	maxExportAge = 2 * series.HoursPerDay * time.Hour
	// maxWriterClockLag is the most by which a modification time may precede the read before it, and count
	// as slow. An older file is a late copy.
	maxWriterClockLag = 15 * time.Minute
	// Two files have the same readings if they have minComparedHours in common, and over minEqualFraction
	// of the last maxComparedHours with passengers in either are equal.
	minComparedHours, maxComparedHours, minEqualFraction = series.HoursPerDay, 2 * series.HoursPerWeek, 0.75
	// lockTimeout limits the wait for another unit that holds the lock of the device directory.
	lockTimeout, lockRetryInterval = 30 * time.Second, 10 * time.Millisecond
)
