package notice_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// blocksPerRound is that of a round of 300 s: the uploads, and then a block every five seconds.
const blocksPerRound = 90

// appendRounds returns the size of the ledger in the middle of the last of count further rounds.
func appendRounds(ledger *testchain.Ledger, count int) uint64 {
	for range count {
		ledger.AppendRound(3)
		for range blocksPerRound {
			ledger.AppendNext()
		}
	}
	return uint64(len(ledger.Blocks)) - blocksPerRound/3
}

func buildNotice(ledger *testchain.Ledger, baseSize, headSize uint64) (*notice.Notice, notice.Dictionary) {
	built := &notice.Notice{Head: *ledger.GetHead(headSize)}
	built.Prefixes = testutil.RequireValue(notice.ProvePrefixes([]uint64{baseSize}, headSize, &ledger.Log))
	for _, result := range ledger.Results[:headSize] {
		if count := len(result.Summaries); count > 0 {
			built.Summaries = result.Summaries[count-1:]
		}
	}
	return built, notice.NewDictionary(ledger.GetHeaderProof(baseSize-1, baseSize))
}

func newLedger(version uint64) *testchain.Ledger {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Version: version}))
	ledger.AppendNext()
	return ledger
}

func TestNoticeOfTheNextRoundFitsOneDatagram(t *testing.T) {
	for version := uint64(protocol.Version1); version <= protocol.LatestVersion; version++ {
		ledger, largestSize := newLedger(version), 0
		for baseSize := appendRounds(ledger, 1); baseSize < 20*blocksPerRound; {
			headSize := appendRounds(ledger, 1)
			built, dictionary := buildNotice(ledger, baseSize, headSize)
			compressed := built.Compress(dictionary)
			part := testutil.RequireValue(protocol.Decode[notice.Part](
				notice.FormatPart(notice.Nonce{}, headSize, compressed, 0, notice.MaxDatagramSize)))
			restored := testutil.RequireValue(notice.Decompress(part.Data, dictionary))
			testutil.RequireEqual(t, "notice", protocol.Encode(restored), protocol.Encode(built))
			baseSize, largestSize = headSize, max(largestSize, len(compressed))
		}
		t.Logf("version %d: at most %d bytes", version, largestSize)
	}
}

func TestNoticeWithoutADictionaryDecompressesWithAny(t *testing.T) {
	ledger := newLedger(protocol.LatestVersion)
	built, dictionary := buildNotice(ledger, appendRounds(ledger, 1), appendRounds(ledger, 1))
	restored := testutil.RequireValue(notice.Decompress(built.Compress(nil), dictionary))
	testutil.RequireEqual(t, "notice", protocol.Encode(restored), protocol.Encode(built))
}

func TestLargestMessagesFitTheirRequests(t *testing.T) {
	request := notice.Request{Kind: notice.KindNotice, HeadSize: math.MaxUint64, Offset: math.MaxUint16, Query: notice.Query{
		BaseSize: math.MaxUint64, KnownSizes: slices.Repeat([]uint64{math.MaxUint64}, notice.MaxKnownSizes),
	}}
	testutil.RequireEqual(t, "request", testutil.RequireValue(notice.ParseDatagram(request.FormatDatagram())), &request)
	part := notice.FormatPart(notice.Nonce{}, math.MaxUint64, make([]byte, notice.MaxNoticeSize), 5000, notice.MaxDatagramSize)
	testutil.RequireEqual(t, "size of a part", len(part), notice.MaxDatagramSize)
	log, nonces := protocol.Checkpoint{Size: protocol.MaxLogSize}, make([]notice.Nonce, notice.MaxBatchSize)
	for _, attestation := range notice.SignAttestations(protocol.Hash{}, testchain.DeriveKey("store", 0), log, nonces) {
		encoded := protocol.Encode(&attestation)
		if len(encoded) > notice.AttestationDatagramSize {
			t.Errorf("attestation has %d bytes, limit is %d", len(encoded), notice.AttestationDatagramSize)
		}
		for _, response := range [][]byte{part, encoded} {
			if _, err := notice.ParseDatagram(slices.Concat(response, make([]byte, notice.MaxDatagramSize))); err == nil {
				t.Errorf("response %x parses as a request", response)
			}
		}
	}
}

