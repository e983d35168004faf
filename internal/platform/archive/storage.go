package archive

import (
	"errors"
	"io"
	"io/fs"
)

// Classes of the errors of a Storage.
var (
	// ErrUnusable means that the location or the permissions are wrong, so that a retry cannot succeed.
	ErrUnusable = errors.New("unusable archive location")
	// ErrUnreachable means that the storage service is down or overloaded.
	ErrUnreachable = errors.New("archive storage is unreachable")
)

// Storage holds the files of an archive of either kind, by their URL paths. Each write is atomic, and is durable
// once it returns. The methods are safe for concurrent use.
//
// Lock need not exclude a writer with the same purpose. All writers therefore pass equivalent content for one path
// to WriteFile and WriteParts, and change other files only through UpdateFile and CompleteExport.
type Storage interface {
	// String returns the location.
	String() string
	// Lock fails if a writer with another purpose, which is one line of text, may be active. It precedes every write.
	Lock(purpose string) (io.Closer, error)
	// HasFiles reports whether the location holds more than a writer leaves before it has written the genesis file.
	HasFiles() (bool, error)
	// OpenFile fails with fs.ErrNotExist for a missing file.
	OpenFile(urlPath string) (io.ReadCloser, error)
	// ReadFile is OpenFile for a file of at most maxSize bytes.
	ReadFile(urlPath string, maxSize int) ([]byte, error)
	// WriteFile creates or replaces a file.
	WriteFile(urlPath string, data []byte) error
	// WriteParts is WriteFile for the size bytes that writeContent writes, unless that fails.
	WriteParts(urlPath string, size int64, writeContent func(io.WriterAt) error) error
	// UpdateFile replaces a small file with the result of update, and no other write intervenes. The argument of
	// update is the current content, or nil for a missing file. It may be called again, also with its own result.
	UpdateFile(urlPath string, update func(current []byte) ([]byte, error)) error
	// RemoveFile removes a file, if it exists.
	RemoveFile(urlPath string) error
	// CompleteExport writes httpapi.PathHead and then PathRounds. It succeeds for only one export.
	CompleteExport(head, rounds []byte) error
}

// HasFile reports whether storage has a file at urlPath.
func HasFile(storage Storage, urlPath string) (bool, error) {
	file, err := storage.OpenFile(urlPath)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, file.Close()
}
