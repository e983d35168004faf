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
// one chunk of memory. All groups of the schema have one encoding.
type blobPool struct {
	blobSize int
	encoding protocol.Encoding
	// A rotated chunk has uniform codes, and a multiplier from 1 to maxMultiplier.
	maxMultiplier int
	// int8 values are uniform from -amplitude to amplitude, with multiplier 1.
	amplitude int
	chunks    []byte
}

// newBlobPool chooses the amplitude at which the largest group uses 90% of the squared bound on
// average. A group that is small enough to deviate by 10% is in bound with any values.
func newBlobPool(schema *protocol.Schema, seed uint64) *blobPool {
	encoding := schema.Groups[0].Encoding
	valueCount := slices.Max(schema.CountGroupChunks()) * encoding.GetChunkLength()
	amplitude := math.Sqrt(3*0.9*float64(protocol.MaxSquaredNorm)/float64(valueCount)) - 0.5
	pool := &blobPool{blobSize: schema.GetBlobSize(), encoding: encoding, amplitude: int(min(math.MaxInt8, amplitude))}
	maxLevel := 1<<encoding.GetCodeWidth() - 1
	pool.maxMultiplier = int(protocol.StepsPerBound/math.Sqrt(float64(valueCount))) / maxLevel
	pool.chunks = make([]byte, pool.blobSize+poolSpareChunks*encoding.GetChunkSize())
	random := newRandom("blob pool", seed, 0, 0)
	for chunk := range slices.Chunk(pool.chunks, encoding.GetChunkSize()) {
		pool.fillChunk(chunk, random)
	}
	return pool
}

func (p *blobPool) fillChunk(chunk []byte, random *rand.Rand) {
	if p.encoding.IsRotated() {
		binary.LittleEndian.PutUint16(chunk, uint16(1+random.IntN(p.maxMultiplier)))
		for word := range slices.Chunk(chunk[2:], 8) {
			binary.LittleEndian.PutUint64(word, random.Uint64())
		}
		return
	}
	binary.LittleEndian.PutUint16(chunk, 1)
	for index := 2; index < len(chunk); index++ {
		chunk[index] = byte(random.IntN(2*p.amplitude+1) - p.amplitude)
	}
}

// drawBlob returns a unique first chunk followed by a random window of the pool.
func (p *blobPool) drawBlob(random *rand.Rand) *splitBlob {
	chunkSize := p.encoding.GetChunkSize()
	start := random.IntN(poolSpareChunks) * chunkSize
	blob := &splitBlob{head: make([]byte, chunkSize), tail: p.chunks[start : start+p.blobSize-chunkSize]}
	p.fillChunk(blob.head, random)
	return blob
}

// splitBlob is a blob of which the unit owns head, with at least one chunk, and may share tail.
type splitBlob struct {
	head, tail []byte
}

func (b *splitBlob) getSize() int64 { return int64(len(b.head) + len(b.tail)) }

// exceedBound makes the first chunk larger than the bound of its group.
func (b *splitBlob) exceedBound() {
	binary.LittleEndian.PutUint16(b.head, math.MaxUint16)
	b.head[2] = math.MaxInt8
}

// ReadAt implements io.ReaderAt.
func (b *splitBlob) ReadAt(buffer []byte, offset int64) (size int, err error) {
	headSize := int64(len(b.head))
	size = copy(buffer, b.head[min(offset, headSize):])
	size += copy(buffer[size:], b.tail[min(max(0, offset-headSize), int64(len(b.tail))):])
	if size < len(buffer) {
		err = io.EOF
	}
	return size, err
}
