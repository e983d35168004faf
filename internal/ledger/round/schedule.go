// Package round holds the rules of one training round as pure functions: its deadline,
// sample, exclusions, manifest and summary. Package chain decides when each applies.
package round

import "github.com/ciderlane/fedledger/protocol"

// ScheduleRound returns the number and deadline of the round that opens at openTime: the
// first point of the grid that is at least min_round_duration away. The grid assigns
// anchorTime to anchorNumber, and the result is always after anchorNumber.
func ScheduleRound(anchorNumber uint64, anchorTime, openTime protocol.Timestamp, parameters *protocol.Parameters) (uint64, protocol.Timestamp) {
	period := parameters.RoundPeriod
	distance := protocol.Milliseconds(openTime.Add(parameters.MinRoundDuration) - anchorTime)
	periodCount := max(1, (distance+period-1)/period)
	return anchorNumber + uint64(periodCount), anchorTime.Add(periodCount * period)
}
