package chain_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// openLedger returns a ledger in which round 1 is open.
func openLedger(unitCount int, modify func(*protocol.Parameters)) *testchain.Ledger {
	config := testchain.NewConfig(unitCount)
	if modify != nil {
		modify(&config.Parameters)
	}
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: unitCount, Config: config}))
	ledger.AppendNext()
	return ledger
}

func requireEntryCode(t *testing.T, ledger *testchain.Ledger, entry protocol.Entry, expected protocol.ErrorCode) {
	t.Helper()
	testchain.RequireCode(t, ledger.Chain.CheckEntry(&entry, ledger.Chain.GetSnapshot().Header.Time+1), expected)
}

func getRound(ledger *testchain.Ledger) protocol.Round { return ledger.Chain.GetSnapshot().State.Round }

func TestMinUpdatesSeparatesVoidFromAggregated(t *testing.T) {
	ledger := openLedger(600, func(p *protocol.Parameters) { p.SampleSize, p.MinUpdates = 550, 500 })
	testutil.RequireEqual(t, "sample size", len(ledger.ListSampledKeys()), 550)
	ledger.AppendNext(ledger.CertifyUpdates(499)...)
	void := ledger.AppendCutoff().Summaries[0]
	testutil.RequireEqual(t, "void summary", []any{void.Outcome, void.Reason, void.CommittedCount}, []any{protocol.OutcomeVoid, protocol.ReasonTooFewUpdates, uint32(499)})

	ledger.AppendNext(ledger.CertifyUpdates(500)...)
	testutil.RequireEqual(t, "summaries at cutoff", len(ledger.AppendCutoff().Summaries), 0)
	model := protocol.ModelHashes{Model: protocol.Hash{1}}
	aggregated := ledger.AppendNext(ledger.CertifyModel(model)).Summaries[0]
	testutil.RequireEqual(t, "summary", []any{aggregated.Round, aggregated.Outcome, aggregated.IncludedCount, aggregated.Previous},
		[]any{uint64(2), protocol.OutcomeAggregated, uint32(500), protocol.HashValue(&void)})
	testutil.RequireEqual(t, "base model", getRound(ledger).BaseModel, model)
}

func TestCutoffBlockHoldsNoUpdate(t *testing.T) {
	ledger := openLedger(8, nil)
	entries, deadline := ledger.CertifyUpdates(1), getRound(ledger).Deadline
	testutil.RequireNoError(t, ledger.Chain.CheckEntry(&entries[0], deadline-1))
	testchain.RequireCode(t, ledger.Chain.CheckEntry(&entries[0], deadline), protocol.CodeRoundClosed)
	testutil.RequireEqual(t, "entry count", len(ledger.Chain.Build(entries, deadline, 2, ledger.ValidatorKeys[2]).Block.Entries), 0)
}

func TestLateOpeningRecordsSkippedRange(t *testing.T) {
	for delay, expectedRound := range map[protocol.Timestamp]uint64{2000: 2, 2001: 3, 32000: 5, 32001: 6} {
		ledger := openLedger(8, nil)
		summaries := ledger.Append(getRound(ledger).Deadline + delay).Summaries
		testutil.RequireEqual(t, "round", getRound(ledger).Number, expectedRound)
		testutil.RequireEqual(t, "deadline", getRound(ledger).Deadline, testchain.StartTime+protocol.Timestamp(expectedRound)*10000)
		if last := summaries[len(summaries)-1]; expectedRound > 2 {
			testutil.RequireEqual(t, "skipped range", []any{last.FirstRound, last.Round, last.Reason}, []any{uint64(2), expectedRound - 1, protocol.ReasonSkipped})
		}
	}
}

