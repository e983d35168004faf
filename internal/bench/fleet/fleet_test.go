package fleet

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress"
	"go.uber.org/goleak"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const testSeed = 7

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// runFleet runs roundCount rounds, ends each after eventsPerRound events, and returns the events
// and a client that has seen the last round end.
func runFleet(t *testing.T, network *mockstore.Network, config Config, roundCount, eventsPerRound int) ([]Event, *client.Client) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	received := make(chan Event, config.UnitCount*roundCount)
	config.Network, config.Seed, config.LastRound, config.OnEvent = network.Network, testSeed, uint64(roundCount), func(event Event) { received <- event }
	config.DialContext = network.DialContext
	result := make(chan error, 1)
	go func() { result <- Run(ctx, config) }()
	var events []Event
	for len(events) < roundCount*eventsPerRound {
		select {
		case event := <-received:
			events = append(events, event)
		case <-ctx.Done():
			t.Fatalf("received %d events, expected %d", len(events), roundCount*eventsPerRound)
		}
		if len(events)%eventsPerRound == 0 {
			network.FinishRounds(1)
		}
	}
	if err := cmp.Or(<-result, ctx.Err()); err != nil || len(received) > 0 {
		t.Fatalf("Run returned %v with %d surplus events", err, len(received))
	}
	reader, err := client.Open(network.Network, client.Options{DialContext: network.DialContext})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reader.CloseIdleConnections)
	return events, reader
}

// Each initial model gives another genesis, and so other rounding seeds.
func TestTrainingLowersTheLossAndOnlyOutOfBoundUnitsAreExcluded(t *testing.T) {
	for modelSeed := range uint64(5) {
		checkTraining(t, modelSeed)
	}
}

func checkTraining(t *testing.T, modelSeed uint64) {
	const unitCount, roundCount = 24, 4
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: crowding.NewInitialModel(modelSeed), Units: devnet.ListUnits(testSeed, unitCount)}, func(t *testing.T, network *mockstore.Network) {
		events, reader := runFleet(t, network, Config{
			UnitCount: unitCount, OutOfBoundCount: 3, CheckInFraction: 1,
		}, roundCount, unitCount)
		for _, event := range events {
			explanation, err := reader.ExplainUpdate(t.Context(), event.Round, event.Unit)
			if err != nil || event.Outcome != OutcomeSaved || (explanation.Status == client.StatusCounted) != (event.UnitIndex >= 3) {
				t.Fatalf("event %+v has explanation %+v and error %v", event, explanation, err)
			}
		}
		first, err := reader.GetSummary(t.Context(), 1)
		if last := reader.GetView().LastSummary; err != nil || last.MedianLoss.ToFloat() >= first.MedianLoss.ToFloat() {
			t.Fatalf("summaries are %+v and %+v (error %v), expected a falling loss", first, last, err)
		}
	})
}

func TestOnlySampledUnitsConnectAndDropOutAtEachStage(t *testing.T) {
	const unitCount, sampleSize = 80, 40
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(100_000), Units: devnet.ListUnits(testSeed, unitCount), SampleSize: sampleSize}, func(t *testing.T, network *mockstore.Network) {
		for _, store := range network.Stores {
			// The delay lets a unit disconnect before its receipt.
			store.SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				time.Sleep(40 * disconnectDelay)
				honest.ServeHTTP(writer, request)
			}).RestrictTo("/v1/receipts/"))
		}
		events, reader := runFleet(t, network, Config{
			UnitCount: unitCount, Workload: WorkloadRandom, Dropout: Dropout{0.15, 0.15, 0.15, 0.15},
			DepotWeights: []float64{0, 0, 1, 0, 0, 0, 0},
		}, 2, sampleSize)
		countsByStage := map[string]int{}
		for _, event := range events {
			countsByStage[event.DropStage]++
			explanation, err := reader.ExplainUpdate(t.Context(), event.Round, event.Unit)
			isSaved := event.Outcome == OutcomeSaved
			if err != nil || isSaved != (event.DropStage == "") || event.DropStage != StageBeforeReceipt && isSaved != (explanation.Status == client.StatusCounted) {
				t.Fatalf("event %+v has explanation %+v and error %v", event, explanation, err)
			}
			if isSaved && event.FailoverCount == 0 && event.DepotIndex != 2 {
				t.Fatalf("receipt came from depot %d, expected the preferred depot 2", event.DepotIndex)
			}
		}
		if len(countsByStage) != 5 {
			t.Fatalf("events by stage are %v, expected all four stages and no dropout", countsByStage)
		}
	})
}

