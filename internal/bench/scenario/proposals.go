package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Actions that submit a proposal until it commits, in the order of the file. Only depotActions and committeeActions
// take Depots, with one element. The replacements restart its processes once no other fault has them stopped.
const (
	// ActionEnrollUnit enrolls a unit that never reports, and ActionRevokeUnit revokes a running one.
	ActionEnrollUnit Action = "enroll_unit"
	ActionRevokeUnit Action = "revoke_unit"
	// ActionSetDelegate appoints a delegate, with which ActionSwapUnit swaps a running unit.
	ActionSetDelegate Action = "set_delegate"
	ActionSwapUnit    Action = "swap_unit"
	// ActionChangeParameters sets another momentum and replay window.
	ActionChangeParameters Action = "change_parameters"
	// ActionRotateKeys sets new validator and store keys. The stores keep their disks.
	ActionRotateKeys Action = "rotate_keys"
	// ActionReplaceDepot starts a new depot with empty disks at the same addresses.
	ActionReplaceDepot Action = "replace_depot"
	// ActionReplaceStore removes the last of several stores, erases its disk once the handover is
	// complete, and adds it again.
	ActionReplaceStore Action = "replace_store"
	// ActionAddDepot adds the depot whose index is the lowest vacant slot. ActionRemoveDepot removes any, and then
	// stops it. Each ends once the handover is complete.
	ActionAddDepot    Action = "add_depot"
	ActionRemoveDepot Action = "remove_depot"
	// ActionRollBack restores the model of the last finished round.
	ActionRollBack Action = "roll_back"
	// ActionReplaceModel sets other random weights.
	ActionReplaceModel Action = "replace_model"
	// ActionCancelReplacement ends the delay of an earlier ActionReplaceModel, which must outlast it.
	ActionCancelReplacement Action = "cancel_replacement"
	// ActionSetRetention keeps blobs for Retention rounds.
	ActionSetRetention Action = "set_retention"
	// ActionAbandonRound makes the current round void.
	ActionAbandonRound Action = "abandon_round"
	// ActionUpgrade moves a network with an earlier protocol_version to the next version.
	ActionUpgrade Action = "upgrade"
	// ActionSetTimeOffset adds half a period to the time offset.
	ActionSetTimeOffset Action = "set_time_offset"
	// ActionHoldRelease starts a hold, and ActionResumeRelease ends it.
	ActionHoldRelease   Action = "hold_release"
	ActionResumeRelease Action = "resume_release"
	// ActionForceRelease releases the model of the last finished round.
	ActionForceRelease Action = "force_release"
	// ActionSetEncoding selects the next of int8, 1bit and 2bit.
	ActionSetEncoding Action = "set_encoding"
	// ActionAddTask adds Task, which the setup then omits. The other three set its status.
	ActionAddTask    Action = "add_task"
	ActionPauseTask  Action = "pause_task"
	ActionResumeTask Action = "resume_task"
	ActionRemoveTask Action = "remove_task"
)

var (
	// depotActions have one target depot.
	depotActions    = []Action{ActionRotateKeys, ActionReplaceDepot, ActionReplaceStore}
	version2Actions = []Action{ActionSetTimeOffset, ActionHoldRelease, ActionResumeRelease, ActionForceRelease, ActionSetEncoding}
	proposalActions = slices.Concat(depotActions, version2Actions, []Action{
		ActionEnrollUnit, ActionRevokeUnit, ActionSetDelegate, ActionSwapUnit, ActionChangeParameters,
		ActionRollBack, ActionReplaceModel, ActionSetRetention, ActionAbandonRound, ActionUpgrade,
	})
	// committeeActions have one target depot too, and are not generated.
	committeeActions = []Action{ActionAddDepot, ActionRemoveDepot}
	// taskActions require a Task other than "default", and perTaskActions accept one.
	taskActions    = []Action{ActionAddTask, ActionPauseTask, ActionResumeTask, ActionRemoveTask}
	perTaskActions = slices.Concat(taskActions, []Action{
		ActionChangeParameters, ActionRollBack, ActionReplaceModel, ActionSetRetention, ActionAbandonRound,
		ActionHoldRelease, ActionResumeRelease, ActionForceRelease, ActionSetEncoding,
	})
	allProposalActions = slices.Concat(proposalActions, taskActions, committeeActions, []Action{ActionCancelReplacement})
)