func TestInvalidUpdatesGetTypedErrors(t *testing.T) {
	ledger := openLedger(8, func(p *protocol.Parameters) { p.SampleSize = 4 })
	ledger.AppendCutoff()
	ledger.AppendNext(ledger.CertifyUpdates(1)...)
	sampled, current := ledger.ListSampledKeys(), getRound(ledger)
	var unsampled *protocol.PrivateKey
	for _, key := range ledger.UnitKeys {
		if !current.IsSampled(key.GetPublicKey()) {
			unsampled = key
		}
	}
	for expected, modify := range map[protocol.ErrorCode]func(*protocol.Envelope){
		"":                            func(*protocol.Envelope) {},
		protocol.CodeRoundClosed:      func(e *protocol.Envelope) { e.Round-- },
		protocol.CodeRoundNotOpen:     func(e *protocol.Envelope) { e.Round++ },
		protocol.CodeUnknownUnit:      func(e *protocol.Envelope) { e.Unit = protocol.PublicKey{1} },
		protocol.CodeNotSampled:       func(e *protocol.Envelope) { e.Unit = unsampled.GetPublicKey() },
		protocol.CodeDuplicateUpdate:  func(e *protocol.Envelope) { e.Unit = sampled[0].GetPublicKey() },
		protocol.CodeUnknownBaseModel: func(e *protocol.Envelope) { e.BaseModel[0]++ },
		protocol.CodeInvalidValue:     func(e *protocol.Envelope) { e.Loss = 0x7f800000 },
	} {
		envelope := protocol.Envelope{Round: current.Number, Unit: sampled[1].GetPublicKey()}
		modify(&envelope)
		requireEntryCode(t, ledger, ledger.CertifyEnvelope(protocol.SignedEnvelope{Envelope: envelope}, []uint64{1}, testchain.FirstQuorum), expected)
	}
	requireEntryCode(t, ledger, ledger.CertifyUpdate(sampled[1], protocol.Hash{}, []uint64{1}, 0b1111), protocol.CodeNoQuorum)
	requireEntryCode(t, ledger, ledger.CertifyUpdate(sampled[1], protocol.Hash{}, nil, testchain.FirstQuorum), protocol.CodeInvalidValue)
	requireEntryCode(t, ledger, protocol.Entry{}, protocol.CodeMalformed)
}

func TestBoundRulesNameRuleAndValue(t *testing.T) {
	ledger := openLedger(8, func(p *protocol.Parameters) { p.ReplayWindow, p.MinUpdates = 1, 8 })
	keys := ledger.UnitKeys
	certify := func(unitIndex int, blob byte, squaredNorm uint64) protocol.Entry {
		return ledger.CertifyUpdate(keys[unitIndex], protocol.Hash{blob}, []uint64{squaredNorm}, testchain.FirstQuorum)
	}
	ledger.AppendNext(certify(0, 1, protocol.MaxSquaredNorm), certify(1, 2, protocol.MaxSquaredNorm+1), certify(2, 1, 5))
	testutil.RequireEqual(t, "exclusions of round 1", ledger.AppendCutoff().Manifest.Exclusions,
		[]protocol.Exclusion{{Unit: keys[1].GetPublicKey(), Rule: protocol.RuleL2Bound, Value: protocol.MaxSquaredNorm + 1}})
	ledger.AppendNext(certify(3, 1, 5))
	testutil.RequireEqual(t, "exclusions of round 2", ledger.AppendCutoff().Manifest.Exclusions,
		[]protocol.Exclusion{{Unit: keys[3].GetPublicKey(), Rule: protocol.RuleReplayedContent, Value: 1}})
	ledger.AppendNext(certify(3, 2, 5))
	testutil.RequireEqual(t, "exclusions outside the window", len(ledger.AppendCutoff().Manifest.Exclusions), 0)
}

// newRandomLedger returns a history with replays, stalls, abandonment and governance.
func newRandomLedger(seed uint64) *testchain.Ledger {
	random := rand.New(rand.NewPCG(seed, 0))
	ledger := openLedger(8, func(p *protocol.Parameters) { p.SampleSize, p.ReplayWindow = 5, 2 })
	for roundIndex := range 8 {
		var entries []protocol.Entry
		for _, key := range ledger.ListSampledKeys()[:random.IntN(5)] {
			entries = append(entries, ledger.CertifyUpdate(key, protocol.Hash{byte(random.IntN(8))}, []uint64{random.Uint64N(1 << 33)}, testchain.FirstQuorum))
		}
		parameters := ledger.Chain.GetSnapshot().Config.Parameters
		parameters.ReplayWindow = random.Uint32N(6)
		ledger.AppendNext(append(entries, ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))...)
		if random.IntN(4) == 0 {
			ledger.AppendNext(ledger.SignDepotReplacement(random.IntN(7), "replacement-"+string(rune('a'+roundIndex))))
		}
		if random.IntN(4) == 0 {
			ledger.AppendNext(ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: getRound(ledger).Number}}))
		} else if ledger.Append(getRound(ledger).Deadline+protocol.Timestamp(random.IntN(4000))).Snapshot.Manifest != nil {
			ledger.AppendNext(ledger.CertifyModel(protocol.ModelHashes{Model: protocol.HashValue(roundIndex)}))
		}
	}
	return ledger
}

