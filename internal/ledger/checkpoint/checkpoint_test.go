package checkpoint_test

import (
	"bytes"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const transitionHeight = 3

// newLedger replaces depot 0 at transitionHeight and commits three updates after it.
func newLedger() *testchain.Ledger {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	ledger.AppendNext(ledger.SignDepotReplacement(0, "replacement"))
	ledger.AppendCutoff()
	ledger.AppendNext(ledger.CertifyUpdates(3)...)
	ledger.AppendNext()
	return ledger
}

func TestEveryByteOfReceiptIsVerified(t *testing.T) {
	ledger := newLedger()
	receipt, change := ledger.GetReceipt(4, 1, 6), ledger.Results[transitionHeight].Snapshot
	testchain.RequireCode(t, checkpoint.VerifyReceiptOffline(ledger.Network, receipt), protocol.CodeInvalidSignature)
	for proofName, transition := range map[string]*protocol.Transition{
		"checkpoint":         {Head: *ledger.GetHead(transitionHeight + 1), Validators: change.Validators},
		"commit certificate": protocol.NewCommitTransition(&change.Header, &change.State, change.Validators, ledger.Blocks[transitionHeight].Certificate),
	} {
		receipt.Transitions = []protocol.Transition{*transition}
		testutil.RequireNoError(t, checkpoint.VerifyReceiptOffline(ledger.Network, receipt))
		encoded := protocol.Encode(receipt)
		for offset := range encoded {
			changed := bytes.Clone(encoded)
			changed[offset] ^= 1
			if decoded, err := protocol.Decode[protocol.Receipt](changed); err == nil && checkpoint.VerifyReceiptOffline(ledger.Network, decoded) == nil {
				t.Errorf("receipt whose transition has a %s is accepted with a changed byte at offset %d", proofName, offset)
			}
		}
	}
}

func TestIncomingSetCannotCertifyItsOwnTransition(t *testing.T) {
	ledger := newLedger()
	change, commit := ledger.Results[transitionHeight].Snapshot, ledger.Blocks[transitionHeight].Certificate
	keys := slices.Clone(ledger.ValidatorKeys)
	keys[0] = testchain.DeriveKey("replacement", 1)
	commit.Signatures = testchain.SignMessage(keys, testchain.FirstQuorum, commit.Vote.BuildMessage(ledger.Network.ID))
	_, err := checkpoint.NewValidatorHistory(ledger.Network).Extend(ledger.Network.ID,
		protocol.NewCommitTransition(&change.Header, &change.State, change.Validators, commit))
	testchain.RequireCode(t, err, protocol.CodeInvalidSignature)
}

func TestRetiredKeyDoesNotCount(t *testing.T) {
	ledger := newLedger()
	history, err := checkpoint.NewValidatorHistory(ledger.Network).Extend(ledger.Network.ID, ledger.GetTransition(transitionHeight))
	testutil.RequireNoError(t, err)
	for size := uint64(1); size <= 6; size++ {
		head := ledger.GetHead(size)
		testutil.RequireNoError(t, history.VerifyHead(ledger.Network.ID, head))
		head.Checkpoint.Signatures = testchain.SignMessage(ledger.ValidatorKeys, testchain.FirstQuorum, head.Checkpoint.Checkpoint.BuildMessage(ledger.Network.ID))
		if isAccepted := history.VerifyHead(ledger.Network.ID, head) == nil; isAccepted != (size <= transitionHeight+1) {
			t.Errorf("size %d signed by the genesis keys: accepted is %t", size, isAccepted)
		}
	}
	_, err = history.Extend(ledger.Network.ID, ledger.GetTransition(transitionHeight))
	testchain.RequireCode(t, err, protocol.CodeInvalidProof)
}

func TestConsistencyProofDetectsEachChangedHash(t *testing.T) {
	var log checkpoint.MemoryLog
	var checkpoints []protocol.Checkpoint
	for index := range 20 {
		log.Append(protocol.HashValue(index))
		checkpoints = append(checkpoints, log.GetCheckpoint())
	}
	for index, older := range checkpoints {
		for _, newer := range checkpoints[index:] {
			proof, _ := checkpoint.ProveConsistency(older.Size, newer.Size, &log)
			testutil.RequireNoError(t, checkpoint.VerifyConsistency(proof, older, newer))
			for position := range proof {
				proof[position][0] ^= 1
				testchain.RequireCode(t, checkpoint.VerifyConsistency(proof, older, newer), protocol.CodeInvalidProof)
				proof[position][0] ^= 1
			}
			testchain.RequireCode(t, checkpoint.VerifyConsistency(proof, protocol.Checkpoint{Size: older.Size}, newer), protocol.CodeInvalidProof)
		}
	}
	huge := protocol.Checkpoint{Size: 1<<63 - 1}
	testchain.RequireCode(t, checkpoint.VerifyConsistency(make([]protocol.Hash, 3), checkpoints[0], huge), protocol.CodeInvalidProof)
}

func TestNoteOpensWithEachSignerKey(t *testing.T) {
	ledger := newLedger()
	keys, signed := ledger.Network.Genesis.Depots.GetValidatorKeys(), ledger.SignCheckpoint(2)
	for depotIndex, key := range keys {
		verifier, err := note.NewVerifier(testutil.RequireValue(note.NewEd25519VerifierKey(protocol.FormatLogOrigin(ledger.Network.ID), key[:])))
		testutil.RequireNoError(t, err)
		_, err = note.Open(checkpoint.FormatNote(ledger.Network.ID, signed, keys), note.VerifierList(verifier))
		if (err == nil) != signed.Signatures.Signers.Contains(depotIndex) {
			t.Errorf("depot %d: error is %v with signers %07b", depotIndex, err, signed.Signatures.Signers)
		}
	}
}
