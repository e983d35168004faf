package replication

import (
	"errors"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

type frameBuffer = [protocol.MaxSegmentFrameSize]byte

var frameBuffers = sync.Pool{New: func() any { return new(frameBuffer) }}

// frameStore holds the segments of the blobs in transfer. Slow units leave many incomplete, so
// those beyond maxMemoryFrames go to a temporary file, which is unlinked and never fsynced.
type frameStore struct {
	fs   vfs.FS
	path string
	// checkSpace fails if size more bytes would reach into the reserve of the disk.
	checkSpace func(size int) error

	mutex       sync.Mutex
	memoryCount int
	// file is open while any of its slotCount slots is not in freeSlots.
	file      vfs.File
	slotCount int64
	freeSlots []int64
}

// storedFrame is in buffer, or else in file at slot.
type storedFrame struct {
	buffer *frameBuffer
	file   vfs.File
	slot   int64
}

// addFrame returns a copy of frame, which the caller removes.
func (s *frameStore) addFrame(frame []byte) (storedFrame, error) {
	stored, err := s.allocateFrame()
	if err != nil {
		return stored, err
	}
	if stored.buffer != nil {
		copy(stored.buffer[:], frame)
	} else if err = s.checkSpace(len(frame)); err == nil {
		_, err = stored.file.WriteAt(frame, stored.slot*protocol.MaxSegmentFrameSize)
	}
	if err != nil {
		s.removeFrames(stored)
	}
	return stored, err
}

func (s *frameStore) allocateFrame() (storedFrame, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memoryCount < maxMemoryFrames {
		s.memoryCount++
		return storedFrame{buffer: frameBuffers.Get().(*frameBuffer)}, nil
	}
	if s.file == nil {
		file, err := s.fs.OpenReadWrite(s.path, vfs.Category)
		if err != nil {
			return storedFrame{}, err
		}
		if err := s.fs.Remove(s.path); err != nil {
			return storedFrame{}, errors.Join(err, file.Close())
		}
		s.file = file
	}
	if len(s.freeSlots) == 0 {
		s.freeSlots, s.slotCount = append(s.freeSlots, s.slotCount), s.slotCount+1
	}
	slot := s.freeSlots[len(s.freeSlots)-1]
	s.freeSlots = s.freeSlots[:len(s.freeSlots)-1]
	return storedFrame{file: s.file, slot: slot}, nil
}

func (s *frameStore) removeFrames(frames ...storedFrame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range frames {
		if stored.buffer != nil {
			s.memoryCount--
			frameBuffers.Put(stored.buffer)
		} else {
			s.freeSlots = append(s.freeSlots, stored.slot)
		}
	}
	if s.file != nil && int64(len(s.freeSlots)) == s.slotCount {
		_ = s.file.Close() // Nothing in it is needed.
		s.file, s.slotCount, s.freeSlots = nil, 0, nil
	}
}

// readAt fills data from offset within the frame.
func (f storedFrame) readAt(data []byte, offset int) (err error) {
	if f.buffer != nil {
		copy(data, f.buffer[offset:])
	} else {
		_, err = f.file.ReadAt(data, f.slot*protocol.MaxSegmentFrameSize+int64(offset))
	}
	return err
}
