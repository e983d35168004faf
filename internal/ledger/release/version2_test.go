package release

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/protocol"
)

// listReturnRounds finishes 100 aggregated rounds from round 2, in which every candidate is clearly worse. Each is
// followed by skippedCount numbers. It returns the count of trained rounds at each return.
func listReturnRounds(released protocol.RoundModel, skippedCount uint64, isVersion2 bool) (trainedCounts []uint64) {
	state := protocol.Release{Released: released}
	for count := uint64(1); count <= 100; count++ {
		round := newAggregatedRound(1+count*(1+skippedCount), repeatRatio(7, 2))
		round.IsVersion2 = isVersion2
		if FinishRound(&state, 8, &round).Effect == protocol.EffectReturned {
			trainedCounts = append(trainedCounts, count)
		}
	}
	return trainedCounts
}

func TestTrainingNeverReturnsToTheInitialModel(t *testing.T) {
	initial := protocol.RoundModel{Round: 1, Model: protocol.ModelHashes{Model: protocol.Hash{1}}} // Round 1 was void.
	checkReturns := func(isVersion2 bool) error {
		if returns := listReturnRounds(initial, 0, isVersion2); len(returns) > 0 {
			return fmt.Errorf("training returned to the initial model after %v trained rounds", returns)
		}
		return nil
	}
	if err := checkReturns(false); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "version 2 returns to the untrained model", func() error { return checkReturns(true) })
}

func TestReturnsAreSeparatedByTrainedRounds(t *testing.T) {
	checkDistance := func(isVersion2 bool) error {
		returns := listReturnRounds(protocol.RoundModel{Round: 1}, 9, isVersion2)
		if len(returns) < 2 {
			t.Fatalf("returns are after %v trained rounds, expected at least two", returns)
		}
		if distance := returns[1] - returns[0]; distance < recoveryRounds {
			return fmt.Errorf("two returns are %d trained rounds apart, expected at least %d", distance, recoveryRounds)
		}
		return nil
	}
	if err := checkDistance(false); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "version 2 returns twice within 40 trained rounds", func() error { return checkDistance(true) })
}
