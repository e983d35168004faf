package chain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// BenchmarkTenfold has 200,000 units, of which 20,000 are sampled and 14,000 report. The replay
// window is full after 288 iterations of "round".
func BenchmarkTenfold(b *testing.B) {
	fixture := testchain.NewFixture(testchain.Options{UnitCount: 200_000, Config: testchain.NewConfig(20_000)})
	file := testutil.RequireValue(fixture.Network.FormatFile())
	b.Run("parse-genesis", func(b *testing.B) {
		for b.Loop() {
			testutil.RequireValue(protocol.ParseNetwork(file))
		}
	})
	b.Run("format-genesis", func(b *testing.B) {
		for b.Loop() {
			testutil.RequireValue(fixture.Network.FormatFile())
		}
	})
	b.Run("first-start", func(b *testing.B) {
		for b.Loop() {
			_, result := chain.New(fixture.Network)
			testutil.RequireValue(chain.Restore(fixture.Network, &result.Block.Header, func(hash protocol.Hash) ([]byte, error) {
				return result.Objects[slices.IndexFunc(result.Objects, func(object chain.Object) bool { return object.Hash == hash })].Data, nil
			}))
		}
	})
	b.Run("round", func(b *testing.B) { measureRounds(b, fixture, 14_000) })
}

// measureRounds reports the time to build and commit each kind of block, as the median of the
// last nine rounds, and the time to restore the chain after them.
func measureRounds(b *testing.B, fixture *testchain.Fixture, updateCount int) {
	ledger, genesis := chain.New(fixture.Network)
	objects, durations := map[protocol.Hash][]byte{}, map[string][]time.Duration{}
	storeObjects := func(result *chain.Result) {
		for _, object := range result.Objects {
			objects[object.Hash] = object.Data
		}
	}
	commitBlocks := func(metric string, blockTime protocol.Timestamp, blocks ...[]protocol.Entry) {
		startTime := time.Now()
		for _, entries := range blocks {
			result := ledger.Build(entries, blockTime, 0, fixture.ValidatorKeys[0])
			if len(result.Block.Entries) != len(entries) {
				b.Fatalf("block holds %d entries, expected %d", len(result.Block.Entries), len(entries))
			}
			ledger.Commit(result)
			storeObjects(result)
		}
		durations[metric] = append(durations[metric], time.Since(startTime))
	}
	storeObjects(genesis)
	commitBlocks("open-ms", testchain.StartTime, nil)
	attestations := protocol.MultiSignature{Signers: testchain.FirstQuorum, Signatures: make([]protocol.Signature, testcommittee.Quorum)}
	for b.Loop() {
		round := ledger.GetSnapshot().State.Round
		var entries []protocol.Entry
		for _, unit := range fixture.Network.Genesis.Units {
			if len(entries) < updateCount && round.IsSampled(unit.Key) {
				envelope := protocol.Envelope{Round: round.Number, Unit: unit.Key, BaseModel: round.BaseModel.Model}
				envelope.Blob = protocol.HashValue(&envelope)
				entries = append(entries, protocol.Entry{Update: &protocol.AvailabilityCertificate{
					Envelope: protocol.SignedEnvelope{Envelope: envelope}, SquaredNorms: []uint64{uint64(envelope.Blob[0]) << 20}, Attestations: attestations,
				}})
			}
		}
		commitBlocks("updates-ms", round.OpenTime, slices.Collect(slices.Chunk(entries, 100))...)
		commitBlocks("close-ms", round.Deadline, nil)
		statement := protocol.ModelStatement{Round: round.Number, Manifest: ledger.GetSnapshot().State.Round.Manifest}
		commitBlocks("open-ms", round.Deadline, []protocol.Entry{{Model: &protocol.ModelCertificate{Statement: statement, Attestations: attestations}}})
	}
	startTime := time.Now()
	testutil.RequireValue(chain.Restore(fixture.Network, &ledger.GetSnapshot().Header, func(hash protocol.Hash) ([]byte, error) { return objects[hash], nil }))
	durations["restore-ms"] = []time.Duration{time.Since(startTime)}
	for metric, values := range durations {
		values = values[max(0, len(values)-9):]
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2].Seconds()*1000, metric)
	}
}

// BenchmarkSampleOfAMillionUnits reports the time to build the two blocks of a round that concern the
// sample: one that reveals a seed, and the next opening. Daemons do the work between them in the background.
func BenchmarkSampleOfAMillionUnits(b *testing.B) {
	fixture := testchain.NewFixture(testchain.Options{UnitCount: 2, ExtraUnitCount: 999_998, Config: testchain.NewConfig(30_000)})
	ledger, _ := chain.New(fixture.Network)
	ledger.Commit(ledger.Build(nil, testchain.StartTime, 0, fixture.ValidatorKeys[0]))
	measureSampling(b, fixture, ledger)
}

// BenchmarkSixteenSamplesOfAMillionUnits is the same for 16 tasks, each of which samples 30,000 of all units.
func BenchmarkSixteenSamplesOfAMillionUnits(b *testing.B) {
	fixture := testchain.NewFixture(testchain.Options{UnitCount: 2, ExtraUnitCount: 999_998,
		Config: testchain.NewConfig(30_000)})
	ledger := testchain.NewLedger(fixture)
	for index := range protocol.MaxTaskCount - 1 {
		ledger.AppendNext(ledger.SignAddTask(protocol.TaskName(fmt.Sprint(index)), newAddTask(30_000, 0)))
	}
	ledger.AppendCutoff()
	measureSampling(b, fixture, ledger.Chain)
}

func measureSampling(b *testing.B, fixture *testchain.Fixture, ledger *chain.Chain) {
	durations := map[string]time.Duration{}
	measureBlock := func(metric string, blockTime protocol.Timestamp) *chain.Result {
		startTime := time.Now()
		result := ledger.Build(nil, blockTime, 0, fixture.ValidatorKeys[0])
		ledger.Commit(result)
		durations[metric] += time.Since(startTime)
		return result
	}
	for b.Loop() {
		round := ledger.GetSnapshot().State.Round
		reveal := measureBlock("reveal-ms", round.OpenTime)
		startTime := time.Now()
		reveal.PrepareSample()
		durations["background-ms"] += time.Since(startTime)
		opening := measureBlock("open-ms", round.Deadline)
		if len(reveal.Block.Header.SeedProof) == 0 || !opening.HasOpenedRound {
			b.Fatal("the blocks did not reveal a seed and open a round")
		}
	}
	for metric, duration := range durations {
		b.ReportMetric(duration.Seconds()*1000/float64(b.N), metric)
	}
	b.ReportMetric((durations["reveal-ms"]+durations["open-ms"]).Seconds()*1000/float64(b.N), "blocks-ms")
}
