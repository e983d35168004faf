package proposalcmd

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/protocol"
)

func newHoldBuilder(isHeld bool) actionBuilder {
	return func(*cobra.Command, []string, *governed.Ledger) (protocol.Action, error) {
		return protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: isHeld}}, nil
	}
}

func buildForcedRelease(command *cobra.Command, arguments []string, ledger *governed.Ledger) (protocol.Action, error) {
	round, err := cmdutil.ParseUnsigned("ROUND", arguments[0], 64)
	if err != nil {
		return protocol.Action{}, err
	}
	model, err := ledger.Client.GetRoundModel(command.Context(), round)
	return protocol.Action{ForceRelease: &model}, err
}

// printReleaseEffects names the effects on the released model that the author of proposal may not expect.
func printReleaseEffects(ledger *governed.Ledger, writer io.Writer, proposal *protocol.Proposal) {
	state, action := ledger.View.GetState(), &proposal.Action
	if action.ForceRelease != nil && state.Version != protocol.Version1 && !state.Release.IsHeld {
		cmdutil.PrintLine(writer, "the next candidate that scores no worse replaces it; hold-release prevents that")
	}
	if state.Version == protocol.Version1 || action.RollBackModel == nil && action.ReplaceModel == nil {
		return
	}
	next, err := ledger.PreviewProposal(*proposal)
	if err != nil { // CheckProposal reports it.
		return
	}
	released, scheduled, forced := state.Release.Released.Round, ledger.State.ReleaseActions.Forced, next.ReleaseActions.Forced
	switch {
	case forced == nil || forced.Round == released:
		cmdutil.PrintLine(writer, "stops keep the model of round %d until the next release", released)
	case action.RollBackModel != nil && forced.Round == action.RollBackModel.Round:
		cmdutil.PrintLine(writer, "stops also return to this model, instead of the released round %d", released)
	default:
		cmdutil.PrintLine(writer, "stops still get the model of round %d, which an earlier proposal of this round releases; to cancel that, also commit force-release %d in this round",
			forced.Round, released)
	}
	if scheduled != nil && (forced == nil || forced.Round > scheduled.Round) {
		cmdutil.PrintLine(writer, "that requires a commit in round %d; after it, stops have the model of round %d, which an earlier rollback releases", state.Round.Number, scheduled.Round)
	}
}