func TestAttestationCoversNonceKeyAndNetwork(t *testing.T) {
	key, networkID, log := testchain.DeriveKey("store", 0), protocol.Hash{1}, protocol.Checkpoint{Size: 5, Root: protocol.Hash{2}}
	nonces := []notice.Nonce{{1}, {2}, {3}, {4}, {5}}
	for index, attestation := range notice.SignAttestations(networkID, key, log, nonces) {
		encoded, nonce, storeKey := protocol.Encode(&attestation), nonces[index], key.GetPublicKey()
		testutil.RequireEqual(t, "log", testutil.RequireValue(notice.VerifyAttestation(networkID, storeKey, nonce, encoded)), log)
		requireRefusal := func(name string, networkID protocol.Hash, storeKey protocol.PublicKey, nonce notice.Nonce, encoded []byte) {
			if _, err := notice.VerifyAttestation(networkID, storeKey, nonce, encoded); err == nil && notice.IsResponseTo(encoded, nonce) {
				t.Errorf("attestation %d with %s is accepted", index, name)
			}
		}
		requireRefusal("another network", protocol.Hash{}, storeKey, nonce, encoded)
		requireRefusal("another key", networkID, testchain.DeriveKey("store", 1).GetPublicKey(), nonce, encoded)
		attestation.Nonce = nonces[(index+1)%len(nonces)]
		requireRefusal("another nonce", networkID, storeKey, attestation.Nonce, protocol.Encode(&attestation))
		for offset := range encoded {
			changed := slices.Clone(encoded)
			changed[offset] ^= 1
			requireRefusal("a flipped bit", networkID, storeKey, nonce, changed)
			requireRefusal("a missing end", networkID, storeKey, nonce, encoded[:offset])
		}
	}
}

func FuzzParseDatagram(f *testing.F) {
	f.Add((&notice.Request{Kind: notice.KindAttestation}).FormatDatagram())
	f.Add((&notice.Request{Kind: notice.KindEarlyInvitation}).FormatDatagram())
	f.Add((&notice.Request{Kind: notice.KindNotice, Query: notice.Query{KnownSizes: []uint64{3}}}).FormatDatagram())
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if request, err := notice.ParseDatagram(datagram); err == nil && len(request.FormatDatagram()) > len(datagram) {
			t.Fatalf("request %+v has only %d bytes", request, len(datagram))
		}
	})
}

func FuzzVerifyAttestation(f *testing.F) {
	key, log, nonces := testchain.DeriveKey("store", 0), protocol.Checkpoint{Size: 5}, []notice.Nonce{{1}, {2}, {3}}
	f.Add(protocol.Encode(&notice.SignAttestations(protocol.Hash{}, key, log, nonces)[0]))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if attested, err := notice.VerifyAttestation(protocol.Hash{}, key.GetPublicKey(), nonces[0], encoded); err == nil && attested != log {
			t.Fatalf("accepted the log %+v, which the key has not signed", attested)
		}
	})
}

func FuzzDecompress(f *testing.F) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Config: testchain.NewConfig(3)}))
	ledger.AppendNext(ledger.SignAddTask("second", protocol.AddTask{Config: *testchain.NewConfig(3)}))
	built, dictionary := buildNotice(ledger, appendRounds(ledger, 1), appendRounds(ledger, 1))
	f.Add(built.Compress(dictionary))
	f.Add(built.Compress(nil))
	history := checkpoint.NewValidatorHistory(ledger.Network)
	f.Fuzz(func(t *testing.T, compressed []byte) {
		restored, err := notice.Decompress(compressed, dictionary)
		if err == nil && history.VerifyHead(ledger.Network.ID, &restored.Head) == nil &&
			!bytes.Equal(protocol.Encode(&restored.Head.Last), protocol.Encode(&built.Head.Last)) {
			t.Fatalf("accepted the head %+v, which no validator has signed", restored.Head)
		}
	})
}

