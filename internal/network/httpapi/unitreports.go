package httpapi

import "github.com/ciderlane/fedledger/protocol"

// Public paths of the reports of units.
const (
	// PathUnitReports accepts a protocol.SignedUnitReport by POST, and answers 202.
	PathUnitReports = "/v1/unit-reports"
	// PathFleet serves a Fleet as JSON. It is unverified and not cacheable.
	PathFleet = "/v1/fleet"
	// PathFleetArchitectures, followed by a protocol.Architecture, serves a Fleet like PathFleet.
	PathFleetArchitectures = PathFleet + "/architectures/"
	// PathFleetTraffic, followed by a number of bytes, serves a Fleet of the units whose monthly limit admits them.
	PathFleetTraffic = PathFleet + "/traffic/"
)

// RecentRoundCount is the number of round numbers for which a unit counts as recently seen: a week
// at the default period.
const RecentRoundCount = 2016

// Fleet counts the active units with a committed update or a report in the last RecentRoundCount rounds.
type Fleet struct {
	SeenCount uint32 `json:"seen_count"`
	// ReadyCount of them support NextVersion, the protocol version after the one in force, or else
	// declare Architecture.
	ReadyCount   uint32                `json:"ready_count"`
	NextVersion  uint64                `json:"next_protocol_version,omitzero"`
	Architecture protocol.Architecture `json:"architecture,omitzero"`
	// Task is the one whose trainers declare Architecture. Without that, ReadyCount counts the units with a trainer for it.
	Task protocol.TaskName `json:"task,omitzero"`
}
