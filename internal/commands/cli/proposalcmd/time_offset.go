package proposalcmd

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/protocol"
)

// measureLedgerLead returns how far the last block is ahead of the depots' clocks.
func measureLedgerLead(view *client.View, stores []storestatus.Output) (lead protocol.Milliseconds, isKnown bool) {
	median, isKnown := diagnosis.ComputeMedianTime(view.Roster.GetCommittee(), storestatus.ListReports(stores))
	return protocol.Milliseconds(view.GetWallTime() - median), isKnown
}

func buildTimeOffset(command *cobra.Command, _ []string, ledger *governed.Ledger) (protocol.Action, error) {
	lead, isKnown := measureLedgerLead(ledger.View, ledger.FetchStoreOutputs(command.Context()))
	state := ledger.View.GetState()
	switch {
	case !isKnown:
		return protocol.Action{}, fmt.Errorf("%w: fewer than %d depots reported their time", client.ErrUnavailable, ledger.Client.GetCommittee().GetWriteQuorum())
	case lead <= 0:
		return protocol.Action{}, cmdutil.NewUsageError("the last block is not ahead of the depots' clocks, so the ledger needs no time offset")
	case state.Version == protocol.Version1:
		return protocol.Action{}, cmdutil.NewUsageError("protocol version 1 has no such proposal; set time_offset_seconds = %d in the configuration "+
			"of every validator, and restart them", (lead+999)/1000)
	}
	return protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: state.TimeOffset + lead}}, nil
}

// printTimeOffsetEffect lets a signer compare action with the signer's own clock.
func printTimeOffsetEffect(writer io.Writer, view *client.View, action *protocol.Action) {
	if action.SetTimeOffset != nil {
		cmdutil.PrintLine(writer, "raises the time offset by %s; the last block is %s ahead of this computer's clock",
			(action.SetTimeOffset.Offset - view.GetState().TimeOffset).ToDuration().Round(time.Second),
			time.Until(view.GetWallTime().ToTime()).Round(time.Second))
	}
}