func (f *Fault) isProposal() bool {
	return slices.Contains(allProposalActions, f.Action)
}

func hasAction(faults []Fault, action Action) bool {
	return slices.ContainsFunc(faults, func(fault Fault) bool { return fault.Action == action })
}

// checkProposalOrder refuses an action that could never commit after the faults earlier.
func checkProposalOrder(genesisVersion uint64, earlier []Fault, action Action) error {
	isUpgraded := genesisVersion > protocol.Version1 || hasAction(earlier, ActionUpgrade)
	switch {
	case action == ActionUpgrade && (genesisVersion == protocol.LatestVersion || hasAction(earlier, ActionUpgrade)):
		return fmt.Errorf("upgrade requires protocol_version below %d and no earlier upgrade", protocol.LatestVersion)
	case slices.Contains(version2Actions, action) && !isUpgraded:
		return fmt.Errorf("%s requires protocol version 2", action)
	case action == ActionSwapUnit && !hasAction(earlier, ActionSetDelegate):
		return fmt.Errorf("%s requires an earlier %s", action, ActionSetDelegate)
	default:
		return nil
	}
}

func (s *Scenario) validateProposal(index int) error {
	fault := &s.Faults[index]
	errs := []error{checkProposalOrder(s.ProtocolVersion, s.Faults[:index], fault.Action),
		s.checkTaskOrder(s.Faults[:index], fault)}
	if fault.isChangingDepot() {
		errs = append(errs, checkRange("number of depots", len(fault.Depots), 1, 1), checkMembers("process", []string{fault.Process}, []string{""}),
			checkMembers("leader", []bool{fault.IsLeader}, []bool{false}))
	}
	for _, other := range s.Faults {
		if fault.isChangingKeys() && other.isByzantine() && len(fault.Depots) == 1 && slices.Contains(other.Depots, fault.Depots[0]) && other.Round > fault.Round {
			errs = append(errs, errors.New("a depot cannot turn Byzantine after a change of its keys, because its behaviors sign with those of the genesis"))
		}
	}
	if fault.DelayRounds > 0 {
		errs = append(errs, checkRange("delay_rounds", fault.DelayRounds, 0, protocol.MaxDelayRounds),
			checkRange("protocol_version of a delay", s.ProtocolVersion, protocol.Version5, protocol.LatestVersion),
			checkMembers("action with a delay", []Action{fault.Action}, []Action{ActionReplaceModel, ActionAddTask}))
	}
	if fault.Action == ActionCancelReplacement && !slices.ContainsFunc(s.Faults[:index], func(other Fault) bool {
		return other.Action == ActionReplaceModel && other.Task == fault.Task && other.DelayRounds > 0
	}) {
		errs = append(errs, fmt.Errorf("%s requires an earlier %s with delay_rounds", fault.Action, ActionReplaceModel))
	}
	if fault.isChangingCommittee() {
		errs = append(errs, s.validateDepotChange(index))
	}
	if fault.Action == ActionReplaceStore {
		errs = append(errs, checkRange("depots.stores", s.Depots.StoreCount, 2, protocol.MaxStoresPerDepot))
	}
	return errors.Join(errs...)
}

// getSequence returns the first sequence number of the fault with index. The order in the file
// determines it, so each machine may submit a proposal any number of times and one copy commits.
func (s *Scenario) getSequence(index int) uint64 {
	operatorCount := uint64(len(s.listSetupProposals(0, protocol.ModelHashes{}))) + min(s.Catchup.MissedCount, 1) // One proposal ends the missed rounds.
	var swapCount uint64
	var endpointCounts [protocol.MaxDepotCount]uint64
	for _, earlier := range s.Faults[:index] {
		switch {
		case earlier.Action == ActionSwapUnit:
			swapCount++
		case earlier.Action == ActionReplaceStore:
			endpointCounts[earlier.Depots[0]] += 2 // A removal and an addition.
		case earlier.isProposal():
			operatorCount++
		}
	}
	switch fault := &s.Faults[index]; fault.Action {
	case ActionSwapUnit:
		return swapCount + 1
	case ActionReplaceStore:
		return endpointCounts[fault.Depots[0]] + 1
	default:
		return operatorCount + 1
	}
}

