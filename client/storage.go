package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// Format versions of the state file. A client writes the second only while it has postponed summaries.
const stateFileVersion, backlogFileVersion = 1, 2

// MaxStateSize limits a file of a state directory. A view with maxEpoch transitions has about 10 MB.
const MaxStateSize = 16 << 20

// stateFileNames names two equal files, so that the loss of one does not lower the height.
var stateFileNames = [...]string{"checkpoint.cbor", "checkpoint.backup.cbor"}

// Storage holds the few small files of one Client.
type Storage interface {
	// ReadFile returns the content of a file, or an error that matches fs.ErrNotExist.
	ReadFile(name string) ([]byte, error)
	// WriteFile replaces a file atomically. The file survives power loss once it returns nil.
	WriteFile(name string, data []byte) error
	// GetPath returns the location of a file, for messages.
	GetPath(name string) string
}

type directoryStorage string

func openDirectoryStorage(directory string, networkID protocol.Hash) (Storage, io.Closer, error) {
	lock, err := durable.OpenDataDirectory(durable.OS, directory, durable.RoleClient, networkID)
	return directoryStorage(directory), lock, err
}

func (d directoryStorage) GetPath(name string) string { return filepath.Join(string(d), name) }

func (d directoryStorage) ReadFile(name string) ([]byte, error) {
	return durable.ReadFile(durable.OS, d.GetPath(name), MaxStateSize)
}

func (d directoryStorage) WriteFile(name string, data []byte) error {
	return durable.WriteFile(durable.OS, d.GetPath(name), data)
}

type stateFile struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	View    View
}

// backlogFile is a state file whose summaries are verified only up to Backlog. No signature covers that.
type backlogFile struct {
	_           struct{} `cbor:",toarray"`
	Version     uint64
	View        View
	Backlog     *summaryPosition
	BacklogHash protocol.Hash
}

// loadView restores the latest view of the state files that verify, and repairs the other file.
func (c *Client) loadView(shouldResetDamagedState bool) error {
	if c.storage == nil {
		return nil
	}
	var latest *View
	var latestBacklog *summaryPosition
	var contents [len(stateFileNames)][]byte
	var failures []error
	// No checksum covers the version. A later release would have written another layout.
	hasDamage := false
	for index, name := range stateFileNames {
		var view *View
		var backlog *summaryPosition
		var err error
		if contents[index], err = c.storage.ReadFile(name); err == nil {
			view, backlog, err = parseStateFile(c.network, contents[index])
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			failures = append(failures, fmt.Errorf("state file %s is unusable: %w", c.storage.GetPath(name), err))
			isNewer := protocol.GetErrorCode(err) == protocol.CodeUnsupportedVersion
			hasDamage = hasDamage || durable.IsDamage(err) || isNewer && hasCurrentLayout(contents[index])
			shouldResetDamagedState = shouldResetDamagedState && (isNewer || durable.IsDamage(err))
		case latest == nil || view.GetHeight() > latest.GetHeight() || view.Checkpoint.Checkpoint.Size > latest.Checkpoint.Checkpoint.Size:
			latest, latestBacklog = view, backlog
		}
	}
	if err := errors.Join(failures...); err != nil {
		c.hasLostView = latest == nil
		if c.hasLostView && (!shouldResetDamagedState || !hasDamage) {
			return fmt.Errorf("%w; without its state files, a client starts from the genesis", err)
		}
		c.emitEvent(source{depotIndex: -1}, Event{Kind: EventRepair, Err: err})
	}
	if latest == nil {
		return nil
	}
	c.backlog.Store(latestBacklog)
	// On a full disk the view is still usable, and the next change of it reports the error.
	if bytes.Equal(contents[0], contents[1]) || c.storeView(latest) != nil {
		c.publishView(latest)
	}
	return nil
}

func hasCurrentLayout(data []byte) bool {
	_, err := protocol.Decode[stateFile](data)
	_, backlogErr := protocol.Decode[backlogFile](data)
	return err == nil || backlogErr == nil
}

func parseStateFile(network *protocol.Network, data []byte) (*View, *summaryPosition, error) {
	if err := cbor.Wellformed(data); err != nil {
		return nil, nil, protocol.Errorf(protocol.CodeMalformed, "state file is no CBOR: %v", err)
	}
	if err := protocol.CheckEncodedVersion("state file", data, backlogFileVersion); err != nil {
		return nil, nil, err
	}
	if file, err := protocol.Decode[backlogFile](data); err == nil && file.Version == backlogFileVersion {
		if err := protocol.CheckHash("backlog", protocol.HashValue(file.Backlog), file.BacklogHash); err != nil {
			return nil, nil, err
		}
		return &file.View, file.Backlog, file.View.verify(network)
	}
	file, err := protocol.Decode[stateFile](data)
	if err != nil {
		return nil, nil, err
	}
	if err := protocol.CheckVersion("state file", file.Version, stateFileVersion); err != nil {
		return nil, nil, err
	}
	return &file.View, nil, file.View.verify(network)
}

// storeView is storeState that keeps the backlog.
func (c *Client) storeView(view *View) error { return c.storeState(view, c.backlog.Load()) }

// storeState makes view and backlog, which may be nil, durable and then current. The caller holds viewLock.
func (c *Client) storeState(view *View, backlog *summaryPosition) error {
	if c.storage != nil {
		var file any = &stateFile{Version: stateFileVersion, View: *view}
		if backlog != nil {
			file = &backlogFile{
				Version: backlogFileVersion, View: *view, Backlog: backlog, BacklogHash: protocol.HashValue(backlog),
			}
		}
		data := protocol.Encode(file)
		for _, name := range stateFileNames {
			if err := c.storage.WriteFile(name, data); err != nil {
				return fmt.Errorf("%w: %w", errStorage, err)
			}
		}
	}
	c.backlog.Store(backlog)
	c.publishView(view)
	return nil
}

func (c *Client) publishView(view *View) {
	c.sources.setRoster(&view.Roster)
	c.view.Store(view)
}
