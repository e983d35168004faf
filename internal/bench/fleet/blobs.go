package fleet

import (
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// blobPool holds random chunks that all units of the process share, so that a random blob needs
// one chunk of memory. The groups after the first are int8.
type blobPool struct {
	// groupSize and encoding are those of the first group.
	groupSize int
	encoding  protocol.Encoding
	// A rotated chunk has uniform codes, and a multiplier from 1 to maxMultiplier.
	maxMultiplier int
	// int8 values are uniform from -amplitude to amplitude, with multiplier 1.
	amplitude int
	chunks    []byte
	// suffix holds the groups after the first, which are equal in all blobs.
	suffix []byte
}

// newBlobPool chooses the amplitude at which the largest group uses 90% of the squared bound on
// average. A group that is small enough to deviate by 10% is in bound with any values.
func newBlobPool(schema *protocol.Schema, seed uint64) *blobPool {
	encoding := schema.Groups[0].Encoding
	valueCount := slices.Max(schema.CountGroupChunks()) * encoding.GetChunkLength()
	amplitude := math.Sqrt(3*0.9*float64(protocol.MaxSquaredNorm)/float64(valueCount)) - 0.5
	pool := &blobPool{groupSize: schema.CountGroupChunks()[0] * encoding.GetChunkSize(), encoding: encoding, amplitude: int(min(math.MaxInt8, amplitude))}
	maxLevel := 1<<encoding.GetCodeWidth() - 1
	pool.maxMultiplier = int(protocol.StepsPerBound/math.Sqrt(float64(valueCount))) / maxLevel
	pool.chunks = make([]byte, pool.groupSize+poolSpareChunks*encoding.GetChunkSize())
	random := newRandom("blob pool", seed, 0, 0)
	for chunk := range slices.Chunk(pool.chunks, encoding.GetChunkSize()) {
		pool.fillChunk(chunk, random)
	}
	pool.suffix = make([]byte, schema.GetBlobSize()-pool.groupSize)
	for chunk := range slices.Chunk(pool.suffix, protocol.ChunkSize) {
		pool.fillInt8Chunk(chunk, random)
	}
	return pool
}

func (p *blobPool) fillChunk(chunk []byte, random *rand.Rand) {
	if p.encoding.IsRotated() {
		binary.LittleEndian.PutUint16(chunk, uint16(1+random.IntN(p.maxMultiplier)))
		for word := range slices.Chunk(chunk[2:], 8) {
			binary.LittleEndian.PutUint64(word, random.Uint64())
		}
	} else {
		p.fillInt8Chunk(chunk, random)
	}
}

func (p *blobPool) fillInt8Chunk(chunk []byte, random *rand.Rand) {
	binary.LittleEndian.PutUint16(chunk, 1)
	for index := 2; index < len(chunk); index++ {
		chunk[index] = byte(random.IntN(2*p.amplitude+1) - p.amplitude)
	}
}

// drawBlob returns a unique first chunk followed by a random window of the pool.
func (p *blobPool) drawBlob(random *rand.Rand) *splitBlob {
	chunkSize := p.encoding.GetChunkSize()
	start := random.IntN(poolSpareChunks) * chunkSize
	blob := &splitBlob{head: make([]byte, chunkSize), tail: p.chunks[start : start+p.groupSize-chunkSize], suffix: p.suffix}
	p.fillChunk(blob.head, random)
	return blob
}

// splitBlob is a blob of which the unit owns head, with at least one chunk, and may share the rest.
type splitBlob struct {
	head, tail, suffix []byte
}

func (b *splitBlob) getSize() int64 { return int64(len(b.head) + len(b.tail) + len(b.suffix)) }

// exceedBound makes the first chunk larger than the bound of its group.
func (b *splitBlob) exceedBound() {
	binary.LittleEndian.PutUint16(b.head, math.MaxUint16)
	b.head[2] = math.MaxInt8
}

// ReadAt implements io.ReaderAt.
func (b *splitBlob) ReadAt(buffer []byte, offset int64) (size int, err error) {
	for _, part := range [][]byte{b.head, b.tail, b.suffix} {
		skippedSize := min(offset, int64(len(part)))
		offset -= skippedSize
		size += copy(buffer[size:], part[skippedSize:])
	}
	if size < len(buffer) {
		err = io.EOF
	}
	return size, err
}
