package unit

import (
	"errors"
	"io/fs"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// stateFileNames names two equal files, so that the loss of one does not reset the monthly limit.
var stateFileNames = [...]string{"unit.json", "unit.backup.json"}

// state is the content of stateFileNames of one task. Only "default" has Usage, PreviousUsage and UnresolvedRounds.
type state struct {
	Version uint64 `json:"version"`
	Usage   Usage  `json:"usage"`
	// PreviousUsage is that of the month before the last change of the month.
	PreviousUsage Usage          `json:"previous_usage,omitzero"`
	Model         InstalledModel `json:"model"`
	// NextModel describes the file that is replacing that of Model, if any.
	NextModel InstalledModel `json:"next_model,omitzero"`
	// Architectures holds those that the trainer declared last.
	Architectures []protocol.Architecture `json:"architectures,omitzero"`
	Uploads       uploadEstimator         `json:"uploads,omitzero"`
	Comparison    comparisonState         `json:"comparison,omitzero"`
	// UnresolvedRounds lists the rounds in which an update may be saved without a receipt. It is never modified in place.
	UnresolvedRounds []uint64        `json:"unresolved_rounds,omitzero"`
	Frozen           frozenChanges   `json:"frozen_changes,omitzero"`
	Trainer          trainerSettings `json:"trainer,omitzero"`
	// CanPredict tells that the trainer declared that task last.
	CanPredict bool `json:"can_predict,omitzero"`
}

// readState returns the content of the first intact state file, or else the state of a first boot.
// damageErr describes the files that it skipped.
func (d *directory) readState() (stored state, damageErr, err error) {
	for _, name := range stateFileNames {
		var parsed state
		data, err := d.readLimitedFile(name, maxStateSize)
		if err == nil {
			err = durable.ParseChecksummedJSON(d.GetPath(name), data, fileVersion, &parsed)
		}
		if durable.IsDamage(err) {
			damageErr = errors.Join(damageErr, err)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return parsed, damageErr, err
		}
	}
	return state{Version: fileVersion}, damageErr, nil
}

func (d *directory) writeState(current *state) error {
	data, err := durable.FormatChecksummedJSON(current)
	for _, name := range stateFileNames {
		if err == nil {
			err = d.WriteFile(name, data)
		}
	}
	return err
}

// saveState is writeState that logs a failure.
func (t *task) saveState() {
	if err := t.writeState(); err != nil {
		t.logger.Error("saving the state failed", "error", err)
	}
}

// writeState saves t.state with the current usage.
func (t *task) writeState() error {
	t.recordDeclaredTasks()
	t.lastStateMutex.Lock()
	t.lastState = t.state
	t.lastStateMutex.Unlock()
	return t.writeLastState(false)
}

// writeLastState saves the state of the last writeState with the current usage. Any goroutine may call it.
func (t *task) writeLastState(isFinal bool) error {
	t.lastStateMutex.Lock()
	defer t.lastStateMutex.Unlock()
	if t == t.defaultTask {
		t.quota.copyUsageTo(&t.lastState, isFinal)
		t.metrics.monthBytes.Set(float64(t.quota.getUsage().Bytes))
	}
	return t.files.writeState(&t.lastState)
}
