package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

// The rounds that the units of a catch-up miss run between the setup round and those of the fleet.
// Each has one update, a manifest and a new model.
const (
	// Their period covers a publication and an upload on new connections with a round trip of 20 ms.
	minMissedRoundPeriod          Seconds = 0.75
	missedRoundPeriodPerParameter Seconds = 0.375e-6
	// missedRoundPeriodPerUnit covers the sample, which validators, stores and the observer draw in turn.
	missedRoundPeriodPerUnit Seconds = 0.5e-6
	// missedRoundExpiry is the number of rounds within which the proposal that ends them must commit.
	missedRoundExpiry = 100
)

func (s *Scenario) buildMissedRoundConfig() *protocol.Config {
	config := s.buildConfig()
	config.Parameters = s.buildParameters(minMissedRoundPeriod + missedRoundPeriodPerParameter*Seconds(s.Model.ParameterCount) +
		missedRoundPeriodPerUnit*Seconds(s.Fleet.UnitCount))
	config.Parameters.SampleSize, config.Parameters.MinUpdates, config.Parameters.MinBlockInterval = 1, 1, 0
	config.Parameters.MinRoundDuration = config.Parameters.RoundPeriod / 2
	return config
}

// runMissedRound submits the update of the unit that view samples. Once enough such updates are
// saved, it commits the scenario's parameters, which apply from the next round.
func (o *observer) runMissedRound(ctx context.Context, view *client.View) error {
	config, round := o.buildMissedRoundConfig(), view.GetRound()
	if o.missedCount == o.Catchup.MissedCount {
		return nil
	}
	if o.unitKeys == nil {
		o.unitKeys = devnet.DeriveUnitPublicKeys(o.Seed, o.Fleet.UnitCount+o.Compromised.UnitCount)
	}
	key := devnet.DeriveUnitKey(o.Seed, slices.IndexFunc(o.unitKeys, func(key protocol.PublicKey) bool {
		_, isSampled, _ := view.GetState().FindSampledTask(key, nil) // These rounds have no further tasks.
		return isSampled
	}))
	delta := make([]float32, update.ComputeLayout(&config.Schema).GetLength())
	for index := range min(len(delta), protocol.ChunkLength) {
		delta[index] = rand.Float32()
	}
	blob, err := update.EncodeDelta(config, delta, round, key.GetPublicKey())
	if err != nil {
		return err
	}
	if _, err := o.reader.Submit(ctx, key, client.NewUpdate(o.network.ID, key, round, blob, 1)); errors.Is(err, client.ErrRoundClosed) {
		fmt.Fprintf(o.output, "missed round %d does not count: %v\n", round.Number, err)
		return nil
	} else if err != nil {
		return err
	}
	if o.missedCount++; o.missedCount < o.Catchup.MissedCount {
		return nil
	}
	return o.submitProposal(ctx, config, round.Number+missedRoundExpiry,
		protocol.Proposal{Action: protocol.Action{ChangeParameters: &o.buildConfig().Parameters}})
}
