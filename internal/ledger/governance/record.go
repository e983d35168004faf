package governance

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// ProposalRecord describes a committed proposal for audits, lists and the explorer.
type ProposalRecord struct {
	Hash   protocol.Hash `json:"hash"`
	Height uint64        `json:"height"`
	// Round is the round during which the proposal committed.
	Round    uint64             `json:"round"`
	WallTime protocol.Timestamp `json:"wall_time_ms"`
	Sequence uint64             `json:"sequence"`
	// Action is the JSON name of the member of protocol.Action.
	Action      string `json:"action"`
	Description string `json:"description"`
	// Task is the subject of an action for which IsPerTask holds.
	Task      protocol.TaskName `json:"task,omitzero"`
	IsPerTask bool              `json:"-"`
	// TargetRound is set for a rollback and a forced release.
	TargetRound *uint64  `json:"target_round,omitempty"`
	DelayRounds uint32   `json:"delay_rounds,omitzero"`
	Signers     []Signer `json:"signers"`
	// ReplacedHeight is set by MarkReplacement.
	ReplacedHeight uint64 `json:"replaced_height,omitzero"`
	// OverdueRounds is the number of rounds by which the round of Task was behind Round. CountOverdueRounds sets it.
	OverdueRounds uint64 `json:"-"`
}

// CountOverdueRounds completes those of records, the proposals of the block after parent, that set a model.
func CountOverdueRounds(records []ProposalRecord, parent *protocol.State, source protocol.ObjectSource) error {
	for index := range records {
		if record := &records[index]; record.setsModel() && len(parent.Tasks.Overdue) > 0 {
			view, err := parent.LoadTask(record.Task, source)
			if err != nil {
				return err
			}
			record.OverdueRounds = record.Round - view.Round.Number
		}
	}
	return nil
}

// MarkReplacement reports whether later sets the model of the same next round as r, which then never
// trains. It corrects r for the first such proposal.
func (r *ProposalRecord) MarkReplacement(later *ProposalRecord) bool {
	if r.ReplacedHeight != 0 || r.Round < later.Round-later.OverdueRounds || r.Task != later.Task ||
		!r.setsModel() || !later.setsModel() {
		return false
	}
	request, _, _ := strings.Cut(r.Description, ",")
	r.ReplacedHeight = later.Height
	r.Description = fmt.Sprintf("%s; training never used that model, because the proposal at height %d replaced it", request, later.Height)
	return true
}

func (r *ProposalRecord) setsModel() bool {
	return r.Action == "roll_back_model" || r.Action == "replace_model" && r.DelayRounds == 0
}

// MarkReplacements applies MarkReplacement to records, which are oldest first, and returns them.
func MarkReplacements(records []ProposalRecord) []ProposalRecord {
	pending := map[protocol.TaskName]*ProposalRecord{}
	for index := range records {
		if record := &records[index]; record.setsModel() {
			if earlier := pending[record.Task]; earlier != nil {
				earlier.MarkReplacement(record)
			}
			pending[record.Task] = record
		}
	}
	return records
}

// Signer is a key that signed a proposal.
type Signer struct {
	Key protocol.PublicKey `json:"key"`
	// Role is "operator", "validator" or "delegate".
	Role string `json:"role"`
	// Name is that of the depot at the time, or the start of a delegate's key.
	Name string `json:"name"`
}

// ListProposalRecords describes the proposals of a verified block. parent and roster belong to the
// block before it, and state to the block itself.
func ListProposalRecords(block *protocol.Block, parent, state *protocol.State, roster *protocol.Roster) (records []ProposalRecord) {
	for _, entry := range block.Entries {
		if entry.Proposal == nil {
			continue
		}
		proposal := &entry.Proposal.Proposal
		record := ProposalRecord{
			Hash: protocol.HashValue(proposal), Height: block.Header.Height, Round: parent.Round.Number, WallTime: state.ToWallTime(block.Header.Time),
			Sequence: proposal.Sequence, Task: proposal.Task, IsPerTask: proposal.Action.IsPerTask(),
			DelayRounds: proposal.DelayRounds, Signers: listSigners(entry.Proposal, roster),
		}
		record.Action, record.Description = describeAction(&proposal.Action, roster, record.Round)
		if proposal.DelayRounds > 0 {
			record.Description += fmt.Sprintf(", not before round %d", record.Round+uint64(proposal.DelayRounds)+1)
		}
		if proposal.Task != protocol.DefaultTask || proposal.Action.SetTaskStatus != nil {
			record.Description = fmt.Sprintf("task %s: %s", proposal.Task, record.Description)
		}
		if action := &proposal.Action; action.RollBackModel != nil {
			record.TargetRound = new(action.RollBackModel.Round)
		} else if action.ForceRelease != nil {
			record.TargetRound = new(action.ForceRelease.Round)
		}
		records = append(records, record)
	}
	return records
}