func TestStormUnitsCatchUp(t *testing.T) {
	const unitCount = 10
	mockstore.RunInVirtualTime(t, mockstore.Options{Units: devnet.ListUnits(testSeed, unitCount)}, func(t *testing.T, network *mockstore.Network) {
		events := make(chan Event, unitCount)
		storm, err := PrepareStorm(t.Context(), Config{Network: network.Network, DialContext: network.DialContext, Seed: testSeed, UnitCount: unitCount, OnEvent: func(event Event) { events <- event }})
		if err != nil {
			t.Fatal(err)
		}
		network.FinishRounds(20)
		var headRequestCount atomic.Int32
		for _, store := range network.Stores {
			store.SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				headRequestCount.Add(1)
				honest.ServeHTTP(writer, request)
			}).RestrictTo("/v1/head"))
		}
		if err := storm.Run(t.Context(), true); err != nil || len(events) != unitCount {
			t.Fatalf("Run returned %v after %d events", err, len(events))
		}
		for range unitCount {
			if event := <-events; event.Outcome != OutcomeCaughtUp || event.Round != 21 || event.ModelTime.IsZero() || event.RequestCount <= testcommittee.WeakQuorum {
				t.Fatalf("event is %+v, expected the model of round 21", event)
			}
		}
		if actual := headRequestCount.Load(); actual < testcommittee.WeakQuorum*unitCount {
			t.Errorf("%d units requested %d heads, expected that each compares three depots", unitCount, actual)
		}
	})
}

func buildSchema(elementCount uint32) *protocol.Schema {
	return &protocol.Schema{
		Tensors: []protocol.TensorSpec{{Name: "weight", DataType: protocol.DataTypeF32, Shape: []uint32{elementCount}}},
		Groups:  []protocol.GroupSpec{{Name: "weights"}},
	}
}

// The round-time targets assume incompressible updates.
func TestRandomBlobsAreNearlyIncompressible(t *testing.T) {
	const expected = 0.91
	blob := newBlobPool(buildSchema(2_000_000), testSeed).drawBlob(newRandom("round", testSeed, 0, 1))
	if ratio := float64(compress.ShannonEntropyBits(blob.tail)) / float64(8*len(blob.tail)); math.Abs(ratio-expected) > 0.01 {
		t.Errorf("blob compresses to %.3f, expected %.2f", ratio, expected)
	}
}

func TestRandomBlobsAreDistinctAndInBound(t *testing.T) {
	for _, elementCount := range []uint32{1, 300, 270_000, 2_000_000} {
		schema := buildSchema(elementCount)
		pool, hashes := newBlobPool(schema, testSeed), map[protocol.Hash]bool{}
		for unitIndex := range 4 {
			blob := pool.drawBlob(newRandom("round", testSeed, unitIndex, 1))
			if unitIndex == 0 {
				blob.exceedBound()
			}
			data, _ := io.ReadAll(io.NewSectionReader(blob, 0, blob.getSize()))
			norms, err := update.ComputeSquaredNorms(schema, data)
			if err != nil || (norms[0] > protocol.MaxSquaredNorm) != (unitIndex == 0) || hashes[protocol.HashBytes(data)] {
				t.Fatalf("blob of unit %d with %d elements has squared norms %v and error %v", unitIndex, elementCount, norms, err)
			}
			hashes[protocol.HashBytes(data)] = true
		}
	}
}

func TestSlicedRandomBlobWithStatisticsIsInBound(t *testing.T) {
	schema := buildSchema(2_000_000)
	schema.Groups = append(schema.Groups, protocol.GroupSpec{Name: "statistics"})
	schema.Groups[0].Encoding = protocol.EncodingSliced8
	schema.Tensors = append(schema.Tensors, protocol.TensorSpec{Name: "z", DataType: protocol.DataTypeF32, Shape: []uint32{6000}, Group: 1})
	blob := newBlobPool(schema, testSeed).drawBlob(newRandom("round", testSeed, 0, 1))
	data, _ := io.ReadAll(io.NewSectionReader(blob, 0, blob.getSize()))
	if norms, err := update.ComputeSquaredNorms(schema, data); err != nil || min(norms[0], norms[1]) == 0 || max(norms[0], norms[1]) > protocol.MaxSquaredNorm {
		t.Errorf("blob has squared norms %v and error %v, expected 1 to 2^32", norms, err)
	}
}

