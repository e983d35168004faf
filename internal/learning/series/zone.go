package series

import (
	"sort"
	"time"
)

// Zone lists the offsets of a local clock from UTC, in ascending order of their start. The first
// one also applies before its start. An empty Zone is UTC.
type Zone []zonePeriod

type zonePeriod struct {
	startHour     int64
	offsetSeconds int32
}

// NewZone returns the offsets of location from a week before startHour to a week after endHour.
func NewZone(location *time.Location, startHour, endHour int64) (zone Zone) {
	if location == nil {
		return nil
	}
	for hour := startHour - HoursPerWeek; hour < endHour+HoursPerWeek; hour++ {
		// A zone with a fractional offset changes its clock inside a UTC hour.
		zone = zone.AppendOffset(hour, GetOffset(location, (hour+1)*SecondsPerHour-1))
	}
	return zone
}

// AppendOffset returns z with offsetSeconds in force from the UTC hour, which follows all earlier ones.
func (z Zone) AppendOffset(hour int64, offsetSeconds int32) Zone {
	if len(z) > 0 && z[len(z)-1].offsetSeconds == offsetSeconds {
		return z
	}
	return append(z, zonePeriod{startHour: hour, offsetSeconds: offsetSeconds})
}

// GetOffset returns the offset in seconds in the UTC hour.
func (z Zone) GetOffset(hour int64) int64 {
	if len(z) == 0 {
		return 0
	}
	return int64(z[sort.Search(len(z)-1, func(index int) bool { return z[index+1].startHour > hour })].offsetSeconds)
}

// GetLocalHour returns the local hour that starts in the UTC hour.
func (z Zone) GetLocalHour(hour int64) int64 {
	return ((hour+1)*SecondsPerHour - 1 + z.GetOffset(hour)) / SecondsPerHour
}

// GetTime returns the start of the local hour that starts in the UTC hour.
func (z Zone) GetTime(hour int64) time.Time {
	offsetSeconds := z.GetOffset(hour)
	return time.Unix(z.GetLocalHour(hour)*SecondsPerHour-offsetSeconds, 0).In(time.FixedZone("", int(offsetSeconds)))
}