// proposer executes one fault that is a proposal.
type proposer struct {
	*timeline
	fault  *activeFault
	client *client.Client
}

func (t *timeline) executeProposal(ctx context.Context, fault *activeFault) error {
	lightClient, err := t.openClient(t.network, client.Options{})
	if err != nil {
		return err
	}
	defer lightClient.Close()
	ctx, cancel := context.WithTimeout(ctx, t.estimateTimeout()/2)
	defer cancel()
	switch p := (&proposer{timeline: t, fault: fault, client: lightClient}); fault.Action {
	case ActionRotateKeys, ActionReplaceDepot:
		return p.replaceDepot(ctx)
	case ActionReplaceStore:
		return p.replaceStore(ctx)
	case ActionAddDepot, ActionRemoveDepot:
		return p.changeCommittee(ctx)
	default:
		return p.commitAction(ctx, t.getSequence(fault.index), p.buildAction)
	}
}

// actionBuilder returns an action for the state of view, in which nextConfig awaits the next round.
type actionBuilder func(view *client.View, nextConfig *protocol.Config) protocol.Action

// commitAction submits the action until the ledger has used sequence. A refusal may pass, as when
// an earlier proposal is outstanding, so only the end of ctx is an error.
func (p *proposer) commitAction(ctx context.Context, sequence uint64, buildAction actionBuilder) error {
	return retryUntilSuccess(ctx, func() error {
		result, err := p.client.SelectTask(p.fault.getBaseTask()).Sync(ctx)
		if err != nil {
			return err
		}
		view := result.View
		record, err := client.GetTypedObject[protocol.Governance](ctx, p.client, view.GetState().Governance)
		if err != nil {
			return err
		}
		nextConfig, err := p.client.GetConfig(ctx, view.GetState().GetNextConfig(record))
		if err != nil {
			return err
		}
		proposal := protocol.Proposal{Version: view.GetState().Version, Sequence: sequence, ExpiryRound: math.MaxUint64, Action: buildAction(view, nextConfig)}
		proposal.SetBase(nextConfig)
		proposal.Task, proposal.DelayRounds = p.fault.Task, p.fault.DelayRounds
		nextSequence, err := record.GetNextSequence(&proposal.Action)
		if nextSequence > sequence {
			return nil
		} else if nextSequence == sequence {
			err = p.submitProposal(ctx, p.signProposal(&view.Roster, proposal))
		}
		_ = notify.WaitForDuration(ctx, proposalPollInterval) // The caller notices the end of ctx.
		return errors.Join(fmt.Errorf("%s has sequence number %d, and the next on the ledger is %d", p.fault.Action, sequence, nextSequence), err)
	})
}

func (p *proposer) submitProposal(ctx context.Context, signed *protocol.SignedProposal) error {
	if replacement := signed.Proposal.Action.ReplaceModel; replacement != nil {
		// As in `proposal submit`, which alone checks this in version 1.
		file := p.buildReplacementModel(&replacement.Config.Schema).Model
		if depotCount, err := p.client.StageModel(ctx, signed, file); depotCount < p.client.GetCommittee().GetQuorum() {
			return errors.Join(fmt.Errorf("%d depots stored the model", depotCount), err)
		}
	}
	return p.client.SubmitProposal(ctx, signed)
}

func (p *proposer) signProposal(roster *protocol.Roster, proposal protocol.Proposal) *protocol.SignedProposal {
	signed := &protocol.SignedProposal{Proposal: proposal}
	switch action := &proposal.Action; {
	case action.SwapUnit != nil:
		signed.AddSignature(p.network.ID, p.deriveDelegateKey())
	case action.SetEndpoints != nil:
		signed.AddSignature(p.network.ID, p.findOperatorKey(roster, int(action.SetEndpoints.DepotIndex)))
	default:
		for _, depotIndex := range slices.Collect(roster.GetCommittee().All())[:roster.GetCommittee().GetQuorum()] {
			signed.AddSignature(p.network.ID, p.findOperatorKey(roster, depotIndex))
		}
	}
	return signed
}

func (s *Scenario) deriveDelegateKey() *protocol.PrivateKey {
	return s.buildKeyPlan().DeriveKey(devnet.Role("delegate"), 0)
}

