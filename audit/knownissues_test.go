package audit

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/knownissue"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSyncDetectsAForgeryThatFiveValidatorsSignAfterItsCheckpoint(t *testing.T) {
	directory, history := t.TempDir(), newHistory(1)
	syncHistory := func() error {
		lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, nil)}, StateDirectory: directory})
		defer lightClient.Close()
		_, err := lightClient.Sync(t.Context())
		return err
	}
	testutil.RequireNoError(t, syncHistory())
	history.AppendRounds(2)
	history.ForgeBlock(7, func(block *protocol.Block) { block.Entries[0].Update.Envelope.Signature[0] ^= 1 })
	knownissue.ExpectFailure(t, "sync accepts a forgery that five validators sign", func() error {
		err := syncHistory()
		if err == nil {
			return errors.New("the sync accepted a block with a forged envelope")
		}
		auditResult{err: err}.requireClass(t, client.ErrVerification)
		return nil
	})
}

func newShortWindowHistory(version uint64) *testhistory.History {
	config := testchain.NewConfig(4)
	config.Parameters.ReplayWindow = 2
	return testhistory.New(testchain.Options{Version: version, UnitCount: 4, Config: config})
}

func TestSignedUpdateIsNeverAcceptedTwice(t *testing.T) {
	for version := uint64(protocol.Version1); version <= protocol.LatestVersion; version++ {
		history := newShortWindowHistory(version)
		committed := history.CertifyUpdates(1)[0]
		history.AppendNext(committed)
		requireRefusal := func() {
			t.Helper()
			snapshot := history.Chain.GetSnapshot()
			// Five depots attest the old signature again, with the old round and with the current one.
			renumbered := committed.Update.Envelope
			renumbered.Envelope.Round, renumbered.Envelope.BaseModel = snapshot.State.Round.Number, snapshot.State.Round.BaseModel.Model
			for _, envelope := range []protocol.SignedEnvelope{committed.Update.Envelope, renumbered} {
				entry := history.CertifyEnvelope(envelope, committed.Update.SquaredNorms, testchain.FirstQuorum<<1)
				err := history.Chain.CheckEntry(&entry, snapshot.Header.Time+1)
				if err == nil {
					err = chain.VerifyEntrySignatures(history.Network.ID, snapshot.StoreKeys, &entry)
				}
				if err == nil {
					t.Fatalf("version %d: round %d accepts the signed update of round 1", version, snapshot.State.Round.Number)
				}
			}
		}
		requireRefusal()
		// The rounds pass the replay window, and some keep or restore the base model of the update.
		rollback := protocol.Action{RollBackModel: &protocol.RollBack{Model: history.Network.Genesis.Model, Schema: history.Network.Genesis.Config.Schema.HashWithoutEncodings()}}
		for _, round := range []testhistory.Round{{IsEmpty: true, IsAbandoned: true}, {IsEmpty: true}, {}, {PublicationDelay: 50_000}, {}, {}, {Proposals: []protocol.Action{rollback}}, {}} {
			history.AppendRound(round)
			requireRefusal()
		}
	}
}

func TestNewlySignedCopyOfAnOldBlobIsExcluded(t *testing.T) {
	for name, test := range map[string]struct {
		ageRounds   int
		changedByte byte
	}{"older than the window": {ageRounds: 3}, "one changed byte": {changedByte: 1}} {
		history := newShortWindowHistory(protocol.LatestVersion)
		history.AppendRound(testhistory.Round{EditBlob: repeatContent})
		history.AppendRounds(test.ageRounds)
		summary := history.AppendRound(testhistory.Round{EditBlob: func(position int, unit protocol.PublicKey, blob []byte) {
			if repeatContent(position, unit, blob); position == 1 {
				blob[3] = test.changedByte
			}
		}})
		knownissue.ExpectFailure(t, "a unit can sign an old blob again", func() error {
			if summary.IncludedCount == summary.CommittedCount {
				return fmt.Errorf("%s: the copy is included in round %d", name, summary.Round)
			}
			return nil
		})
	}
}
