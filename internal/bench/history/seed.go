package history

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
)

// Keys in the extension of a state.
const (
	keyRevealedSeed         = 1
	keyRevealedSeedPriority = 2
	keyDemotedDepots        = 15
)

// seedState holds the fields of a state that the seed proofs determine.
type seedState struct {
	RoundSeed, NextSeed, RevealedSeed digest
	RevealedPriority                  uint8
	DemotedDepots                     uint16
}

func readSeedState(s *state) seedState {
	return seedState{
		RoundSeed: s.Round.Seed, NextSeed: getField[digest](s.Extension, keyNextSeed), RevealedSeed: getField[digest](s.Extension, keyRevealedSeed),
		RevealedPriority: getField[uint8](s.Extension, keyRevealedSeedPriority), DemotedDepots: getField[uint16](s.Extension, keyDemotedDepots),
	}
}

// listSeedOrder returns the depots by descending priority of their seeds in the round with roundNumber.
func listSeedOrder(members uint16, roundNumber uint64, demotedDepots uint16) []int {
	rotating := listDepots(members &^ demotedDepots)
	first := roundNumber % uint64(max(1, len(rotating)))
	return slices.Concat(rotating[first:], rotating[:first], listDepots(demotedDepots))
}

// checkSeeds checks that the seeds of current follow from before and from the proof of its proposer in depots.
func (c *checker) checkSeeds(before *state, current *chainBlock, depots *roster) {
	expected, err := c.computeSeedState(before, current, depots)
	if err != nil {
		c.reportf(RuleSeed, "block %d: %v", current.Header.Height, err)
	} else if actual := readSeedState(current.state); actual != expected {
		c.reportf(RuleSeed, "block %d has the seeds %x, but its proof gives %x", current.Header.Height, actual, expected)
	}
}

func (c *checker) computeSeedState(before *state, current *chainBlock, depots *roster) (seedState, error) {
	seeds, proposer := readSeedState(before), int(current.Header.Proposer)
	members := listMembers(*depots)
	depotCount := len(listDepots(members))
	if members>>proposer&1 == 0 {
		return seeds, errors.New("its proposer is no depot")
	}
	order, opensRound := listSeedOrder(members, before.Round.Number, seeds.DemotedDepots), current.state.Round.Number != before.Round.Number
	priority := uint8(depotCount - slices.Index(order, proposer))
	if before.Version == 1 && opensRound || before.Version > 1 && priority > seeds.RevealedPriority {
		latestSeed := seeds.NextSeed
		if latestSeed == (digest{}) {
			latestSeed = seeds.RoundSeed
		}
		isValid, output := ecvrf.Verify((*depots)[proposer].VRFKey[:], current.Header.SeedProof, buildMessage("seed", c.networkID, latestSeed))
		if !isValid {
			return seeds, errors.New("its seed proof is due, and invalid")
		}
		seeds.RevealedSeed, seeds.RevealedPriority = sha256.Sum256(output), priority
	} else if len(current.Header.SeedProof) > 0 {
		return seeds, errors.New("it has a seed proof that is not due")
	}
	if !opensRound {
		return seeds, nil
	}
	opened := seedState{RoundSeed: seeds.RevealedSeed, DemotedDepots: seeds.DemotedDepots}
	if seeds.NextSeed != (digest{}) {
		opened.RoundSeed, opened.NextSeed = seeds.NextSeed, seeds.RevealedSeed
	} else if current.state.Version > 1 {
		opened.NextSeed = sha256.Sum256(seeds.RevealedSeed[:])
	}
	if c.getMembers(current.Header.Height) != members {
		opened.DemotedDepots = 0
	} else if before.Version >= 4 && before.Round.Phase != phaseGenesis && int(seeds.RevealedPriority) < depotCount {
		if len(listDepots(opened.DemotedDepots)) >= countToleratedFaults(members) {
			opened.DemotedDepots = 0
		}
		opened.DemotedDepots |= 1 << order[0]
	}
	return opened, nil
}
