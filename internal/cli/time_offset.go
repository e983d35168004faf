package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// measureLedgerLead returns how far the last block is ahead of the ledger time by the median of
// the depots' clocks. Any two depots cannot move the median of five outside the honest values, so
// isKnown is false with fewer.
func measureLedgerLead(view *client.View, stores []storeOutput) (lead protocol.Milliseconds, isKnown bool) {
	var times []protocol.Timestamp
	var depots protocol.DepotSet
	for _, store := range stores {
		if store.Status != nil && store.DepotIndex >= 0 && !depots.Contains(store.DepotIndex) {
			depots, times = depots.Add(store.DepotIndex), append(times, store.Status.Time)
		}
	}
	if len(times) < protocol.Quorum {
		return 0, false
	}
	slices.Sort(times)
	return protocol.Milliseconds(view.GetWallTime() - times[len(times)/2]), true
}

// describeLedgerLead returns a warning if the last block is further ahead of the depots' clocks
// than a validator accepts, else "".
func describeLedgerLead(view *client.View, parameters *protocol.Parameters, stores []storeOutput) string {
	// The depots' clocks may differ by max_clock_skew, and a leader may add as much again.
	if lead, _ := measureLedgerLead(view, stores); lead > 2*parameters.MaxClockSkew {
		return fmt.Sprintf("the last block is %s ahead of the depots' clocks, which stalls rounds now or after a restart; "+
			"correct the clocks or, if they are correct, run `fedledger proposal create time-offset`", lead.ToDuration().Round(time.Second))
	}
	return ""
}

func buildTimeOffset(command *cobra.Command, _ []string, ledger *governedLedger) (protocol.Action, error) {
	var stores []storeOutput
	for _, response := range ledger.client.GetStatuses(command.Context()) {
		stores = append(stores, assessStore(response, ledger.network.ID, ledger.view))
	}
	lead, isKnown := measureLedgerLead(ledger.view, stores)
	state := ledger.view.GetState()
	switch {
	case !isKnown:
		return protocol.Action{}, fmt.Errorf("%w: fewer than %d depots reported their time", client.ErrUnavailable, protocol.Quorum)
	case lead <= 0:
		return protocol.Action{}, newUsageError("the last block is not ahead of the depots' clocks, so the ledger needs no time offset")
	case state.Version == protocol.Version1:
		return protocol.Action{}, newUsageError("protocol version 1 has no such proposal; set time_offset_seconds = %d in the configuration "+
			"of every validator, and restart them", (lead+999)/1000)
	}
	return protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: state.TimeOffset + lead}}, nil
}

// printTimeOffsetEffect lets a signer compare action with the signer's own clock.
func printTimeOffsetEffect(writer io.Writer, view *client.View, action *protocol.Action) {
	if action.SetTimeOffset != nil {
		printLine(writer, "raises the time offset by %s; the last block is %s ahead of this computer's clock",
			(action.SetTimeOffset.Offset - view.GetState().TimeOffset).ToDuration().Round(time.Second),
			time.Until(view.GetWallTime().ToTime()).Round(time.Second))
	}
}
