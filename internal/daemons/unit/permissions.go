package unit

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// A model is public, and the application of a stop runs as another user. That user can open the
// model by its path, but cannot list the data directory.
const (
	modelPermissions          = 0o444
	modelDirectoryPermissions = 0o111
)

// makeModelDirectory creates the directory at path and its missing parents. Other users may
// traverse those and the data directory; any other existing directory keeps its permissions.
func (d *Daemon) makeModelDirectory(path string) error {
	_, err := d.config.FS.Stat(path)
	isMissing := errors.Is(err, fs.ErrNotExist)
	if parent := filepath.Dir(path); parent != path {
		if err := d.makeModelDirectory(parent); err != nil {
			return err
		}
	}
	if isMissing {
		if err := vfs.MakeDirectory(d.config.FS, path); err != nil {
			return err
		}
	}
	if isMissing || path == filepath.Clean(d.config.Directory) {
		d.addPermissions(path, modelDirectoryPermissions)
	}
	return nil
}

func (d *Daemon) addPermissions(path string, permissions fs.FileMode) {
	err := durable.AddPermissions(vfs.ToDurable(d.config.FS), path, permissions)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("other users may be unable to read the model", "error", err)
	}
}
