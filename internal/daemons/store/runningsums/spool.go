package runningsums

import (
	"bytes"
	"io"
	"runtime"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/protocol"
)

// Spool holds the encoded sums and the fetched blobs of a store, of which each holder set has about a byte per
// parameter. Those beyond MaxMemoryBytes are in cache files. It is safe for concurrent use. See journal/sum-memory.md.
type Spool struct {
	Models *modelfiles.Store
	// CheckSpace fails unless the disk can spare size bytes.
	CheckSpace     func(size int) error
	MaxMemoryBytes int64
	memoryBytes    atomic.Int64
}

// Content is an immutable encoded sum or blob. Running sums, aggregations and the responses to peers share it, so
// its memory or file is released when the garbage collector finds it unreachable.
type Content struct {
	Size int
	// file is nil if memory has the bytes. Its reads verify checksums.
	file   io.ReaderAt
	memory []byte
	// sumIndex is nil for a blob.
	sumIndex     aggregate.SumIndex
	isUnreadable atomic.Bool
}

// NewMemorySum returns data, an encoded sum under schema, as content outside any Spool.
func NewMemorySum(schema *protocol.Schema, data []byte) (*Content, error) {
	index, err := aggregate.IndexSum(schema, data)
	return &Content{Size: len(data), memory: data, sumIndex: index}, err
}

// StoreSum is Store for an encoded sum under schema.
func (s *Spool) StoreSum(schema *protocol.Schema, data []byte) (_ *Content, err error) {
	content := s.Store(data)
	content.sumIndex, err = aggregate.IndexSum(schema, data)
	return content, err
}

// Store takes ownership of data. It exceeds MaxMemoryBytes if the disk fails or lacks the space.
func (s *Spool) Store(data []byte) *Content {
	content, size := &Content{Size: len(data)}, int64(len(data))
	if s.memoryBytes.Add(size) > s.MaxMemoryBytes && s.writeFile(content, data) == nil {
		s.memoryBytes.Add(-size)
		return content
	}
	content.memory = data
	runtime.AddCleanup(content, func(size int64) { s.memoryBytes.Add(-size) }, size)
	return content
}

func (s *Spool) writeFile(content *Content, data []byte) error {
	if err := s.CheckSpace(len(data)); err != nil {
		return err
	}
	file, err := s.Models.WriteCacheFile(data)
	if err != nil {
		return err
	}
	reader, err := file.Open()
	if err != nil {
		file.Remove()
		return err
	}
	content.file = reader
	runtime.AddCleanup(content, func(file *modelfiles.CacheFile) {
		_ = reader.Close() // Nothing was written.
		file.Remove()
	}, file)
	return nil
}

// ReadAt implements io.ReaderAt.
func (c *Content) ReadAt(buffer []byte, offset int64) (int, error) {
	if c.file == nil {
		return bytes.NewReader(c.memory).ReadAt(buffer, offset)
	}
	size, err := c.file.ReadAt(buffer, offset)
	if size < len(buffer) && offset+int64(size) < int64(c.Size) {
		c.isUnreadable.Store(true)
	}
	runtime.KeepAlive(c)
	return size, err
}

// ReadAll returns the bytes, which the caller does not modify.
func (c *Content) ReadAll() ([]byte, error) {
	if c.file == nil {
		return c.memory, nil
	}
	data := make([]byte, c.Size)
	_, err := io.ReadFull(io.NewSectionReader(c, 0, int64(c.Size)), data)
	return data, err
}

// ReadRange returns the encoding of sumRange within c, an encoded sum under schema. The caller does not modify it.
func (c *Content) ReadRange(schema *protocol.Schema, sumRange aggregate.SumRange) ([]byte, error) {
	if sumRange == aggregate.WholeSum {
		return c.ReadAll()
	}
	return sumRange.Extract(schema, c, c.sumIndex)
}

// AddToSum adds c, an encoded sum or nil, to sum, which reads it by range.
func (c *Content) AddToSum(sum *aggregate.Sum) {
	if c != nil {
		sum.MergeIndexed(c, c.sumIndex)
	}
}
