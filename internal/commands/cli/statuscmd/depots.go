package statuscmd

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// committeeOutput describes the changes of the depots. Every list holds names of depots.
type committeeOutput struct {
	DepotCount     int `json:"depot_count"`
	MaxFaultyCount int `json:"tolerated_faults"`
	// Joining or Leaving is the depot of a pending change, and Unready lists the validators without support for it.
	Joining string   `json:"joining,omitempty"`
	Leaving string   `json:"leaving,omitempty"`
	Unready []string `json:"unready,omitempty"`
	// Removed covers httpapi.HandoverReportDuration. Those depots are needed until Awaited is empty, which is the
	// result of diagnosis.ListAwaitedDepots after a change.
	Removed []string `json:"removed,omitempty"`
	Awaited []string `json:"awaited,omitempty"`
	// IsUnasked is true if only mirrors were asked for their status, so that Awaited holds every depot.
	IsUnasked bool `json:"unasked,omitzero"`
	// Unrotated lists the depots that have kept a validator or store key from a committee with a lower f.
	Unrotated []string `json:"unrotated,omitempty"`

	hasRecentChange, hasRecentRise bool
	// pendingCause tells what keeps the pending change from taking effect.
	pendingCause string
}

// collectCommittee returns the changes up to view. stores holds the reports under its roster.
func collectCommittee(ctx context.Context, lightClient *client.Client, view *client.View, stores []storestatus.Output,
) (*committeeOutput, error) {
	committee := view.Roster.GetCommittee()
	output := &committeeOutput{DepotCount: committee.Len(), MaxFaultyCount: committee.GetMaxFaultyCount()}
	record, err := client.GetTypedObject[protocol.Governance](ctx, lightClient, view.GetState().Governance)
	if err != nil {
		return nil, err
	}
	output.describePendingChange(record.DepotChange, view)
	history, hasLowerTolerance := checkpoint.NewValidatorHistory(lightClient.GetNetwork(), view.Transitions...), false
	for index, transition := range slices.Backward(view.Transitions) {
		before, after := history[index].Keys.GetCommittee(), transition.Validators.Keys.GetCommittee()
		isRecent := transition.Head.Last.Header.Time.Add(httpapi.HandoverReportDuration) > view.Head.Last.Header.Time
		isRemoval := isRecent && after.Len() < before.Len()
		isLastRise := !hasLowerTolerance && before.GetMaxFaultyCount() < output.MaxFaultyCount
		output.hasRecentChange = output.hasRecentChange || isRecent && before != after
		if !isRemoval && !isLastRise {
			continue
		}
		previous, err := fetchParentRoster(ctx, lightClient, transition.Validators.ChangeHeight)
		if err != nil {
			return nil, err
		}
		if isLastRise {
			hasLowerTolerance, output.hasRecentRise = true, isRecent
			output.Unrotated = governed.ListDepotNames(&view.Roster, listKeptKeys(previous, &view.Roster))
		}
		for depotIndex := range protocol.DepotSet(before &^ after).All() {
			if _, isMember := view.Roster.GetStoreKeys().FindDepot(previous[depotIndex].StoreKey); !isMember {
				output.Removed = append(output.Removed, previous[depotIndex].Name)
			}
		}
	}
	if output.hasRecentChange { // After that, only a depot with an incomplete handover reports it.
		awaited := diagnosis.ListAwaitedDepots(&view.Roster, storestatus.ListReports(stores))
		output.Awaited = governed.ListDepotNames(&view.Roster, awaited)
		output.IsUnasked = !slices.ContainsFunc(stores, func(store storestatus.Output) bool { return store.DepotIndex >= 0 })
	}
	return output, nil
}

// listKeptKeys returns the depots of current that have a validator key or a store key of previous.
func listKeptKeys(previous, current *protocol.Roster) (depots protocol.DepotSet) {
	keys := slices.Concat(previous.GetValidatorKeys().ListKeys(), previous.GetStoreKeys().ListKeys())
	for depotIndex, depot := range current.All() {
		if slices.Contains(keys, depot.ValidatorKey) || slices.Contains(keys, depot.StoreKey) {
			depots = depots.Add(depotIndex)
		}
	}
	return depots
}

func (c *committeeOutput) describePendingChange(change *protocol.DepotChange, view *client.View) {
	if change == nil {
		return
	}
	next := change.ApplyToRoster(&view.Roster)
	if c.Leaving = view.Roster[change.DepotIndex].Name; change.JoiningDepot != nil {
		c.Joining = change.JoiningDepot.Name
	}
	c.Unready = governed.ListDepotNames(next, next.GetCommittee().GetMembers()&^change.Supporters)
	switch {
	case !change.HasSupport(&view.Roster):
		c.pendingCause = fmt.Sprintf("once %d of the %d resulting depots, including a new one, have caught up; "+
			"the validator or store of these has not: %s",
			next.GetCommittee().GetQuorum(), next.GetCommittee().Len(), strings.Join(c.Unready, ", "))
	case len(view.GetState().Tasks.Overdue) > 0:
		c.pendingCause = "when a round opens without an overdue task"
	default:
		c.pendingCause = fmt.Sprintf("when round %d ends", view.GetNetworkRound().Number)
	}
}

// checkCompletion fails until the last change is in force and its handover is complete.
func (c *committeeOutput) checkCompletion() error {
	switch {
	case c.Joining != "":
		return fmt.Errorf("%w: depot %s joins %s", client.ErrUnavailable, c.Joining, c.pendingCause)
	case c.Leaving != "":
		return fmt.Errorf("%w: depot %s leaves %s", client.ErrUnavailable, c.Leaving, c.pendingCause)
	case c.IsUnasked:
		return fmt.Errorf("%w: the depots have changed recently; omit --store, or add --wait, to ask for their replicas",
			client.ErrUnavailable)
	case len(c.Awaited) > 0:
		return fmt.Errorf("%w: these depots lack replicas of earlier rounds, or have not confirmed them: %s",
			client.ErrUnavailable, strings.Join(c.Awaited, ", "))
	default:
		return nil
	}
}

func (c *committeeOutput) printChanges(writer io.Writer) {
	if err := c.checkCompletion(); err != nil {
		cmdutil.PrintLine(writer, "%s", describeWaitReason(err))
	}
	for _, name := range c.Removed {
		if c.IsUnasked {
			cmdutil.PrintLine(writer, "removed depot %s may still be needed: no depot was asked", name)
		} else if len(c.Awaited) > 0 {
			cmdutil.PrintLine(writer, "removed depot %s is not released: keep its stores running, with their disks", name)
		} else {
			cmdutil.PrintLine(writer, "removed depot %s is released, and can be switched off", name)
		}
	}
	tolerance := fmt.Sprintf("the tolerance of %s", cmdutil.FormatCount(c.MaxFaultyCount, "faulty depot"))
	switch {
	case len(c.Unrotated) > 0:
		cmdutil.PrintLine(writer, "%s holds only once these depots have rotated their validator and store keys, "+
			"and destroyed the old ones: %s", tolerance, strings.Join(c.Unrotated, ", "))
	case c.hasRecentRise && len(c.Awaited) > 0:
		cmdutil.PrintLine(writer, "%s holds only once all depots have their replicas", tolerance)
	case c.hasRecentRise:
		cmdutil.PrintLine(writer, "%s holds, if the old keys are destroyed", tolerance)
	}
}
