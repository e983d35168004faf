package client

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/ciderlane/fedledger/internal/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// stateFileVersion is the format version of the state file.
const stateFileVersion = 1

const stateFileName = "checkpoint.cbor"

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
	lock, err := vfs.OpenDataDirectory(vfs.Default, directory, "client", networkID)
	return directoryStorage(directory), lock, err
}

func (d directoryStorage) GetPath(name string) string { return filepath.Join(string(d), name) }

func (d directoryStorage) ReadFile(name string) ([]byte, error) {
	return vfs.ReadFile(vfs.Default, d.GetPath(name))
}

func (d directoryStorage) WriteFile(name string, data []byte) error {
	return vfs.WriteFileAtomic(vfs.Default, d.GetPath(name), data)
}

type stateFile struct {
	_       struct{} `cbor:",toarray"`
	Version uint64
	View    View
}

// loadView restores the stored view. A damaged file is an error, not a fresh start, because
// forgetting the checkpoint would let the height go backward.
func (c *Client) loadView() error {
	if c.storage == nil {
		return nil
	}
	data, err := c.storage.ReadFile(stateFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	view, err := parseStateFile(c.network, data)
	if err != nil {
		return fmt.Errorf("state file %s is unusable; restore it, or delete it to start from the genesis: %w",
			c.storage.GetPath(stateFileName), err)
	}
	c.publishView(view)
	return nil
}

func parseStateFile(network *protocol.Network, data []byte) (*View, error) {
	file, err := protocol.Decode[stateFile](data)
	if err != nil {
		return nil, err
	}
	if err := protocol.CheckVersion("state file", file.Version, stateFileVersion); err != nil {
		return nil, err
	}
	return &file.View, file.View.verify(network)
}

// storeView makes view durable and then current. The caller holds viewLock.
func (c *Client) storeView(view *View) error {
	if c.storage != nil {
		data := protocol.Encode(&stateFile{Version: stateFileVersion, View: *view})
		if err := c.storage.WriteFile(stateFileName, data); err != nil {
			return fmt.Errorf("%w: %w", errStorage, err)
		}
	}
	c.publishView(view)
	return nil
}

func (c *Client) publishView(view *View) {
	c.sources.setRoster(&view.Roster)
	c.view.Store(view)
}
