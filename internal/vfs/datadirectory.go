package vfs

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/ciderlane/fedledger/protocol"
)

// markerVersion is the format version of a data directory.
const markerVersion = 1

const (
	lockFileName   = "fedledger.lock"
	markerFileName = "fedledger.json"
)

// marker identifies the owner and the format of a data directory.
type marker struct {
	Version   uint64        `json:"version"`
	Role      string        `json:"role"`
	NetworkID protocol.Hash `json:"network_id"`
}

// OpenDataDirectory creates the directory at path if needed and locks it until the
// result is closed or the process ends. It refuses a directory that was created for
// another role, network or format version.
func OpenDataDirectory(fs FS, path, role string, networkID protocol.Hash) (lock io.Closer, err error) {
	if err := MakeDirectory(fs, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	if lock, err = lockDataDirectory(fs, path); err != nil {
		return nil, err
	}
	expected := marker{Version: markerVersion, Role: role, NetworkID: networkID}
	if err := ensureMarker(fs, fs.PathJoin(path, markerFileName), expected); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), lock.Close())
	}
	return lock, nil
}

// ModifyDataDirectory calls modify, unless a daemon has the directory at path open. It creates
// no lock file, which a daemon that runs as another user could not open.
func ModifyDataDirectory(fs FS, path string, modify func() error) error {
	if _, err := fs.Stat(fs.PathJoin(path, lockFileName)); errors.Is(err, os.ErrNotExist) {
		return modify()
	}
	lock, err := lockDataDirectory(fs, path)
	if err != nil {
		return err
	}
	return errors.Join(modify(), lock.Close())
}

func lockDataDirectory(fs FS, path string) (io.Closer, error) {
	lock, err := fs.Lock(fs.PathJoin(path, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", path, err)
	}
	return lock, nil
}

func ensureMarker(fs FS, path string, expected marker) error {
	data, err := ReadFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		if data, err = json.Marshal(expected); err != nil {
			return err
		}
		return WriteFileAtomic(fs, path, append(data, '\n'))
	}
	if err != nil {
		return err
	}
	return checkMarker(data, expected)
}

func checkMarker(data []byte, expected marker) error {
	var actual marker
	err := json.Unmarshal(data, &actual)
	switch {
	case actual.Version != 0 && actual.Version != expected.Version:
		return protocol.CheckVersion(markerFileName, actual.Version, markerVersion)
	case err != nil:
		return fmt.Errorf("parse %s: %w", markerFileName, err)
	case actual != expected:
		return fmt.Errorf("%s has role %q and network ID %s, expected role %q and network ID %s",
			markerFileName, actual.Role, actual.NetworkID, expected.Role, expected.NetworkID)
	default:
		return nil
	}
}