func TestRestoredChainVerifiesAllLaterBlocks(t *testing.T) {
	for seed := range uint64(10) {
		ledger, nextRound := newRandomLedger(seed), uint64(1)
		for height, result := range ledger.Results {
			for _, summary := range result.Summaries {
				testutil.RequireEqual(t, "first round of summary", summary.FirstRound, nextRound)
				nextRound = summary.Round + 1
			}
			restored, err := chain.Restore(ledger.Network, &result.Block.Header, ledger.GetObject)
			if height > 0 && !result.HasOpenedRound {
				testchain.RequireCode(t, err, protocol.CodeInvalidBlock)
				continue
			}
			testutil.RequireNoError(t, err)
			for _, block := range ledger.Blocks[height+1:] {
				verified, err := restored.VerifyCommitted(block, chain.VerifyEntrySignatures)
				if err != nil {
					t.Fatalf("seed %d, restored at height %d: %v", seed, height, err)
				}
				restored.Commit(verified)
			}
		}
	}
}

func TestRestoreRefusesForgedSampledCount(t *testing.T) {
	ledger := openLedger(8, nil)
	for _, sampledCount := range []uint32{math.MaxUint32, 7, 9} {
		header, state := ledger.Results[1].Snapshot.Header, ledger.Results[1].Snapshot.State
		state.Round.SampledCount = sampledCount
		header.State = protocol.HashValue(&state)
		_, err := chain.Restore(ledger.Network, &header, func(hash protocol.Hash) ([]byte, error) {
			if hash == header.State {
				return protocol.Encode(&state), nil
			}
			return ledger.GetObject(hash)
		})
		testchain.RequireCode(t, err, protocol.CodeInvalidBlock)
	}
}

func TestEveryByteOfBlockIsVerified(t *testing.T) {
	ledger := openLedger(8, nil)
	ledger.AppendNext(ledger.CertifyUpdates(2)...)
	ledger.AppendCutoff()
	ledger.AppendNext(ledger.CertifyModel(protocol.ModelHashes{}))
	verifier, _ := chain.New(ledger.Network)
	for height, block := range ledger.Blocks[1:] {
		encoded := protocol.Encode(block)
		for offset := range encoded {
			changed := bytes.Clone(encoded)
			changed[offset] ^= 1
			if decoded, err := protocol.Decode[protocol.CommittedBlock](changed); err == nil {
				if _, err := verifier.VerifyCommitted(decoded, chain.TrustEntrySignatures); err == nil {
					t.Errorf("height %d: block with a changed byte at offset %d is accepted", height+1, offset)
				}
			}
		}
		verifier.Commit(ledger.Results[height+1])
	}
}

func TestProposerCannotForgeSignaturesOrSeed(t *testing.T) {
	ledger := openLedger(8, nil)
	entries := ledger.CertifyUpdates(1)
	entries[0].Update.SquaredNorms[0]++
	forgedNorm := ledger.Chain.Build(entries, 0, 2, ledger.ValidatorKeys[2])
	_, err := ledger.Chain.Verify(forgedNorm.Block, chain.VerifyEntrySignatures)
	testchain.RequireCode(t, err, protocol.CodeInvalidSignature)
	foreignSeed := ledger.Chain.Build(nil, getRound(ledger).Deadline, 2, ledger.ValidatorKeys[3])
	_, err = ledger.Chain.Verify(foreignSeed.Block, chain.VerifyEntrySignatures)
	testchain.RequireCode(t, err, protocol.CodeInvalidSignature)
}

// FuzzVerifyBlock checks that no block panics the chain, and that only the recorded state
// follows from the entries of an accepted block.
func FuzzVerifyBlock(f *testing.F) { fuzzBlocks(f, newRandomLedger(1)) }

func fuzzBlocks(f *testing.F, ledger *testchain.Ledger) {
	for _, block := range ledger.Blocks {
		f.Add(protocol.Encode(&block.Block))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		block, err := protocol.Decode[protocol.Block](data)
		if err != nil {
			return
		}
		verifier, _ := chain.New(ledger.Network)
		for _, result := range ledger.Results[1:min(max(block.Header.Height, 1), uint64(len(ledger.Results)))] {
			verifier.Commit(result)
		}
		if result, err := verifier.Verify(block, chain.TrustEntrySignatures); err == nil && !bytes.Equal(protocol.Encode(result.Block), data) {
			t.Fatal("accepted block differs from its execution")
		}
	})
}
