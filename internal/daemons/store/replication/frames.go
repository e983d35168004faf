package replication

import (
	"errors"
	"hash/crc32"
	"sync"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

type frameBuffer = [protocol.MaxSegmentFrameSize]byte

// segmentBuffer omits the chaining value, with which the allocator would round 32 KiB up to 40.
type segmentBuffer = [protocol.SegmentSize]byte

var segmentBuffers = sync.Pool{New: func() any { return new(segmentBuffer) }}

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
	buffer *segmentBuffer
	file   vfs.File
	slot   int64
	// checksum is the CRC-32 of a segment in file.
	checksum uint32
}

// addFrame returns a copy of segment, which the caller removes.
func (s *frameStore) addFrame(segment []byte) (storedFrame, error) {
	stored, err := s.allocateFrame()
	if err != nil {
		return stored, err
	}
	if stored.buffer != nil {
		copy(stored.buffer[:], segment)
	} else if err = s.checkSpace(len(segment)); err == nil {
		stored.checksum = crc32.ChecksumIEEE(segment)
		_, err = stored.file.WriteAt(segment, stored.slot*protocol.SegmentSize)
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
		return storedFrame{buffer: segmentBuffers.Get().(*segmentBuffer)}, nil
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
			segmentBuffers.Put(stored.buffer)
		} else {
			s.freeSlots = append(s.freeSlots, stored.slot)
		}
	}
	if s.file != nil && int64(len(s.freeSlots)) == s.slotCount {
		_ = s.file.Close() // Nothing in it is needed.
		s.file, s.slotCount, s.freeSlots = nil, 0, nil
	}
}

// readSegment fills segment, which has the size of the stored one.
func (f storedFrame) readSegment(segment []byte) error {
	if f.buffer != nil {
		copy(segment, f.buffer[:])
		return nil
	}
	if _, err := f.file.ReadAt(segment, f.slot*protocol.SegmentSize); err != nil {
		return err
	}
	if checksum := crc32.ChecksumIEEE(segment); checksum != f.checksum {
		return protocol.Errorf(protocol.CodeHashMismatch, "slot %d of the temporary file has checksum %08x, expected %08x", f.slot, checksum, f.checksum)
	}
	return nil
}

// frameReader reads the first segments of a blob of segmentCount segments.
type frameReader struct {
	frames       []storedFrame
	segmentCount int
}

// ReadAt implements io.ReaderAt for reads of exactly one of the segments.
func (r frameReader) ReadAt(segment []byte, offset int64) (int, error) {
	if err := r.frames[r.segmentCount-1-int(offset/protocol.SegmentSize)].readSegment(segment); err != nil {
		return 0, err
	}
	return len(segment), nil
}