func TestSplitBlobReadsAcrossItsParts(t *testing.T) {
	blob := &splitBlob{head: []byte("head"), tail: []byte("and tail"), suffix: []byte("!")}
	if err := iotest.TestReader(io.NewSectionReader(blob, 0, blob.getSize()), []byte("headand tail!")); err != nil {
		t.Fatal(err)
	}
}

func TestLinkLimitsTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		connection, _ := newUnitLink(&Config{DialContext: func(context.Context, string, string) (net.Conn, error) { return local, nil }}, 0, Link{UplinkRate: 1e6, DownlinkRate: 1e6}).openConnection(t.Context(), "", "")
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		startTime := time.Now()
		_, err := connection.Write(bytes.Repeat([]byte{1}, 2_000_000))
		if seconds := time.Since(startTime).Seconds(); cmp.Or(err, connection.Close()) != nil || math.Abs(seconds-2) > 0.02 {
			t.Fatalf("2 MB at 8 Mbit/s took %v s with error %v", seconds, err)
		}
	})
}

func TestUnitsConnectFromTheSourceAddressesInTurn(t *testing.T) {
	listener := testutil.RequireValue(transport.Stack{}.OpenListener(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	config := &Config{SourceAddresses: []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")}}
	for unitIndex, expected := range []string{"127.0.0.1", "127.0.0.2", "127.0.0.1"} {
		connection := testutil.RequireValue(newUnitLink(config, unitIndex, Link{}).openConnection(t.Context(), "tcp", listener.Addr().String()))
		defer connection.Close()
		testutil.RequireEqual(t, "source address", connection.LocalAddr().(*net.TCPAddr).IP.String(), expected)
	}
}

func TestDistributionMeans(t *testing.T) {
	const drawCount = 20_000
	for distribution, expected := range map[Distribution]float64{
		{}: 0, {Kind: "constant", Min: 3}: 3, {Kind: "uniform", Min: 1, Max: 5}: 3, {Kind: "exponential", Min: 1, Mean: 2}: 3,
		{Kind: "lognormal", Mean: 2, Sigma: 0.5}: 2 * math.Exp(0.125), {Kind: "exponential", Min: 1, Mean: 1e5, Max: 2}: 2,
	} {
		random, sum := newRandom("test", testSeed, 0, 0), 0.0
		for range drawCount {
			sum += distribution.drawValue(random)
		}
		if err := distribution.validate("test"); err != nil || math.Abs(sum/drawCount-expected) > 0.05 {
			t.Errorf("%+v has mean %v and error %v, expected mean %v", distribution, sum/drawCount, err, expected)
		}
	}
}

func TestInvalidConfigIsRefused(t *testing.T) {
	for name, config := range map[string]Config{
		"dropout above 1":  {Dropout: Dropout{BeforeDownload: 0.6, MidUpload: 0.6}},
		"NaN fraction":     {CheckInFraction: math.NaN()},
		"unknown kind":     {ArrivalSeconds: Distribution{Kind: "normal"}},
		"missing kind":     {LinkMbits: Distribution{Mean: 1}},
		"max below min":    {TrainingSeconds: Distribution{Kind: "uniform", Min: 2}},
		"six weights":      {DepotWeights: []float64{1, 1, 1, 1, 1, 1}, Network: testchain.NewFixture(testchain.Options{}).Network},
		"unknown workload": {Workload: "other"},
	} {
		if Run(t.Context(), config) == nil {
			t.Errorf("configuration with %s was accepted", name)
		}
	}
}

func TestMissedRoundCarriesTheConnectionAttempts(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Units: devnet.ListUnits(testSeed, 1)}, func(t *testing.T, network *mockstore.Network) {
		var events []Event
		s, err := startSimulator(t.Context(), Config{
			Network: network.Network, DialContext: network.DialContext, Seed: testSeed, UnitCount: 1,
			OnEvent: func(event Event) { events = append(events, event) },
		})
		testutil.RequireNoError(t, err)
		defer s.closeClients()
		s.rounds = []*client.View{s.watcher.GetView()}
		s.units[0].link.dialCount.Store(5)
		s.units[0].reportMissedRounds(0, 1)
		testutil.RequireEqual(t, "events of the open round", len(events), 0)
		s.units[0].reportMissedRounds(0, 2)
		if len(events) != 1 || events[0].Outcome != OutcomeSkipped || events[0].ConnectionCount != 5 {
			t.Errorf("events are %+v, expected one skipped round with 5 connections", events)
		}
	})
}
