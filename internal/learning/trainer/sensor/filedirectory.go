package sensor

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// linkFileSuffix ends the name of a file in the device's directory. It holds the name of the subdirectory to which
// a path with a symbolic link led last.
const linkFileSuffix = ".link"

// selectFileDirectory returns the subdirectory of DeviceDirectory for the series of data. If Path is a link that
// has got another target, the subdirectory of the previous one moves there, as if the file had been rewritten.
func (s *FileSource) selectFileDirectory(data *hourlyData) (string, error) {
	getDirectory := func(path string) string {
		return s.FS.PathJoin(s.DeviceDirectory, protocol.HashValue([][]byte{[]byte(path), []byte(data.countField), []byte(data.stop)}).String())
	}
	path, err := filepath.Abs(s.Path)
	if err != nil {
		return "", err
	}
	target, err := filepath.EvalSymlinks(path)
	directory, linkPath := getDirectory(target), getDirectory(path)+linkFileSuffix
	if err != nil || target == path || s.IsReadOnly {
		return directory, err
	}
	name := s.FS.PathBase(directory)
	previousName, _ := vfs.ReadFile(s.FS, linkPath) // Without it, the previous subdirectory stays as that of a copy.
	if string(previousName) == name {
		return directory, nil
	}
	if _, err := s.FS.Stat(directory); errors.Is(err, fs.ErrNotExist) && len(previousName) == len(name) {
		previous := s.FS.PathJoin(s.DeviceDirectory, s.FS.PathBase(string(previousName)))
		// saveVersion1Totals writes the second directory again if it is missing.
		_ = s.FS.Rename(s.getOtherLabelDirectory(previous), s.getOtherLabelDirectory(directory))
		if err := s.FS.Rename(previous, directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	// This also makes the new names durable.
	return directory, vfs.WriteFileAtomic(s.FS, linkPath, []byte(name))
}

// getOtherLabelDirectory returns the second directory of saveVersion1Totals.
func (s *FileSource) getOtherLabelDirectory(directory string) string {
	return s.FS.PathJoin(s.DeviceDirectory, protocol.HashBytes([]byte(s.FS.PathBase(directory))).String())
}
