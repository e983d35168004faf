package validator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/daemons/validator/votelog"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// requireVoteLog opens the data directory after a power loss.
func (n *testNode) requireVoteLog(t *testing.T, expected votelog.Content) {
	t.Helper()
	n.config.FS, n.config.Listener = crashfs.Crash(n.config.FS.(*crashfs.FS)), n.openListener()
	opened, err := New(n.config)
	testutil.RequireNoError(t, err)
	actual := opened.votes.GetContent()
	testutil.RequireNoError(t, errors.Join(opened.closeStorage(), n.config.Listener.Close()))
	if !bytes.Equal(protocol.Encode(&actual), protocol.Encode(&expected)) {
		t.Fatalf("vote log holds %+v, expected %+v", actual, expected)
	}
}

// writeLegacyVotes stores a signing record and a consensus record of height 1 as release 0.1 did.
func (n *testNode) writeLegacyVotes(t *testing.T, signingRecord engine.SigningRecord, consensusRecord []byte) {
	fs, directory := n.config.FS, n.config.Directory
	db := testutil.RequireValue(pebble.Open(fs.PathJoin(directory, ledgerDirectoryName), &pebble.Options{FS: fs}))
	recordKey := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte("w"), 1), 0)
	data := protocol.Encode(&legacyRecordFile{Version: 1, Key: n.config.Key.GetPublicKey(), Record: signingRecord})
	testutil.RequireNoError(t, errors.Join(
		db.Set(recordKey, consensusRecord, pebble.Sync), db.Close(), vfs.WriteFileAtomic(fs, getLegacyRecordPath(fs, directory), data)))
}

func TestOperatorsDeleteAndOverrideTheSigningRecord(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		node := newTestCluster(t, 8).nodes[0]
		node.requireVoteLog(t, votelog.Content{SigningRecord: engine.SigningRecord{IsComplete: true}})
		node.writeLegacyVotes(t, engine.SigningRecord{IsComplete: true}, nil)
		for range 2 {
			testutil.RequireNoError(t, DeleteSigningRecord(node.config.FS, node.config.Directory))
			node.requireVoteLog(t, votelog.Content{})
		}
		node.writeLegacyVotes(t, engine.SigningRecord{}, nil)
		testutil.RequireNoError(t, OverrideSigningRecord(node.config.FS, node.config.Directory, node.config.Key.GetPublicKey(), 9))
		node.requireVoteLog(t, votelog.Content{SigningRecord: engine.SigningRecord{IsComplete: true, IncompleteThrough: 9}})
	})
}

func TestLegacyVotesMoveToTheVoteLog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		node, complete := newTestCluster(t, 8).nodes[0], engine.SigningRecord{IsComplete: true}
		vote := protocol.Vote{Type: protocol.VoteTimeout, Height: 1, View: 1}
		record := protocol.Encode(&consensus.Message{
			Vote: &consensus.SignedVote{Vote: vote, Signature: node.config.Key.Sign(vote.BuildMessage(node.config.Network.ID))},
		})
		migrated := votelog.Content{SigningRecord: complete, Records: [][]byte{record}}
		deleteVoteLog := func() { testutil.RequireNoError(t, DeleteSigningRecord(node.config.FS, node.config.Directory)) }
		node.requireVoteLog(t, votelog.Content{SigningRecord: complete})

		deleteVoteLog()
		// The second pass is a migration that was interrupted before it deleted the old file.
		for range 2 {
			node.writeLegacyVotes(t, complete, record)
			node.requireVoteLog(t, migrated)
		}
		testutil.RequireNoError(t, errors.Join(node.config.FS.RemoveAll("/data/ledger"), vfs.SyncDirectory(node.config.FS, "/data")))
		node.requireVoteLog(t, migrated)

		// Two records that differ are both distrusted.
		node.writeLegacyVotes(t, engine.SigningRecord{IsComplete: true, IncompleteThrough: 1}, record)
		node.requireVoteLog(t, votelog.Content{})

		// An unfinished abstention starts again.
		deleteVoteLog()
		node.writeLegacyVotes(t, engine.SigningRecord{IsComplete: true, IncompleteThrough: 2, AbstainThrough: 2}, record)
		node.requireVoteLog(t, votelog.Content{})
	})
}

// A crash between the two writes of a step leaves the ledger ahead of the vote log.
func TestVoteLogCoversTheLedgerBeforeItIsServed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 8)
		node, result := cluster.nodes[0], cluster.ledger.AppendNext()
		db := testutil.RequireValue(ledgerdb.Open(node.config.FS, "/data/ledger", node.config.Network, slog.New(slog.DiscardHandler)))
		batch := db.NewBatch()
		batch.AppendBlock(result, &cluster.ledger.Blocks[1].Certificate)
		testutil.RequireNoError(t, errors.Join(batch.Commit(), db.Close()))
		node.requireVoteLog(t, votelog.Content{SigningRecord: engine.SigningRecord{IsComplete: true, AbstainThrough: 1}, Records: [][]byte{
			protocol.Encode(&consensus.Message{Certificate: &cluster.ledger.Blocks[1].Certificate}), protocol.Encode(&consensus.Message{Block: result.Block}),
		}})

		// No other validator runs, so the block can only come from the vote log.
		testutil.RequireNoError(t, node.config.FS.RemoveAll("/data/ledger"))
		cluster.startNodes(0)
		testutil.WaitUntil(t, "the validator has the block again", func() bool { return node.validator.GetStatus().Height == 1 })
	})
}

// With two validators stopped, an abstention could never end.
func TestValidatorWithRebuiltLedgerVotesWithoutAbstention(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 32)
		cluster.startNodes(0, 1, 2, 3, 4)
		cluster.waitForOpenRound(0)
		cluster.commitUpdates(0, 3)
		cluster.stopNodes(2, 3, 4)
		for _, node := range cluster.nodes[2:5] {
			testutil.RequireNoError(t, node.config.FS.RemoveAll("/data/ledger"))
		}
		cluster.startNodes(2, 3, 4)
		cluster.commitUpdates(2, 3)
	})
}
