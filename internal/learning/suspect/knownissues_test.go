package suspect

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/protocol"
)

const minorityCount = 10

// countNamedMinority returns how many of minorityCount among 100 units are named. generateMinorityBlob makes
// their blobs, and the others have majorityWeight.
func countNamedMinority(t *testing.T, majorityWeight float64, generateMinorityBlob func(*protocol.Schema, *rand.Rand) []byte) int {
	schema, noise, tracker := newSchema(2), rand.New(rand.NewPCG(1, 1)), NewTracker()
	for round := range 4 * minComparedCount {
		sketcher, sketches := NewSketcher(schema, protocol.HashValue(round)), make([]*Sketch, 100)
		for index := range sketches {
			blob := generateBlob(schema, majorityWeight, noise)
			if index < minorityCount {
				blob = generateMinorityBlob(schema, noise)
			}
			sketches[index] = sketcher.ComputeSketch(protocol.PublicKey{byte(index)}, 0, blob)
		}
		tracker.AddSketches(sketches)
	}
	findings := tracker.ListSuspects()
	for _, finding := range findings {
		if finding.Unit[0] >= minorityCount {
			t.Fatalf("finding is %+v, expected none of the majority", finding)
		}
	}
	return len(findings)
}

// Early in training, the shared direction is strong, and a stop with unusual data opposes it.
func TestHonestUnitsWithUnusualDataAreNotNamed(t *testing.T) {
	count := countNamedMinority(t, 1, func(schema *protocol.Schema, noise *rand.Rand) []byte { return generateBlob(schema, -1, noise) })
	knownissue.ExpectFailure(t, "the suspect report names honest units", func() error {
		if count > 0 {
			return fmt.Errorf("%d of %d honest units are named", count, minorityCount)
		}
		return nil
	})
}

// Near convergence, honest updates are almost orthogonal.
func TestUnitsThatNegateTheirUpdatesAreNamed(t *testing.T) {
	count := countNamedMinority(t, 0.06, func(schema *protocol.Schema, noise *rand.Rand) []byte {
		blob := generateBlob(schema, 0.06, noise)
		for index := range blob {
			if index%protocol.ChunkSize >= 2 {
				blob[index] = -blob[index]
			}
		}
		return blob
	})
	knownissue.ExpectFailure(t, "the suspect report misses negated updates", func() error {
		if count < minorityCount {
			return fmt.Errorf("%d of %d attackers are named", count, minorityCount)
		}
		return nil
	})
}
