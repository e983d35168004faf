package httpapi

import (
	"fmt"
	"time"
)

// HeaderDurations, in an upload, holds UnitDurations in milliseconds.
const HeaderDurations = "Fedledger-Durations"

// UnitDurations is how long a unit took for the steps of one update. It is an unsigned claim, and no rule depends on it.
type UnitDurations struct {
	Download, Training time.Duration
	// Upload starts with the first attempt at any depot. In HeaderDurations it ends with the start of the request.
	Upload time.Duration
}

// FormatDurations returns the value of HeaderDurations.
func FormatDurations(d UnitDurations) string {
	return fmt.Sprintf("%d,%d,%d", d.Download.Milliseconds(), d.Training.Milliseconds(), d.Upload.Milliseconds())
}

// ParseDurations returns nil unless value starts with three 32-bit numbers, so that no upload fails for its durations.
func ParseDurations(value string) *UnitDurations {
	var download, training, upload uint32
	if _, err := fmt.Sscanf(value, "%d,%d,%d", &download, &training, &upload); err != nil {
		return nil
	}
	return &UnitDurations{
		Download: time.Duration(download) * time.Millisecond, Training: time.Duration(training) * time.Millisecond,
		Upload: time.Duration(upload) * time.Millisecond,
	}
}
