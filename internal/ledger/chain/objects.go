package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// Object is an encoded ledger object with its SHA-256.
type Object struct {
	Hash protocol.Hash
	Data []byte
}

// ObjectSource is protocol.ObjectSource.
type ObjectSource = protocol.ObjectSource

// LoadObject is protocol.LoadObject.
func LoadObject[T any](source ObjectSource, hash protocol.Hash) (*T, error) {
	return protocol.LoadObject[T](source, hash)
}

func (b *blockBuilder) addObject(value any) protocol.Hash {
	data := protocol.Encode(value)
	object := Object{Hash: protocol.HashBytes(data), Data: data}
	b.result.Objects = append(b.result.Objects, object)
	return object.Hash
}

// sealBlock hashes the objects that differ from those of parent, then the state, and then
// the header.
func (b *blockBuilder) sealBlock(parent *Snapshot) *Result {
	b.sealTasks(parent)
	next := b.next
	state, header := &next.State, &next.Header
	if next.Roster != parent.Roster {
		state.Roster = b.addObject(next.Roster)
	}
	if next.Units != parent.Units || next.Units.IsPaged(state.Version) && parent.unitPages == nil {
		b.addUnitObjects(&next, parent)
	}
	if next.Governance != parent.Governance {
		state.Governance = b.addObject(next.Governance)
	}
	if next.Validators != parent.Validators {
		header.Epoch, header.Validators = next.Validators.Epoch, b.addObject(&next.Validators)
	}
	if protocol.HashValue(state) != parent.Header.State {
		header.State = b.addObject(state)
	}
	header.EntryCount, header.EntriesRoot = uint32(len(b.entries)), b.entryTree.GetCheckpoint().Root
	next.BlockHash = header.ComputeHash()
	result := b.result
	result.Block, result.Snapshot = &protocol.Block{Header: *header, Entries: b.entries}, &next
	result.selectLists()
	return &result
}

// New returns the chain at height 0 and the result of that block, which has no entries
// and needs no certificate.
func New(network *protocol.Network) (*Chain, *Result) {
	genesis := &network.Genesis
	builder := &blockBuilder{next: Snapshot{
		NetworkID:  network.ID,
		Header:     protocol.Header{Version: genesis.Version, Parent: network.ID},
		Validators: network.GetInitialValidators(),
		State: protocol.State{
			Version: genesis.Version,
			Round:   protocol.Round{Phase: protocol.PhaseGenesis, Seed: network.ID, BaseModel: genesis.Model},
		},
		initialModel: genesis.Model.Model,
	}}
	settings := governance.Settings{Config: &genesis.Config, Roster: &genesis.Depots, Units: &protocol.UnitRegistry{Active: genesis.Units}}
	record := &protocol.Governance{NextConfig: protocol.HashValue(&genesis.Config)}
	initial := &task{state: protocol.State{Round: builder.next.State.Round}}
	if genesis.Version > protocol.Version1 {
		initial.state.Release.Released = protocol.RoundModel{Model: genesis.Model, Config: record.NextConfig}
	}
	builder.next.tasks = []*task{initial}
	builder.next.setGovernance(governance.NewState(settings, record, genesis.Retention))
	result := builder.sealBlock(&Snapshot{})
	return newChain(result.Snapshot), result
}