func BenchmarkCompress(b *testing.B) {
	ledger := newLedger(protocol.LatestVersion)
	built, dictionary := buildNotice(ledger, appendRounds(ledger, 5), appendRounds(ledger, 1))
	var compressed []byte
	for b.Loop() {
		compressed = built.Compress(dictionary)
	}
	b.ReportMetric(float64(len(compressed)), "bytes")
}

func TestTokensAreSharedOnlyByOneUnitAndOneDepotForOneSample(t *testing.T) {
	unit, store, other := testchain.DeriveKey("unit", 0), testchain.DeriveKey("store", 0), testchain.DeriveKey("store", 1)
	networkID, seed := protocol.Hash{1}, protocol.Hash{2}
	tokens := notice.ComputeSecret(unit, store.GetPublicKey()).DeriveTokens(networkID, seed)
	storeTokens := notice.ComputeSecret(store, unit.GetPublicKey()).DeriveTokens(networkID, seed)
	testutil.RequireEqual(t, "tokens of the store", storeTokens, tokens)
	distinct := map[notice.Nonce]bool{}
	for _, computed := range []*notice.Tokens{
		tokens, notice.ComputeSecret(unit, other.GetPublicKey()).DeriveTokens(networkID, seed),
		notice.ComputeSecret(other, store.GetPublicKey()).DeriveTokens(networkID, seed),
		notice.ComputeSecret(unit, store.GetPublicKey()).DeriveTokens(seed, seed),
		notice.ComputeSecret(unit, store.GetPublicKey()).DeriveTokens(networkID, networkID),
	} {
		for _, token := range append(computed.Handshakes[:], computed.Invitation) {
			distinct[token] = true
		}
	}
	testutil.RequireEqual(t, "distinct tokens", len(distinct), 5*(1+notice.MaxHandshakeTokens))
	// The first has a small order, so anyone would know its secret. The second is no point.
	for _, key := range []protocol.PublicKey{{1}, {2}} {
		testutil.RequireEqual(t, "tokens of an invalid key", notice.ComputeSecret(store, key).DeriveTokens(networkID, seed), nil)
	}
}

func FuzzDecodeInvitation(f *testing.F) {
	f.Add(protocol.Encode(&notice.Invitation{Nonce: notice.Nonce{1}, Status: 255, Sequence: 65535, Delay: 65535}))
	requestSize := len((&notice.Request{Kind: notice.KindInvitation}).FormatDatagram())
	f.Fuzz(func(t *testing.T, datagram []byte) {
		invitation, err := protocol.Decode[notice.Invitation](datagram)
		if err != nil {
			return
		}
		const headerSize = 48 // IPv6 and UDP.
		if _, err := notice.ParseDatagram(datagram); err == nil || !notice.IsResponseTo(datagram, invitation.Nonce) ||
			2*len(datagram)+headerSize > requestSize {
			t.Fatalf("invitation %x is a request, lacks its nonce, or could amplify a request", datagram)
		}
	})
}

func BenchmarkComputeTokens(b *testing.B) {
	unit, store := testchain.DeriveKey("unit", 0).GetPublicKey(), testchain.DeriveKey("store", 0)
	for b.Loop() {
		notice.ComputeSecret(store, unit).DeriveTokens(protocol.Hash{}, protocol.Hash{})
	}
}

