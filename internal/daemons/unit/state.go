package unit

import (
	"errors"
	"io/fs"

	"github.com/ciderlane/fedledger/internal/platform/durable"
)

// stateFileNames names two equal files, so that the loss of one does not reset the monthly limit.
var stateFileNames = [...]string{"unit.json", "unit.backup.json"}

// state is the content of stateFileNames.
type state struct {
	Version uint64          `json:"version"`
	Usage   Usage           `json:"usage"`
	Model   InstalledModel  `json:"model"`
	Trainer trainerSettings `json:"trainer,omitzero"`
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
