package client

import (
	"cmp"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// View is everything that a client has verified and remembers.
type View struct {
	_ struct{} `cbor:",toarray"`
	// Head is the latest head. Its height never decreases.
	Head protocol.Head `json:"head"`
	// Checkpoint is the largest checkpoint seen: that of Head, or of a later receipt.
	Checkpoint protocol.SignedCheckpoint `json:"checkpoint"`
	// Transitions holds the validator changes from epoch 1 to the epoch of Head.
	Transitions []protocol.Transition `json:"transitions"`
	// Roster is the roster of the state of Head.
	Roster protocol.Roster `json:"roster"`
	// LastSummary is nil until a round has an outcome.
	LastSummary *protocol.Summary `json:"last_summary"`

	// network and taskState are nil unless Task.LoadView has derived this view from network.
	network   *View
	taskState *protocol.State
}

func (v *View) getNetworkView() *View { return cmp.Or(v.network, v) }

// GetWallTime returns the time of the validators' clocks at the last block.
func (v *View) GetWallTime() protocol.Timestamp {
	return v.GetState().ToWallTime(v.Head.Last.Header.Time)
}

// GetState returns the state at the head. In the view of a Task, it has the round, the model and the release of that task.
func (v *View) GetState() *protocol.State { return cmp.Or(v.taskState, &v.Head.Last.State) }

// GetRound returns the current round of GetState.
func (v *View) GetRound() *protocol.Round { return &v.GetState().Round }

// GetNetworkRound returns the current round of the network. That of a task is earlier while it is overdue.
func (v *View) GetNetworkRound() *protocol.Round { return &v.Head.Last.State.Round }

// getModelRound returns the round that starts from the base model of v. While the task "default" is overdue, that
// precedes GetRound in a view of the Client.
func (v *View) getModelRound() protocol.Round {
	return cmp.Or(v.GetState().DefaultRound, v.GetState().Round)
}

// NewEnvelope returns the envelope of an update of unit for the task and the round of v. SignUpdate completes it.
func (v *View) NewEnvelope(unit protocol.PublicKey, loss float32) protocol.Envelope {
	round := v.GetRound()
	envelope := protocol.Envelope{Round: round.Number, Unit: unit, BaseModel: round.BaseModel.Model, Loss: protocol.NewFloat32(loss)}
	envelope.Task = v.GetState().Task
	return envelope
}

// GetHeight returns the height of the head.
func (v *View) GetHeight() uint64 { return v.Head.Last.Header.Height }

// GetQuantizedFile returns the 8-bit copy of the base model of the current round.
func (v *View) GetQuantizedFile() ModelFile {
	state, round := v.GetState(), v.getModelRound()
	return ModelFile{Hash: round.BaseModel.Quantized, Round: round.Number, Config: state.Config, task: state.Task}
}

// GetTrainingFile is GetQuantizedFile for a sampled unit, which has a deadline.
func (v *View) GetTrainingFile() ModelFile {
	file := v.GetQuantizedFile()
	file.IsUrgent = true
	return file
}

// verify checks a view that was read from storage.
func (v *View) verify(network *protocol.Network) error {
	history, err := checkpoint.VerifyTransitions(network, v.Transitions)
	if err != nil {
		return err
	}
	if err := history.VerifyHead(network.ID, &v.Head); err != nil {
		return err
	}
	if err := history.VerifyCheckpoint(network.ID, &v.Checkpoint); err != nil {
		return err
	}
	if err := protocol.CheckHash("roster", protocol.HashValue(&v.Roster), v.GetState().Roster); err != nil {
		return err
	}
	var summaryHash protocol.Hash
	if v.LastSummary != nil {
		summaryHash = protocol.HashValue(v.LastSummary)
	}
	return protocol.CheckHash("last summary", summaryHash, v.GetState().LastSummary)
}
