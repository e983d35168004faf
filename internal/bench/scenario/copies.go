package scenario

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/protocol"
)

// Values of fleet.copies, which says what a unit has before a download.
const (
	// copiesNone downloads whole files. It is the default with random updates.
	copiesNone = "none"
	// copiesKept starts without a copy, and keeps the last one as a real unit does. It is the default with training.
	copiesKept = "kept"
	// copiesSteady is the steady state, which a fleet reaches after countPastCopies rounds, from the first round on.
	// Stores and units get synthetic past copies, and each download starts from one of a random age.
	// A patch then averages 333 KB at 2,000,000 parameters and a sample of a tenth, or 220 KB between dithered copies.
	copiesSteady = "steady"
)

// A past copy with an age of n rounds differs from the initial one by normal noise of
// firstCopyDeviation * n^copyDeviationExponent quantization steps. Its patch is then no smaller
// than in Adam training of the PyTorch example; see journal/model-patches.md.
const (
	firstCopyDeviation    = 0.067
	copyDeviationExponent = 0.9
)

// The oldest past copy has pastCopyAgeFactor times the mean age, which covers all but 0.25% of the units,
// but at most maxPastCopyCount rounds. A unit that draws a higher age holds the oldest copy.
const (
	pastCopyAgeFactor = 6
	minPastCopyCount  = 60
	maxPastCopyCount  = 1000
)

func (s *Scenario) countPastCopies() int {
	coveredAge := pastCopyAgeFactor * int(max(1, s.Rounds.Tenure)) * s.Fleet.UnitCount / int(max(1, s.Rounds.SampleSize))
	return min(max(minPastCopyCount, coveredAge), maxPastCopyCount)
}

func (s *Scenario) validateCopies() error {
	if !slices.Contains([]string{"", copiesNone, copiesKept, copiesSteady}, s.Fleet.Copies) {
		return fmt.Errorf("fleet.copies is %q, expected %q, %q or %q", s.Fleet.Copies, copiesNone, copiesKept, copiesSteady)
	}
	return nil
}

// hasDitheredCopies returns the default of a new network.
func (s *Scenario) hasDitheredCopies() bool {
	config := protocol.Config{Schema: *s.buildSchema()}
	config.SelectDefaultCopies()
	return config.Parameters.HasDitheredCopies
}

// listPastCopies yields the past copies by increasing age.
func (s *Scenario) listPastCopies() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if s.Fleet.Copies != copiesSteady {
			return
		}
		const scaleSize = 4
		schema, random := s.buildSchema(), rand.New(rand.NewPCG(s.Seed, 0))
		files, _ := aggregate.NewInitialFiles(schema, s.buildInitialModel().Encode()) // The model is built for the schema.
		// Adding 256 keeps the sum positive, so that its conversion rounds down.
		noise, offsets := make([]float32, len(files.Quantized)), make([]float32, len(files.Quantized))
		for index := range noise {
			noise[index], offsets[index] = float32(random.NormFloat64()), 256+random.Float32()
		}
		for age := 1; age <= s.countPastCopies(); age++ {
			content, deviation := slices.Clone(files.Quantized), float32(firstCopyDeviation*math.Pow(float64(age), copyDeviationExponent))
			for _, located := range aggregate.ListQuantizedTensors(schema) {
				for start := located.Start + scaleSize; start < located.End; start += scaleSize + protocol.ChunkLength {
					for index := start; index < min(start+protocol.ChunkLength, located.End); index++ {
						content[index] += byte(int32(float32(deviation*noise[index]) + offsets[index]))
					}
				}
			}
			if !yield(content) {
				return
			}
		}
	}
}

// listDownloadSizes returns the size of the patch from each past copy, or else that of a whole copy.
func (s *Scenario) listDownloadSizes() []int {
	// No call fails, because all content is in memory and built for the schema.
	files, _ := aggregate.NewInitialFiles(s.buildSchema(), s.buildInitialModel().Encode())
	variant := protocol.PlainCopy
	if s.hasDitheredCopies() {
		variant = 1
	}
	target := aggregate.DeriveCopy(s.buildSchema(), files.Quantized, files.Hashes.Quantized, variant)
	chain, _ := protocol.ComputeSegmentChain(bytes.NewReader(target), len(target))
	if s.Fleet.Copies != copiesSteady {
		return []int{len(target)}
	}
	var encoders errgroup.Group
	encoders.SetLimit(min(runtime.GOMAXPROCS(0), maxPatchEncoders))
	sizes, index := make([]int, s.countPastCopies()), 0
	for content := range s.listPastCopies() {
		size := &sizes[index]
		index++
		encoders.Go(func() error {
			base, _ := patch.NewBase(s.buildSchema(), protocol.Hash{}, content)
			base, _ = base.ConvertToVariant(variant)
			records, _ := base.EncodeRecords(target, chain)
			*size = len(slices.Concat(records...))
			return nil
		})
	}
	_ = encoders.Wait() // No function of the group returns an error.
	return sizes
}