// appendDitheredRound is appendRounds for one round whose models have dithered copies, which add 64 bytes.
func appendDitheredRound(ledger *testchain.Ledger) uint64 {
	var updates, models []protocol.Entry
	tasks := ledger.ListTasks(protocol.PhaseOpen)
	for _, task := range tasks {
		updates = append(updates, task.CertifyUpdates(3)...)
	}
	if count := len(ledger.GetView().Config.Parameters.Metrics); count > 0 {
		random := rand.New(rand.NewPCG(uint64(len(ledger.Blocks)), 0))
		updates[0] = ledger.AddMetrics(updates[0], testchain.DrawMetricValues(random, count))
	}
	round := ledger.AppendNext(updates...).Snapshot.State.Round.Number
	ledger.AppendCutoff()
	for _, task := range tasks {
		model := testchain.DeriveTaskModel(task.Task, round)
		model.Dithered[0], model.Dithered[1] = protocol.HashValue(model.Model), protocol.HashValue(model.Optimizer)
		models = append(models, task.CertifyModel(model))
	}
	ledger.AppendNext(models...)
	for range blocksPerRound {
		ledger.AppendNext()
	}
	return uint64(len(ledger.Blocks)) - blocksPerRound/3
}

func TestNoticeOfSixteenTasksFitsOneDatagram(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 200,
		Config: testchain.NewConfig(3)}))
	for index := range protocol.MaxTaskCount - 1 {
		action := protocol.AddTask{Config: *testchain.NewConfig(3), Model: testchain.DeriveModel(0)}
		action.Config.Parameters.ReleaseInterval = 72
		ledger.AppendNext(ledger.SignAddTask(protocol.TaskName(fmt.Sprint("task-", index)), action))
	}
	var sizes []int
	appendDitheredRound(ledger)
	for baseSize := appendDitheredRound(ledger); len(sizes) < 200; {
		headSize := appendDitheredRound(ledger)
		built, dictionary := buildNotice(ledger, baseSize, headSize)
		compressed := built.Compress(dictionary)
		part := testutil.RequireValue(protocol.Decode[notice.Part](
			notice.FormatPart(notice.Nonce{}, headSize, compressed, 0, notice.MaxDatagramSize)))
		if len(part.Data) < len(compressed) {
			t.Errorf("notice has %d bytes, of which %d fit the datagram", len(compressed), len(part.Data))
		}
		restored := testutil.RequireValue(notice.Decompress(compressed, dictionary))
		testutil.RequireEqual(t, "notice", protocol.Encode(restored), protocol.Encode(built))
		baseSize, sizes = headSize, append(sizes, len(compressed))
	}
	slices.Sort(sizes)
	t.Logf("median %d bytes, at most %d", sizes[len(sizes)/2], sizes[len(sizes)-1])
}

// With 16 tasks and metrics, the rounds with the longest proofs need a second datagram.
func TestNoticeWithMetricsFitsOneDatagram(t *testing.T) {
	t.Parallel()
	for taskCount, maxOverflowCount := range map[int]int{1: 0, protocol.MaxTaskCount: 4} {
		config := testchain.NewConfig(3)
		config.Parameters.Metrics = testchain.NewMetricSpecs(protocol.MaxMetricCount)
		ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 200, Config: config}))
		ledger.AppendNext()
		for index := range taskCount - 1 {
			action := protocol.AddTask{Config: *config, Model: testchain.DeriveModel(0)}
			ledger.AppendNext(ledger.SignAddTask(protocol.TaskName(fmt.Sprint("task-", index)), action))
		}
		appendDitheredRound(ledger)
		var sizes []int
		var overflowCount int
		for baseSize := appendDitheredRound(ledger); len(sizes) < 200; {
			headSize := appendDitheredRound(ledger)
			built, dictionary := buildNotice(ledger, baseSize, headSize)
			compressed := built.Compress(dictionary)
			datagram := notice.FormatPart(notice.Nonce{}, headSize, compressed, 0, notice.MaxDatagramSize)
			if len(testutil.RequireValue(protocol.Decode[notice.Part](datagram)).Data) < len(compressed) {
				overflowCount++
			}
			restored := testutil.RequireValue(notice.Decompress(compressed, dictionary))
			testutil.RequireEqual(t, "notice", protocol.Encode(restored), protocol.Encode(built))
			baseSize, sizes = headSize, append(sizes, len(compressed))
		}
		slices.Sort(sizes)
		t.Logf("%d tasks: median %d bytes, at most %d, %d too large", taskCount, sizes[100], sizes[199], overflowCount)
		testutil.RequireEqual(t, "too many notices overflow", overflowCount > maxOverflowCount, false)
	}
}

