package study

import (
	"bytes"
	"context"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/protocol"
)

// A unit is sampled in referenceSampleFraction of the rounds, so its copy is rarely older than maxCopyAge.
const (
	referenceSampleFraction = 0.1
	maxCopyAge              = 60
)

// copyHistory holds the latest 8-bit copies, oldest first.
type copyHistory [][]byte

// runUntil runs the rounds of s up to lastRound, and records the base copy of each.
func (h *copyHistory) runUntil(ctx context.Context, s *simulation, lastRound int) (err error) {
	for err == nil && int(s.Round) < lastRound {
		*h = append(slices.Delete(*h, 0, len(*h)/maxCopyAge), s.Training.Files.Quantized)
		err = s.runUntil(ctx, int(s.Round)+1)
	}
	return err
}

// computeMeanPatchSize returns the expected size of a unit's patch to target.
func (h *copyHistory) computeMeanPatchSize(schema *protocol.Schema, target []byte) (int, error) {
	chain, err := protocol.ComputeSegmentChain(bytes.NewReader(target), len(target))
	if err != nil {
		return 0, err
	}
	// The oldest copy stands for all older ones.
	meanSize, weight := 0.0, 1.0
	for _, content := range *h {
		base, err := patch.NewBase(schema, protocol.HashBytes(content), content)
		if err != nil {
			return 0, err
		}
		records, err := base.EncodeRecords(target, chain)
		if err != nil {
			return 0, err
		}
		size := len(slices.Concat(records...))
		meanSize, weight = meanSize+weight*(float64(size)-meanSize), referenceSampleFraction
	}
	return int(meanSize), nil
}
