package chain_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// The rules of a released protocol version never change, so only an upgrade ends these bugs.

func TestDelegateCannotChooseASampledKeyInVersion2(t *testing.T) {
	ledger := openDelegatedLedger(protocol.Version2)
	preview := openDelegatedLedger(protocol.Version2)
	finishRoundWithFinalSeed(preview)
	seed := finishRoundWithFinalSeed(preview)
	var key protocol.PublicKey
	for index := 0; index == 0 || protocol.ComputeSampleScore(seed, key)[0] > 0; index++ {
		key = testchain.DeriveKey("chosen", index).GetPublicKey()
	}
	ledger.AppendNext(signSwap(ledger, ledger.UnitKeys[0].GetPublicKey(), key))
	knownissue.ExpectFailure(t, "in version 2 a delegate can choose a sampled key", func() error {
		for range 3 {
			finishRoundWithFinalSeed(ledger)
			if snapshot := ledger.Chain.GetSnapshot(); snapshot.State.Round.Seed == seed && snapshot.IsSampled(key) {
				return fmt.Errorf("the chosen key is sampled in round %d", snapshot.State.Round.Number)
			}
		}
		return nil
	})
}

func TestModelThatNoDepotHoldsIsRefusedInVersion1(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version1}))
	snapshot := ledger.AppendNext().Snapshot
	signed := ledger.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *snapshot.Config, Model: testchain.DeriveModel(9)}}).Proposal
	knownissue.ExpectFailure(t, "in version 1 a replacement commits without its model", func() error {
		if signed.Attestations == nil && snapshot.CheckProposal(signed, snapshot.Header.Time) == nil {
			return errors.New("a replacement without attestations is valid")
		}
		return nil
	})
}

func TestOpenerCannotChooseTheSampleInVersion1(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: protocol.Version1, Config: testchain.NewConfig(2)}))
	deadline := ledger.AppendNext().Snapshot.State.Round.Deadline
	knownissue.ExpectFailure(t, "in version 1 the depot that opens a round determines its sample", func() error {
		buildSeed := func(proposer int) protocol.Hash {
			return ledger.Chain.Build(nil, deadline, proposer, ledger.ValidatorKeys[proposer]).Snapshot.State.Round.Seed
		}
		if buildSeed(0) != buildSeed(1) {
			return errors.New("two depots choose between two samples of the round that they open")
		}
		return nil
	})
}
