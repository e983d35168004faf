package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/ciderlane/fedledger/protocol"
)

// markerVersion is the format version of a data directory.
const markerVersion = 1

const (
	lockFileName   = "fedledger.lock"
	markerFileName = "fedledger.json"
)

// RoleClient is the role of the directory of a light client or a unit.
const RoleClient = "client"

// marker identifies the owner and the format of a data directory.
type marker struct {
	Version   uint64        `json:"version"`
	Role      string        `json:"role"`
	NetworkID protocol.Hash `json:"network_id"`
}

// OpenDataDirectory creates the directory at path if needed and locks it until the
// result is closed or the process ends. It refuses a directory that was created for
// another role, network or format version. It replaces the damaged marker of a client,
// which verifies its other files against the network anyway.
func OpenDataDirectory(fs FS, path, role string, networkID protocol.Hash) (lock io.Closer, err error) {
	if err := CheckLocalPath("data directory", path); err != nil {
		return nil, err
	}
	if err := MakeDirectory(fs, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	if lock, err = lockDataDirectory(fs, path); err != nil {
		return nil, err
	}
	expected := marker{Version: markerVersion, Role: role, NetworkID: networkID}
	if err := ensureMarker(fs, filepath.Join(path, markerFileName), expected); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), lock.Close())
	}
	return lock, nil
}

// ModifyDataDirectory calls modify, unless a daemon has the directory at path open. It creates
// no lock file, which a daemon that runs as another user could not open. For the same reason, the
// files that root creates there get the owner of the directory.
func ModifyDataDirectory(fs FS, path string, modify func() error) error {
	if fs == OS && os.Geteuid() == 0 {
		modify = addOwnerInheritance(path, modify)
	}
	if _, err := fs.Stat(filepath.Join(path, lockFileName)); errors.Is(err, os.ErrNotExist) {
		return modify()
	}
	lock, err := lockDataDirectory(fs, path)
	if err != nil {
		return err
	}
	return errors.Join(modify(), lock.Close())
}

func lockDataDirectory(fs FS, path string) (io.Closer, error) {
	lock, err := fs.Lock(filepath.Join(path, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", path, err)
	}
	return lock, nil
}

func ensureMarker(fs FS, path string, expected marker) error {
	var actual marker
	data, err := ReadFile(fs, path, maxMarkerSize)
	if err == nil {
		err = ParseChecksummedJSON(markerFileName, data, markerVersion, &actual)
	}
	switch {
	case errors.Is(err, os.ErrNotExist), IsDamage(err) && expected.Role == RoleClient:
	case IsDamage(err):
		return fmt.Errorf("%w; delete it if this is the directory of a %s of network %s", err, expected.Role, expected.NetworkID)
	case err != nil:
		return err
	case actual != expected:
		return fmt.Errorf("%s has role %q and network ID %s, expected role %q and network ID %s",
			markerFileName, actual.Role, actual.NetworkID, expected.Role, expected.NetworkID)
	}
	expectedData, err := FormatChecksummedJSON(expected)
	if err != nil || bytes.Equal(data, expectedData) {
		return err
	}
	// A marker that lacks only its checksum does not prevent a start on a full disk.
	if err := WriteFile(fs, path, expectedData); actual != expected {
		return err
	}
	return nil
}