func TestMarkersRestoreBothProofsForAllSizes(t *testing.T) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{Config: testchain.NewConfig(3)}))
	ledger.AppendNext(ledger.SignAddTask("second", protocol.AddTask{Config: *testchain.NewConfig(3)}))
	for range 40 {
		headSize := ledger.AppendNext().Block.Header.Height + 1
		for baseSize := uint64(1); baseSize <= headSize; baseSize++ {
			built, dictionary := buildNotice(ledger, baseSize, headSize)
			restored := testutil.RequireValue(notice.Decompress(built.Compress(dictionary), dictionary))
			testutil.RequireEqual(t, "notice", protocol.Encode(restored), protocol.Encode(built))
		}
	}
}

// The 11 signatures of 16 depots take 384 bytes more than those of seven, and do not compress.
func TestNoticeOfSixteenDepotsNeedsAtMostTwoDatagrams(t *testing.T) {
	for _, test := range []struct{ depotCount, taskCount, maxPartCount int }{{16, 1, 2}, {16, 16, 2}} {
		options := testchain.Options{DepotCount: test.depotCount, UnitCount: 200, Config: testchain.NewConfig(3)}
		ledger := testchain.NewLedger(testchain.NewFixture(options))
		ledger.AppendNext()
		for index := range test.taskCount - 1 {
			action := protocol.AddTask{Config: ledger.Network.Genesis.Config, Model: testchain.DeriveModel(0)}
			ledger.AppendNext(ledger.SignAddTask(protocol.TaskName(fmt.Sprint("task-", index)), action))
		}
		appendDitheredRound(ledger)
		var sizes []int
		for baseSize := appendDitheredRound(ledger); len(sizes) < 12; {
			headSize := appendDitheredRound(ledger)
			built, dictionary := buildNotice(ledger, baseSize, headSize)
			compressed, received := built.Compress(dictionary), []byte{}
			for range test.maxPartCount {
				if len(received) < len(compressed) {
					datagram := notice.FormatPart(notice.Nonce{}, headSize, compressed, uint16(len(received)), notice.MaxDatagramSize)
					received = append(received, testutil.RequireValue(protocol.Decode[notice.Part](datagram)).Data...)
				}
			}
			restored := testutil.RequireValue(notice.Decompress(received, dictionary))
			testutil.RequireEqual(t, "notice", protocol.Encode(restored), protocol.Encode(built))
			baseSize, sizes = headSize, append(sizes, len(compressed))
		}
		t.Logf("%+v: %d to %d bytes", test, slices.Min(sizes), slices.Max(sizes))
	}
}

func TestNoticeWithATenureFitsOneDatagram(t *testing.T) {
	t.Parallel()
	config := testchain.NewConfig(3)
	config.Parameters.Tenure = protocol.MaxTenure
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{UnitCount: 200, Config: config}))
	ledger.AppendNext()
	var sizes []int
	var overflowCount int
	for baseSize := appendDitheredRound(ledger); len(sizes) < 200; {
		headSize := appendDitheredRound(ledger)
		built, dictionary := buildNotice(ledger, baseSize, headSize)
		compressed := built.Compress(dictionary)
		datagram := notice.FormatPart(notice.Nonce{}, headSize, compressed, 0, notice.MaxDatagramSize)
		if len(testutil.RequireValue(protocol.Decode[notice.Part](datagram)).Data) < len(compressed) {
			overflowCount++
		}
		baseSize, sizes = headSize, append(sizes, len(compressed))
	}
	slices.Sort(sizes)
	t.Logf("median %d bytes, at most %d", sizes[100], sizes[199])
	testutil.RequireEqual(t, "notices that need a second datagram", overflowCount, 0)
}
