package suspect

import (
	"math"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// Sketch is an update, projected to at most sketchLength elements.
type Sketch struct {
	unit protocol.PublicKey
	// sliceIndex is that of the blob. Sketches of different slices have no element in common.
	sliceIndex int
	// rank orders the sketches of a round at random.
	rank protocol.Hash
	// direction has length 1 as a vector.
	direction []float32
	// norm is the length of the projection, in steps.
	norm float32
	// gain is the Sketcher's.
	gain float64
}

// chunkProjection adds one chunk of a blob to a sketch.
type chunkProjection struct {
	encoding           protocol.Encoding
	blobOffset, offset int
	isNegated          bool
}

// Sketcher projects the updates of one round. It adds each chunk with a random sign at a
// random offset, which preserves inner products in expectation. An update that fits a sketch
// is copied exactly. All updates of a round share their rotation, so it needs no inversion.
// A Sketcher is safe for concurrent use.
type Sketcher struct {
	seed        protocol.Hash
	projections []chunkProjection
	length      int
	// gain is the mean update.GetGain of the projected elements.
	gain float64
}

// NewSketcher returns the projection that seed determines. Units must not know seed before
// they submit, or they could hide an attack from the projection; the manifest hash is such a
// seed. Groups without momentum hold statistics and counters, and are ignored.
func NewSketcher(schema *protocol.Schema, seed protocol.Hash) *Sketcher {
	s := &Sketcher{seed: seed}
	blobOffset := 0
	for groupIndex, chunkCount := range schema.CountGroupChunks() {
		group := &schema.Groups[groupIndex]
		for range chunkCount {
			if group.HasMomentum {
				s.projections = append(s.projections, chunkProjection{encoding: group.Encoding, blobOffset: blobOffset, offset: s.length})
				s.length += group.Encoding.GetSliceLength()
				s.gain += (update.GetGain(group.Encoding) - s.gain) * float64(group.Encoding.GetSliceLength()) / float64(s.length)
			}
			blobOffset += group.Encoding.GetChunkSize()
		}
	}
	if s.length > sketchLength {
		s.length = sketchLength
		random := rand.New(rand.NewChaCha8(seed))
		for index := range s.projections {
			s.projections[index].offset = random.IntN(sketchLength - s.projections[index].encoding.GetSliceLength() + 1)
			s.projections[index].isNegated = random.IntN(2) == 1
		}
	}
	return s
}

// ComputeSketch returns the sketch of the in-bound blob of unit, or nil if its projection is
// zero. The blob has the size of the schema.
func (s *Sketcher) ComputeSketch(unit protocol.PublicKey, sliceIndex int, blob []byte) *Sketch {
	added, subtracted := make([]int32, s.length), make([]int32, s.length)
	for _, projection := range s.projections {
		totals := added
		if projection.isNegated {
			totals = subtracted
		}
		update.NewChunk(projection.encoding, blob[projection.blobOffset:]).AddSteps(totals[projection.offset:], 1)
	}
	direction := make([]float32, s.length)
	for index := range direction {
		direction[index] = float32(added[index] - subtracted[index])
	}
	norm := computeNorm(direction)
	if norm == 0 {
		return nil
	}
	for index := range direction {
		direction[index] /= norm
	}
	return &Sketch{unit: unit, sliceIndex: sliceIndex, rank: protocol.ComputeSampleScore(s.seed, unit), direction: direction, norm: norm, gain: s.gain}
}

// estimateCosine returns the cosine of two updates from the cosine of their sketches, which coarse levels
// shrink. The signs of normal vectors have 2/pi times the arcsine of their cosine. The weight of that
// correction gives the slope gain^2 at zero: 0.99 for 1 bit, 0.23 for 2 bits and none for int8.
func (s *Sketch) estimateCosine(cosine float32) float32 {
	weight := float32((s.gain*s.gain - 1) / (math.Pi/2 - 1))
	return cosine + weight*(float32(math.Sin(math.Pi/2*float64(cosine)))-cosine)
}

func computeNorm(vector []float32) float32 {
	return float32(math.Sqrt(float64(computeInnerProduct(vector, vector))))
}

// computeInnerProduct takes vectors whose common length is a multiple of 4. Four sums keep
// the additions independent of each other.
func computeInnerProduct(a, b []float32) float32 {
	var sum0, sum1, sum2, sum3 float32
	for ; len(a) >= 4 && len(b) >= 4; a, b = a[4:], b[4:] {
		sum0 += a[0] * b[0]
		sum1 += a[1] * b[1]
		sum2 += a[2] * b[2]
		sum3 += a[3] * b[3]
	}
	return sum0 + sum1 + sum2 + sum3
}
