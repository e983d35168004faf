package vfs

import (
	"io"
	"io/fs"
	"sync"
	"time"
)

// maxSharedDescriptors limits the descriptors that the readers of one SharedFiles keep between reads.
const maxSharedDescriptors = 64

// SharedFiles opens files for any number of slow readers. All readers of one version of a file
// share a descriptor. Beyond maxSharedDescriptors files, a reader opens its file for each read.
type SharedFiles struct {
	FS FS

	mutex       sync.Mutex
	descriptors map[fileVersion]*sharedDescriptor
}

type fileVersion struct {
	path                   string
	size, modificationTime int64
}

type sharedDescriptor struct {
	file        File
	readerCount int
}

// Reader is an open file, or a section of one. ReadAt is safe for concurrent use.
type Reader struct {
	*io.SectionReader
	io.Closer
	ModificationTime time.Time
}

// Open returns a reader of the file at path, which the caller closes.
func (s *SharedFiles) Open(path string) (*Reader, error) {
	info, err := s.FS.Stat(path)
	if err != nil {
		return nil, err
	}
	handle := &sharedHandle{files: s, version: fileVersion{path, info.Size(), info.ModTime().UnixNano()}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptors[handle.version] == nil && len(s.descriptors) < maxSharedDescriptors {
		file, err := s.FS.Open(path)
		if err != nil {
			return nil, err
		}
		if s.descriptors == nil {
			s.descriptors = map[fileVersion]*sharedDescriptor{}
		}
		s.descriptors[handle.version] = &sharedDescriptor{file: file}
	}
	handle.descriptor = s.descriptors[handle.version]
	if handle.descriptor != nil {
		handle.descriptor.readerCount++
	}
	return &Reader{SectionReader: io.NewSectionReader(handle, 0, info.Size()), Closer: handle, ModificationTime: info.ModTime()}, nil
}

type sharedHandle struct {
	files   *SharedFiles
	version fileVersion
	// descriptor is nil if each read opens the file.
	descriptor *sharedDescriptor
	// isClosed is guarded by the mutex of files.
	isClosed bool
}

func (h *sharedHandle) ReadAt(buffer []byte, offset int64) (int, error) {
	if h.descriptor != nil {
		return h.descriptor.file.ReadAt(buffer, offset)
	}
	file, err := h.files.FS.Open(h.version.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

func (h *sharedHandle) Close() error {
	h.files.mutex.Lock()
	defer h.files.mutex.Unlock()
	if h.isClosed {
		return fs.ErrClosed
	}
	h.isClosed = true
	if h.descriptor == nil {
		return nil
	}
	h.descriptor.readerCount--
	if h.descriptor.readerCount > 0 {
		return nil
	}
	delete(h.files.descriptors, h.version)
	return h.descriptor.file.Close()
}
