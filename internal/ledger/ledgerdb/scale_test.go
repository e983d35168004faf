package ledgerdb_test

import (
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// syntheticLedger writes a valid chain with random bytes as signatures, which take the
// same storage as real ones.
type syntheticLedger struct {
	*testchain.Fixture
	test   testing.TB
	db     *ledgerdb.DB
	batch  *ledgerdb.Batch
	chain  *chain.Chain
	random *rand.ChaCha8
}

func newSyntheticLedger(t testing.TB, fs vfs.FS, directory string, options testchain.Options) *syntheticLedger {
	ledger := &syntheticLedger{Fixture: testchain.NewFixture(options), test: t, random: rand.NewChaCha8([32]byte{})}
	var err error
	ledger.db, err = ledgerdb.Open(fs, directory, ledger.Network, nil)
	testutil.RequireNoError(t, err)
	ledger.chain = testutil.RequireValue(ledger.db.LoadChain())
	ledger.batch = ledger.db.NewBatch()
	ledger.appendBlock(testchain.StartTime)
	return ledger
}

func (l *syntheticLedger) generateSignatures(signers protocol.DepotSet) protocol.MultiSignature {
	signatures := make([]protocol.Signature, signers.Len())
	for index := range signatures {
		_, _ = l.random.Read(signatures[index][:])
	}
	return protocol.MultiSignature{Signers: signers, Signatures: signatures}
}

func (l *syntheticLedger) appendBlock(time protocol.Timestamp, entries ...protocol.Entry) *chain.Result {
	result := l.chain.Build(entries, time, 0, l.ValidatorKeys[0])
	if len(result.Block.Entries) != len(entries) {
		l.test.Fatalf("block holds %d entries, expected %d", len(result.Block.Entries), len(entries))
	}
	l.chain.Commit(result)
	l.batch.AppendBlock(result, &protocol.VoteCertificate{
		Vote:       protocol.Vote{Type: protocol.VoteCommit, Height: result.Block.Header.Height, View: 1, Block: result.Snapshot.BlockHash},
		Signatures: l.generateSignatures(testchain.FirstQuorum),
	})
	return result
}

// appendRound spreads an update of every sampled unit evenly over blockCount blocks.
func (l *syntheticLedger) appendRound(blockCount int) {
	snapshot := l.chain.GetSnapshot()
	round := snapshot.State.Round
	blocks, updateCount := make([][]protocol.Entry, blockCount), 0
	for _, unit := range snapshot.Units.Active {
		if round.IsSampled(unit.Key) {
			envelope := protocol.Envelope{
				Round: round.Number, Unit: unit.Key, BaseModel: round.BaseModel.Model,
				Blob: protocol.HashValue(l.random.Uint64()), Loss: protocol.NewFloat32(float32(l.random.Uint64())),
			}
			blocks[updateCount%blockCount] = append(blocks[updateCount%blockCount], protocol.Entry{Update: &protocol.AvailabilityCertificate{
				Envelope:     protocol.SignedEnvelope{Envelope: envelope, Signature: l.generateSignatures(1).Signatures[0]},
				SquaredNorms: []uint64{l.random.Uint64() >> 32}, Attestations: l.generateSignatures(testchain.FirstQuorum),
			}})
			updateCount++
		}
	}
	for index, entries := range blocks {
		l.appendBlock(round.OpenTime+protocol.Timestamp(index+1), entries...)
	}
	manifest := l.appendBlock(round.Deadline).Snapshot.State.Round.Manifest
	l.appendBlock(round.Deadline+1, protocol.Entry{Model: &protocol.ModelCertificate{
		Statement:    protocol.ModelStatement{Round: round.Number, Manifest: manifest, Model: testchain.DeriveModel(round.Number)},
		Attestations: l.generateSignatures(1<<testcommittee.WeakQuorum - 1),
	}})
	testutil.RequireNoError(l.test, l.batch.Commit())
	l.batch = l.db.NewBatch()
}

// measureTableSize returns the bytes of all tables after a full compaction.
func (l *syntheticLedger) measureTableSize() int64 {
	testutil.RequireNoError(l.test, l.db.GetPebbleDB().Compact(l.test.Context(), []byte{0}, []byte{0xff}, false))
	return l.db.GetPebbleDB().Metrics().Total().TablesSize
}

// measureRoundGrowth returns the mean growth of a round with updateCount updates in blockCount blocks.
func measureRoundGrowth(t testing.TB, updateCount, blockCount, roundCount int) int64 {
	ledger := newSyntheticLedger(t, crashfs.New(), "ledger",
		testchain.Options{UnitCount: 10 * updateCount, Config: testchain.NewConfig(updateCount)})
	defer ledger.db.Close()
	initialSize := ledger.measureTableSize()
	for range roundCount {
		ledger.appendRound(blockCount)
	}
	return (ledger.measureTableSize() - initialSize) / int64(roundCount)
}

// With 2,000 random arrivals in 300 s, a block holds two updates on average.
func TestFullRoundGrowsTheLedgerByLessThanTwoMegabytes(t *testing.T) {
	if actual := measureRoundGrowth(t, 2000, 1000, 2); actual >= 2_000_000 {
		t.Fatalf("ledger grew by %d bytes per round, limit is 2000000", actual)
	}
}

func BenchmarkRoundGrowth(b *testing.B) {
	for name, counts := range map[string][2]int{
		"1400-burst": {1400, 80}, "1400-spread": {1400, 830}, "2000-spread": {2000, 1000}, "2000-unbatched": {2000, 2000},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(measureRoundGrowth(b, counts[0], counts[1], 10)), "B/round")
			}
		})
	}
}

// The ledger is several times larger than the cache, and its log has hashes in three tiers.
func TestReadingTheWholeLedgerUsesBoundedMemory(t *testing.T) {
	ledger := newSyntheticLedger(t, crashfs.New(), "ledger", testchain.Options{})
	defer ledger.db.Close()
	for range 20 {
		ledger.appendRound(998)
	}
	var expectedLog checkpoint.MemoryLog
	log := ledger.signCheckpoint(ledger.db.GetSize()).Checkpoint
	for height := range log.Size {
		blockHash := testutil.RequireValue(ledger.db.GetBlock(height)).Block.Header.ComputeHash()
		expectedLog.Append(blockHash)
		proof := testutil.RequireValue(checkpoint.ProveInclusion(height, log.Size, ledger.db))
		testutil.RequireNoError(t, checkpoint.VerifyInclusion(proof, blockHash, height, log))
	}
	testutil.RequireEqual(t, "checkpoint", log, expectedLog.GetCheckpoint())
	testutil.RequireNoError(t, ledger.db.GetPebbleDB().Flush())
	metrics := ledger.db.GetPebbleDB().Metrics()
	const limit = 5 << 20
	if size := metrics.BlockCache.Size + int64(metrics.MemTable.Size); size > limit {
		t.Fatalf("cache and memtables hold %d bytes, limit is %d", size, limit)
	}
}