// Restore returns the chain after a trusted header that opens a round or has height 0.
// It loads a number of objects that depends on replay_window and the retained void ranges,
// not on the height.
func Restore(network *protocol.Network, header *protocol.Header, source ObjectSource) (*Chain, error) {
	state, err := LoadObject[protocol.State](source, header.State)
	if err != nil {
		return nil, err
	}
	if state.Round.OpenHeight != header.Height {
		return nil, protocol.Errorf(protocol.CodeInvalidBlock, "block at height %d opens no round; round %d opened at height %d",
			header.Height, state.Round.Number, state.Round.OpenHeight)
	}
	if header.Height > 0 && state.Round.Phase != protocol.PhaseOpen {
		return nil, protocol.Errorf(protocol.CodeInvalidBlock, "round %d has phase %q at its opening block, expected %q",
			state.Round.Number, state.Round.Phase, protocol.PhaseOpen)
	}
	roster, rosterErr := LoadObject[protocol.Roster](source, state.Roster)
	units, unitPages, unitsErr := loadUnits(source, state.Units, nil)
	validators, validatorsErr := LoadObject[protocol.ValidatorSet](source, header.Validators)
	if err := errors.Join(rosterErr, unitsErr, validatorsErr); err != nil {
		return nil, err
	}
	// Colluding validators can sign any object, and an auditor must fail without panicking.
	if err := roster.Validate(); err != nil {
		return nil, err
	}
	if committee := roster.GetCommittee(); committee != validators.Keys.GetCommittee() ||
		state.Version < protocol.Version5 && committee != protocol.DefaultCommittee {
		return nil, protocol.Errorf(protocol.CodeInvalidValue,
			"roster has the slots %016b, which the validator set or protocol version %d lacks",
			committee, state.Version)
	}
	governed, views, err := governance.LoadState(state, roster, units, source)
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{
		NetworkID: network.ID, BlockHash: header.ComputeHash(), Header: *header, State: *state, Validators: *validators,
		initialModel: network.Genesis.Model.Model, unitPages: unitPages,
	}
	snapshot.setGovernance(governed)
	for _, view := range views {
		restored, err := restoreTask(view, state.Round.Number, source)
		if err != nil {
			return nil, err
		}
		snapshot.tasks = append(snapshot.tasks, restored)
	}
	if err := snapshot.restoreSamples(source); err != nil {
		return nil, err
	}
	snapshot.exposeDefaultTask()
	chain := newChain(snapshot)
	for index, restored := range snapshot.tasks {
		if err := restored.restoreReplayIndex(chain.replays[index], source); err != nil {
			return nil, err
		}
	}
	return chain, nil
}

// restoreTask returns the task that has view when the network's round roundNumber opens, without an open sample.
func restoreTask(view *protocol.State, roundNumber uint64, source ObjectSource) (_ *task, err error) {
	restored, current := &task{}, &view.Round
	restored.state.SetTaskFields(view)
	restored.hash = protocol.HashValue(&restored.state)
	switch {
	case current.Phase == protocol.PhaseAggregating && current.Number < roundNumber:
		if restored.manifest, err = LoadObject[protocol.Manifest](source, current.Manifest); err != nil {
			return nil, err
		}
		restored.sample = restored.manifest.Sample
	case !slices.Contains([]protocol.Phase{protocol.PhaseGenesis, protocol.PhaseOpen, protocol.PhaseIdle},
		current.Phase):
		return nil, protocol.Errorf(protocol.CodeInvalidBlock, "task %s has phase %q when round %d opens",
			view.Task, current.Phase, roundNumber)
	}
	return restored, restored.restoreVoidPages(source)
}

// restoreReplayIndex follows the summary chain back through the replay window, unless replays is nil.
func (t *task) restoreReplayIndex(replays *round.ReplayIndex, source ObjectSource) error {
	if replays != nil && t.manifest != nil {
		replays.AddManifest(t.manifest)
	}
	for hash := t.state.LastSummary; replays != nil && hash != (protocol.Hash{}); {
		summary, err := LoadObject[protocol.Summary](source, hash)
		if err != nil || summary.Round < t.state.Round.ReplayStart {
			return err
		}
		if summary.CommittedCount > 0 {
			manifest, err := LoadObject[protocol.Manifest](source, summary.Manifest)
			if err != nil {
				return fmt.Errorf("round %d: %w", summary.Round, err)
			}
			replays.AddManifest(manifest)
		}
		hash = summary.Previous
	}
	return nil
}
