package client_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// startFork returns a history that differs from height 2, and has size blocks.
func startFork(network *mockstore.Network, size int) *mockstore.History {
	fork := network.Fork(1)
	fork.Modify(func(ledger *testchain.Ledger) {
		for ledger.Append(testchain.StartTime + 1000); len(ledger.Blocks) < size; {
			ledger.AppendNext()
		}
	})
	return fork
}

// requireEvidence returns the keys that the saved evidence of err names.
func requireEvidence(t *testing.T, network *mockstore.Network, err error) []client.FaultyKey {
	t.Helper()
	requireClass(t, err, client.ErrVerification)
	conflict, isConflict := errors.AsType[*client.ConflictError](err)
	if !isConflict {
		t.Fatalf("error is %v, expected a conflict", err)
	}
	data, err := os.ReadFile(conflict.Path)
	testutil.RequireNoError(t, err)
	evidence, err := client.ParseEvidence(data)
	testutil.RequireNoError(t, err)
	keys, err := evidence.Verify(network.Network)
	testutil.RequireNoError(t, err)
	return keys
}

func TestHistoryRewrittenWithAllKeysIsDetected(t *testing.T) {
	const storedSize = 7
	for _, forkSize := range []int{4, storedSize, 8, 21} {
		t.Run(fmt.Sprint("size ", forkSize), func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				for range storedSize - 2 {
					network.AppendEntries()
				}
				c := openSyncedClient(t, network, client.Options{StateDirectory: t.TempDir()})
				fork := startFork(network, forkSize)
				for _, store := range network.Stores {
					store.SetHistory(fork)
				}
				_, err := c.Sync(newContext(t))
				testutil.RequireEqual(t, "number of faulty keys", len(requireEvidence(t, network, err)), testcommittee.Quorum)
				testutil.RequireEqual(t, "stored checkpoint", c.GetView().Checkpoint.Checkpoint, network.GetHead().Checkpoint.Checkpoint)
				testutil.RequireNoError(t, c.Close())
			})
		})
	}
}

func TestForkOfTwoDepotsIsFoundByComparison(t *testing.T) {
	for _, forkSize := range []int{4, 40} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			c := openSyncedClient(t, network, client.Options{StateDirectory: t.TempDir()})
			fork := startFork(network, forkSize)
			network.Stores[0].SetHistory(fork)
			network.Stores[1].SetHistory(fork)
			network.FinishRounds(5)
			_, err := c.Sync(newContext(t))
			requireEvidence(t, network, err)
			testutil.RequireEqual(t, "height", c.GetView().GetHeight(), 1)
			testutil.RequireNoError(t, c.Close())
		})
	}
}

func TestReceiptOfAnotherHistoryIsAConflict(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.AppendEntries()
		c := openSyncedClient(t, network, client.Options{StateDirectory: t.TempDir()})
		network.Stores[0].SetHistory(startFork(network, 5))
		update, _ := newUpdate(network, network.UnitKeys[0], 1)
		_, err := c.Submit(newContext(t), network.UnitKeys[0], update)
		requireEvidence(t, network, err)
		testutil.RequireNoError(t, c.Close())
	})
}

func TestRetiredKeysDoNotSignHeads(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		network.ReplaceDepot(t, 0, "successor", true)
		network.FinishRounds(1)
		c := openSyncedClient(t, network, client.Options{})
		fork := startFork(network, 20)
		for _, store := range network.Stores {
			store.SetHistory(fork)
		}
		_, err := c.Sync(newContext(t))
		requireClass(t, err, client.ErrVerification)
	})
}

// newEvidence pairs the log of olderSize with a proof of its last height in the log of newerSize.
func newEvidence(older, newer *mockstore.History, olderSize, newerSize uint64) *client.Evidence {
	evidence := &client.Evidence{Version: client.EvidenceVersion, NetworkID: older.Network.ID}
	older.Modify(func(ledger *testchain.Ledger) {
		evidence.Older = client.Statement{Checkpoint: *ledger.SignCheckpoint(olderSize), Header: ledger.GetHeaderProof(olderSize-1, olderSize)}
	})
	newer.Modify(func(ledger *testchain.Ledger) {
		evidence.Newer = client.Statement{Checkpoint: *ledger.SignCheckpoint(newerSize), Header: ledger.GetHeaderProof(olderSize-1, newerSize)}
	})
	return evidence
}

func TestEvidenceHoldsExactlyForForks(t *testing.T) {
	t.Parallel()
	const maxSize = 18
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		fork := startFork(network, maxSize)
		for range maxSize {
			network.AppendEntries()
		}
		for newerSize := uint64(1); newerSize <= maxSize; newerSize++ {
			for olderSize := uint64(1); olderSize <= newerSize; olderSize++ {
				_, err := newEvidence(network.History, network.History, olderSize, newerSize).Verify(network.Network)
				requireClass(t, err, client.ErrVerification)
				_, err = newEvidence(network.History, fork, olderSize, newerSize).Verify(network.Network)
				testutil.RequireEqual(t, fmt.Sprintf("validity for sizes %d and %d", olderSize, newerSize), err == nil, olderSize > 2)
			}
		}
	})
}

func TestEvidenceNamesOnlyKeysThatSignedBoth(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		fork := startFork(network, 5)
		network.AppendEntries()
		evidence := newEvidence(network.History, fork, 3, 5)
		signed := &evidence.Newer.Checkpoint
		signed.Signatures = testchain.SignMessage(network.ValidatorKeys, 0b1111100, signed.Checkpoint.BuildMessage(network.Network.ID))
		keys, err := evidence.Verify(network.Network)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "number of faulty keys", len(keys), 3)
		for index, key := range keys {
			testutil.RequireEqual(t, "faulty key", key, client.FaultyKey{DepotIndex: index + 2, Key: network.ValidatorKeys[index+2].GetPublicKey()})
		}

		signed.Signatures = signed.Signatures.Add(0, evidence.Older.Checkpoint.Signatures.Signatures[0])
		_, err = evidence.Verify(network.Network)
		requireClass(t, err, client.ErrVerification)
	})
}

// FuzzEvidence changes a pair of honest checkpoints, which must never become valid evidence.
func FuzzEvidence(f *testing.F) {
	network := mockstore.Start(f, mockstore.Options{})
	network.FinishRounds(5)
	for _, sizes := range [][2]uint64{{3, 3}, {3, 7}} {
		data, err := newEvidence(network.History, network.History, sizes[0], sizes[1]).FormatFile()
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Add([]byte(`{"version":2,"other":1}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if evidence, err := client.ParseEvidence(data); err == nil {
			_, err = evidence.Verify(network.Network)
			requireClass(t, err, client.ErrVerification)
		}
	})
}
