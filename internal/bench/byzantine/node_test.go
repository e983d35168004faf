package byzantine

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// colluders holds depots 5 and 6.
const colluders protocol.DepotSet = 0b1100000

// newTestNode returns the validator of depot 6 and a ledger in which round 1 is open.
func newTestNode(t *testing.T, conditions Conditions) (*Node, *testchain.Ledger) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	ledger.AppendNext()
	node := NewNode(NodeConfig{
		Network: ledger.Network, Config: &ledger.Network.Genesis.Config, DepotIndex: 6, IsValidator: true,
		DataDirectory: t.TempDir(), ValidatorKeys: ledger.ValidatorKeys,
	})
	node.SetConditions(conditions)
	return node, ledger
}

func TestEquivocationSplitsHonestValidatorsBetweenTwoValidBlocks(t *testing.T) {
	node, ledger := newTestNode(t, Conditions{Behaviors: []Behavior{Equivocate}, Colluders: colluders})
	interceptor := newValidator(node)
	block := ledger.Chain.Build(ledger.CertifyUpdates(1), 0, 6, ledger.ValidatorKeys[6]).Block
	signed := interceptor.signVote(protocol.Vote{Type: protocol.VoteProposal, Height: 2, View: 1, Block: block.Header.ComputeHash()})
	message := &engine.Message{Consensus: &consensus.Message{Proposal: &consensus.Proposal{Signed: *signed, Block: *block}}}
	verifier := consensus.Verifier{NetworkID: ledger.Network.ID, Scheme: consensus.Ed25519{}}
	recipientCounts := map[protocol.Hash]int{}
	for depotIndex := range (testcommittee.AllDepots &^ colluders).All() {
		interceptor.InterceptSend(ledger.ValidatorKeys[depotIndex].GetPublicKey(), message, func(_ protocol.PublicKey, sent *engine.Message) {
			proposal := sent.Consensus.Proposal
			result, err := ledger.Chain.Verify(&proposal.Block, chain.VerifyEntrySignatures)
			testutil.RequireNoError(t, err)
			if proposal.Signed.Vote.Block == result.Snapshot.BlockHash && verifier.IsVoteValid(ledger.ValidatorKeys[6].GetPublicKey(), &proposal.Signed) {
				recipientCounts[result.Snapshot.BlockHash]++
			}
		})
	}
	if len(recipientCounts) != 2 || recipientCounts[signed.Vote.Block] != 3 {
		t.Errorf("recipients per block are %v, expected 3 for the original and 2 for another", recipientCounts)
	}
}

func TestForgedHeadLacksOnlyHonestSignatures(t *testing.T) {
	node, ledger := newTestNode(t, Conditions{Colluders: colluders})
	head, err := (&store{Node: node}).forgeHead(ledger.GetHead(2).Last)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, checkpoint.VerifyHeaderProof(&head.Last, head.Checkpoint.Checkpoint))
	keys, message := &ledger.Chain.GetSnapshot().Validators.Keys, head.Checkpoint.Checkpoint.BuildMessage(ledger.Network.ID)
	testchain.RequireCode(t, head.Checkpoint.Signatures.Verify(keys, message, testcommittee.Quorum), protocol.CodeInvalidSignature)
}

func TestOneWayPartitionDropsOneDirectionForGood(t *testing.T) {
	node, ledger := newTestNode(t, Conditions{})
	local, remote := net.Pipe()
	dial := node.wrapDial(func(context.Context, string, string) (net.Conn, error) { return local, nil })
	address := ledger.Network.Genesis.Depots[0].Endpoints.ValidatorAddress
	connection, err := dial(t.Context(), "tcp", address)
	testutil.RequireNoError(t, err)
	defer connection.Close()

	node.SetConditions(Conditions{LostSends: protocol.DepotSet(0).Add(0)})
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := dial(ctx, "tcp", address); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("dial across the partition returned %v, expected a timeout", err)
	}
	go func() { _, _ = remote.Write([]byte{1}) }()
	_, err = io.ReadFull(connection, make([]byte, 1))
	testutil.RequireNoError(t, err)
	// Nothing reads remote, so a write that is not dropped fails at the deadline.
	testutil.RequireNoError(t, local.SetWriteDeadline(time.Now()))
	for range 2 {
		_, err = connection.Write([]byte{1})
		testutil.RequireNoError(t, err)
		node.SetConditions(Conditions{})
	}
}

func TestFullDiskAcceptsWritesAfterADeletion(t *testing.T) {
	node, _ := newTestNode(t, Conditions{})
	disk, directory := newLimitedDisk(node, vfs.Default), node.config.DataDirectory
	testutil.RequireNoError(t, vfs.WriteFileAtomic(disk, filepath.Join(directory, "old"), make([]byte, 100)))
	node.SetConditions(Conditions{DiskCapacity: new(uint64(100))})
	if err := vfs.WriteFileAtomic(disk, filepath.Join(directory, "new"), []byte{1}); !vfs.IsNoSpaceError(err) {
		t.Fatalf("write to a full disk returned %v, expected ENOSPC", err)
	}
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "old")))
	disk.measurementTime = time.Time{}
	testutil.RequireNoError(t, vfs.WriteFileAtomic(disk, filepath.Join(directory, "new"), []byte{1}))
}