// selectRetiredUnit returns the index of the unit that the fault with index revokes or swaps.
func (s *Scenario) selectRetiredUnit(faultIndex int) int { return s.Fleet.UnitCount - 1 - faultIndex }

func (p *proposer) buildReplacementModel(schema *protocol.Schema) *aggregate.Files {
	reseeded := Scenario{Seed: p.Seed + 1 + uint64(p.fault.index), Model: p.Model}
	files, _ := aggregate.NewInitialFiles(schema, reseeded.buildInitialModel().Encode()) // The genesis has a model of the same tensors.
	return files
}

func (p *proposer) buildAction(view *client.View, nextConfig *protocol.Config) protocol.Action {
	index, last := p.fault.index, view.LastSummary
	retiredKey := devnet.DeriveUnitKey(p.Seed, p.selectRetiredUnit(index)).GetPublicKey()
	newKey := devnet.DeriveUnitKey(p.Seed, protocol.MaxUnitCount+index).GetPublicKey()
	switch p.fault.Action {
	case ActionEnrollUnit:
		return protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: newKey, Name: fmt.Sprint("enrolled-", index)}}}}
	case ActionRevokeUnit:
		return protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{retiredKey}}}
	case ActionSetDelegate:
		return protocol.Action{SetDelegate: &protocol.SetDelegate{Key: p.deriveDelegateKey().GetPublicKey(), SwapsPerDay: protocol.MaxUnitsPerProposal}}
	case ActionSwapUnit:
		return protocol.Action{SwapUnit: &protocol.SwapUnit{Delegate: p.deriveDelegateKey().GetPublicKey(), OldKey: retiredKey, NewKey: newKey}}
	case ActionChangeParameters:
		parameters := nextConfig.Parameters
		parameters.Momentum, parameters.ReplayWindow = protocol.NewFloat32(float32(index%8)/10), uint32(1+index%8)
		return protocol.Action{ChangeParameters: &parameters}
	case ActionRollBack:
		return protocol.Action{RollBackModel: &protocol.RollBack{Round: last.Round, Model: last.Model, Schema: nextConfig.Schema.HashWithoutEncodings()}}
	case ActionReplaceModel:
		return protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *nextConfig, Model: p.buildReplacementModel(&nextConfig.Schema).Hashes}}
	case ActionCancelReplacement:
		cancellation := protocol.CancelReplacement{Replacement: view.GetState().Delay.Replacement}
		return protocol.Action{CancelReplacement: &cancellation}
	case ActionAddTask: // Stores attest only a model that its source has recorded.
		return p.buildTaskAddition(p.fault.Task, view.GetReleasedModel().Model)
	case ActionPauseTask, ActionResumeTask, ActionRemoveTask:
		return protocol.Action{SetTaskStatus: &protocol.SetTaskStatus{Status: statusAfterAction[p.fault.Action]}}
	case ActionSetRetention:
		return protocol.Action{SetRetention: &protocol.Retention{BlobRounds: p.fault.Retention, ModelRounds: p.fault.Retention + 1}}
	case ActionUpgrade:
		return protocol.Action{Upgrade: &protocol.Upgrade{Version: p.ProtocolVersion + 1}}
	case ActionSetTimeOffset:
		return protocol.Action{SetTimeOffset: &protocol.SetTimeOffset{Offset: view.GetState().TimeOffset + nextConfig.Parameters.RoundPeriod/2}}
	case ActionHoldRelease, ActionResumeRelease:
		return protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: p.fault.Action == ActionHoldRelease}}
	case ActionSetEncoding:
		group, encodings := nextConfig.Schema.Groups[0], []protocol.Encoding{protocol.EncodingInt8, protocol.EncodingRotated1Bit, protocol.EncodingRotated2Bit}
		return protocol.Action{SetEncoding: &protocol.SetEncoding{Group: group.Name, Encoding: encodings[(slices.Index(encodings, group.Encoding)+1)%len(encodings)]}}
	case ActionForceRelease:
		return protocol.Action{ForceRelease: &protocol.RoundModel{Round: last.Round, Model: last.Model, Config: last.Config}}
	default:
		return protocol.Action{AbandonRound: &protocol.AbandonRound{Round: view.GetRound().Number}}
	}
}