// listSigners returns the signers in the order of roster.
func listSigners(signed *protocol.SignedProposal, roster *protocol.Roster) (signers []Signer) {
	switch action := &signed.Proposal.Action; {
	case action.SwapUnit != nil:
		return []Signer{{Key: action.SwapUnit.Delegate, Role: "delegate", Name: fmt.Sprintf("delegate %.12s", action.SwapUnit.Delegate)}}
	case action.GetSupport() != nil:
		name := cmp.Or(roster[action.GetSupport().DepotIndex].Name, "the joining depot")
		return []Signer{{Key: signed.Signatures[0].Key, Role: "validator", Name: name}}
	}
	for _, depot := range roster.All() {
		if slices.ContainsFunc(signed.Signatures, func(signature protocol.KeySignature) bool { return signature.Key == depot.OperatorKey }) {
			signers = append(signers, Signer{Key: depot.OperatorKey, Role: "operator", Name: depot.Name})
		}
	}
	return signers
}

func formatUnitCount(count int) string {
	if count == 1 {
		return "1 unit"
	}
	return fmt.Sprint(count, " units")
}

func describeAction(action *protocol.Action, roster *protocol.Roster, round uint64) (name, description string) {
	switch {
	case action.EnrollUnits != nil:
		return "enroll_units", "enroll " + formatUnitCount(len(action.EnrollUnits.Units))
	case action.RevokeUnits != nil:
		return "revoke_units", "revoke " + formatUnitCount(len(action.RevokeUnits.Keys))
	case action.ChangeParameters != nil:
		return "change_parameters", "change the parameters"
	case action.SetEncoding != nil:
		return "set_encoding", fmt.Sprintf("encode the updates of group %s as %s", action.SetEncoding.Group, action.SetEncoding.Encoding)
	case action.ReplaceDepot != nil:
		return "replace_depot", fmt.Sprintf("replace depot %s with %s", roster[action.ReplaceDepot.DepotIndex].Name, action.ReplaceDepot.Depot.Name)
	case action.AddDepot != nil:
		return "add_depot", "add depot " + action.AddDepot.Name
	case action.RemoveDepot != nil:
		return "remove_depot", "remove depot " + action.RemoveDepot.Name
	case action.SupportDepotChange != nil:
		return "support_depot_change", "support the change of depots"
	case action.RollBackModel != nil:
		discarded := fmt.Sprint("round ", round)
		if first := action.RollBackModel.Round + 1; first < round {
			discarded = fmt.Sprintf("rounds %d to %d", first, round)
		}
		return "roll_back_model", fmt.Sprintf("roll back to the model of round %d, which discards the training of %s", action.RollBackModel.Round, discarded)
	case action.ReplaceModel != nil:
		return "replace_model", fmt.Sprintf("replace the model with %.16s", action.ReplaceModel.Model.Model)
	case action.CancelReplacement != nil:
		return "cancel_replacement", "cancel the delayed replacement of the model"
	case action.SetDelegate != nil:
		return "set_delegate", fmt.Sprintf("let key %.12s swap %s per day", action.SetDelegate.Key, formatUnitCount(int(action.SetDelegate.SwapsPerDay)))
	case action.SwapUnit != nil:
		return "swap_unit", fmt.Sprintf("replace unit %.12s with unit %.12s", action.SwapUnit.OldKey, action.SwapUnit.NewKey)
	case action.SetRetention != nil:
		return "set_retention", "change the retention of updates and models"
	case action.SetEndpoints != nil:
		return "set_endpoints", "change the addresses of " + roster[action.SetEndpoints.DepotIndex].Name
	case action.Upgrade != nil:
		return "upgrade", fmt.Sprint("run protocol version ", action.Upgrade.Version)
	case action.SupportUpgrade != nil:
		return "support_upgrade", "support the upgrade"
	case action.SetTimeOffset != nil:
		return "set_time_offset", fmt.Sprint("set the time offset to ", action.SetTimeOffset.Offset.ToDuration())
	case action.HoldRelease != nil && action.HoldRelease.IsHeld:
		return "hold_release", "suspend automatic releases and returns"
	case action.HoldRelease != nil:
		return "hold_release", "resume automatic releases and returns"
	case action.ForceRelease != nil:
		return "force_release", fmt.Sprint("release the model of round ", action.ForceRelease.Round)
	case action.AddTask != nil:
		return "add_task", describeAddition(action.AddTask)
	case action.SetTaskStatus != nil:
		return "set_task_status", fmt.Sprint("set the status to ", action.SetTaskStatus.Status)
	default:
		return "abandon_round", fmt.Sprint("abandon round ", action.AbandonRound.Round)
	}
}

func describeAddition(action *protocol.AddTask) string {
	origin, units := "", "all units"
	if action.Source != nil {
		origin = fmt.Sprint(" of task ", action.Source)
	}
	if action.BucketCount > 0 {
		units = fmt.Sprintf("%.3g%% of the units", 100*float64(action.BucketCount)/protocol.BucketCount)
	} else if len(action.Units) > 0 {
		units = "a list of " + formatUnitCount(len(action.Units))
	}
	return fmt.Sprintf("start with the model %.16s%s on %s", action.Model.Model, origin, units)
}
