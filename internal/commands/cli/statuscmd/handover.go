package statuscmd

import (
	"context"
	"fmt"
	"io"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/protocol"
)

// handoverOutput tells whether a depot still needs the disks of its removed or replaced stores.
type handoverOutput struct {
	DepotIndex int    `json:"depot_index"`
	DepotName  string `json:"depot_name"`
	IsComplete bool   `json:"complete"`
}

// listHandovers returns the depots of which a store reports a handover. It is complete only if all
// stores of the depot say so about the verified roster with rosterHash.
func listHandovers(stores []storestatus.Output, rosterHash protocol.Hash) []handoverOutput {
	handovers := []handoverOutput{}
	for depotIndex := range protocol.MaxDepotCount {
		handover, isReported := handoverOutput{DepotIndex: depotIndex, IsComplete: true}, false
		for _, store := range stores {
			switch {
			case store.DepotIndex != depotIndex:
			case store.Status == nil || store.Status.Handover == nil:
				handover.IsComplete = false
			default:
				handover.DepotName, isReported = store.DepotName, true
				handover.IsComplete = handover.IsComplete && store.Status.Handover.IsComplete && store.Status.Handover.Roster == rosterHash &&
					store.Health != diagnosis.HealthWrongName && !store.IsBehind // Later proposals may have restored its roster.
			}
		}
		if isReported {
			handovers = append(handovers, handover)
		}
	}
	return handovers
}

func checkHandovers(handovers []handoverOutput) error {
	for _, handover := range handovers {
		if !handover.IsComplete {
			return fmt.Errorf("%w: handover at depot %d %s is not complete", client.ErrUnavailable, handover.DepotIndex, handover.DepotName)
		}
	}
	return nil
}

// checkPendingReplacements fails if a committed proposal replaces a depot of the roster with rosterHash, whose
// handover no store reports before the next round.
func checkPendingReplacements(ctx context.Context, lightClient *client.Client, rosterHash protocol.Hash) error {
	view := lightClient.GetView()
	opening, err := lightClient.GetHeader(ctx, view.GetRound().OpenHeight)
	if err != nil || opening.State.Governance == view.GetState().Governance {
		return err
	}
	ledger := &governed.Ledger{Network: lightClient.GetNetwork(), Client: lightClient.SelectTask(protocol.DefaultTask)}
	if err := ledger.LoadState(ctx); err != nil {
		return err
	} else if ledger.View.GetState().Roster != rosterHash {
		return fmt.Errorf("%w: the roster has just changed", client.ErrUnavailable)
	}
	for depotIndex := range protocol.MaxDepotCount {
		if ledger.State.IsDepotReplaced(depotIndex) {
			return fmt.Errorf("%w: depot %d is replaced when round %d ends", client.ErrUnavailable, depotIndex, ledger.View.GetRound().Number)
		}
	}
	return nil
}

// rosterObservation holds the first verified height at which the roster had hash.
type rosterObservation struct {
	hash   protocol.Hash
	height uint64
}

// checkStores fails while a store may lack the roster of output, and so cannot report its handover. It
// does not require the latest height, which a store on a thin link may never have.
func (r *rosterObservation) checkStores(output *statusOutput) error {
	if r.hash != output.rosterHash {
		r.hash, r.height = output.rosterHash, output.Height
	}
	for _, store := range output.Stores {
		if store.Status != nil && store.Status.Height < r.height {
			return fmt.Errorf("%w: store at %s has not reached height %d", client.ErrUnavailable, store.URL, r.height)
		}
	}
	return nil
}

// printHandovers writes one line for all depots if each has completed the handover of a change of the committee.
func printHandovers(writer io.Writer, handovers []handoverOutput, hasCommitteeChange bool) {
	if hasCommitteeChange && len(handovers) > 0 && checkHandovers(handovers) == nil {
		cmdutil.PrintLine(writer, "handover is complete at %s", cmdutil.FormatCount(len(handovers), "depot"))
		return
	}
	for _, handover := range handovers {
		advice := "is not complete: keep its former stores running, with their disks"
		if handover.IsComplete {
			advice = "is complete: only the stores listed below need their disks"
		}
		cmdutil.PrintLine(writer, "handover at depot %d %s %s", handover.DepotIndex, handover.DepotName, advice)
	}
}
