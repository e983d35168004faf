package notices_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/internal/daemons/store/notices"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const address = "store.invalid:7701"

// fixture is a service with the notices.Ledger that it reads.
type fixture struct {
	*testchain.Ledger
	service  *notices.Service
	registry *prometheus.Registry
	head     atomic.Pointer[protocol.Head]
	// diskDelay slows each read of summaries.
	diskDelay atomic.Int64
	lifetime  context.Context
	memory    *memnet.Network
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{Ledger: testchain.NewLedger(testchain.NewFixture(testchain.Options{})), registry: prometheus.NewRegistry()}
	f.AppendNext()
	for range 40 {
		f.AppendRound(3)
	}
	f.lifetime = t.Context()
	f.head.Store(f.GetHead(uint64(len(f.Blocks))))
	f.service = notices.NewService(notices.Options{
		NetworkID: f.Network.ID, Key: f.StoreKeys[0], Ledger: f, GetHead: f.head.Load, Registerer: f.registry,
	})
	return f
}

func (f *fixture) ReadHashes(indexes []int64) ([]tlog.Hash, error) { return f.Log.ReadHashes(indexes) }

func (f *fixture) BuildHeaderProof(height, size uint64) (*protocol.HeaderProof, error) {
	return f.GetHeaderProof(height, size), nil
}

func (f *fixture) ListSummaries(start, end uint64) (summaries []protocol.Summary, _ error) {
	for _, result := range f.Results {
		summaries = append(summaries, result.Summaries...)
	}
	return summaries[start:end], notify.WaitForDuration(f.lifetime, time.Duration(f.diskDelay.Load()))
}

// connect starts the service in memory, and returns a client's socket.
func (f *fixture) connect(t *testing.T) net.Conn {
	if f.memory == nil { // A service has one socket, which all connections of a test reach.
		f.memory = new(memnet.Network)
		testutil.RunUntilCleanup(t, func(ctx context.Context) error {
			f.service.Run(ctx, transport.Stack{ListenPacket: f.memory.OpenPacketListener}, address)
			return nil
		})
		synctest.Wait()
	}
	return testutil.RequireValue(f.memory.OpenConnection(t.Context(), "udp", address))
}

// sumCounter returns the total of the counter with name, over all labels.
func (f *fixture) sumCounter(name string) (sum int) {
	for _, family := range testutil.RequireValue(f.registry.Gather()) {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name {
				sum += int(metric.GetCounter().GetValue())
			}
		}
	}
	return sum
}

// exchange sends datagrams, and returns the responses of the next second.
func exchange(socket net.Conn, datagrams ...[]byte) (responses [][]byte) {
	for _, datagram := range datagrams {
		testutil.RequireValue(socket.Write(datagram))
	}
	_ = socket.SetReadDeadline(time.Now().Add(time.Second))
	for buffer := make([]byte, memnet.MaxDatagramSize); ; {
		size, err := socket.Read(buffer)
		if err != nil {
			return responses
		}
		responses = append(responses, slices.Clone(buffer[:size]))
	}
}

func formatNoticeRequest(knownSizes ...uint64) []byte {
	return (&notice.Request{Kind: notice.KindNotice, Query: notice.Query{KnownSizes: knownSizes}}).FormatDatagram()
}

func TestTruncatedRequestsAndResponsesGetNoResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		socket, sentCount := f.connect(t), 0
		for _, request := range [][]byte{formatNoticeRequest(3), (&notice.Request{Kind: notice.KindAttestation}).FormatDatagram()} {
			responses := exchange(socket, request)
			testutil.RequireEqual(t, "responses to the whole request", len(responses), 1)
			for size := range request {
				responses = append(responses, request[:size])
			}
			testutil.RequireEqual(t, "responses", len(exchange(socket, responses...)), 0)
			sentCount += 1 + len(responses)
		}
		testutil.RequireEqual(t, "counted datagrams", f.sumCounter("fedledger_notice_datagrams_total"), sentCount)
	})
}

func FuzzNoResponseExceedsItsRequest(f *testing.F) {
	f.Add(uint8(1), uint64(5), uint64(7), uint64(0), uint16(0), uint16(notice.MaxDatagramSize))
	f.Add(uint8(1), uint64(1<<63), uint64(1<<63), uint64(1<<63), uint16(65535), uint16(9000))
	f.Add(uint8(2), uint64(0), uint64(0), uint64(0), uint16(0), uint16(notice.AttestationDatagramSize))
	f.Fuzz(func(t *testing.T, kind uint8, baseSize, knownSize, headSize uint64, offset, size uint16) {
		synctest.Test(t, func(t *testing.T) {
			query := notice.Query{BaseSize: baseSize, KnownSizes: []uint64{knownSize, knownSize / 2, knownSize / 3}}
			request := notice.Request{Kind: notice.Kind(kind), Query: query, HeadSize: headSize, Offset: offset}
			datagram := slices.Concat(request.FormatDatagram(), make([]byte, 9000))[:size%9001]
			responses := exchange(newFixture(t).connect(t), datagram, datagram)
			if totalSize := len(slices.Concat(responses...)); totalSize > 2*min(len(datagram), notice.MaxDatagramSize) {
				t.Fatalf("two requests of %d bytes have responses of %d bytes", len(datagram), totalSize)
			}
		})
	})
}

func TestPartsBelongToOneHeadWhileTheLedgerGrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		socket, head := f.connect(t), f.GetHead(100)
		f.head.Store(head)
		request := notice.Request{Kind: notice.KindNotice, Query: notice.Query{KnownSizes: []uint64{3, 21, 43, 77}}}
		fetchPart := func() *notice.Part {
			return testutil.RequireValue(protocol.Decode[notice.Part](exchange(socket, request.FormatDatagram())[0]))
		}
		first := fetchPart()
		f.head.Store(f.GetHead(101))
		request.HeadSize, request.Offset = first.HeadSize, uint16(len(first.Data))
		second := fetchPart()
		testutil.RequireEqual(t, "the notice needs two parts", len(second.Data) > 0, true)
		restored := testutil.RequireValue(notice.Decompress(slices.Concat(first.Data, second.Data), nil))
		testutil.RequireEqual(t, "head", protocol.Encode(&restored.Head), protocol.Encode(head))
		request.HeadSize = 99
		restarted := fetchPart()
		testutil.RequireEqual(t, "position after an unknown head", []uint64{restarted.HeadSize, uint64(restarted.Offset)}, []uint64{101, 0})
	})
}

func TestQueuedNoncesShareASignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		f := newFixture(t)
		// The first signature takes a millisecond, in which all other requests arrive.
		var isDelayed atomic.Bool
		f.registry = prometheus.NewRegistry()
		f.service = notices.NewService(notices.Options{
			NetworkID: f.Network.ID, Key: f.StoreKeys[0], Ledger: f, Registerer: f.registry, GetHead: func() *protocol.Head {
				if !isDelayed.Swap(true) {
					time.Sleep(time.Millisecond)
				}
				return f.head.Load()
			},
		})
		var requests [][]byte
		for index := range requestCount {
			request := notice.Request{Kind: notice.KindAttestation, Nonce: notice.Nonce{byte(index), byte(index >> 8)}}
			requests = append(requests, request.FormatDatagram())
		}
		responses := exchange(f.connect(t), requests...)
		testutil.RequireEqual(t, "responses", len(responses), requestCount)
		for index, response := range responses {
			nonce := notice.Nonce{byte(index), byte(index >> 8)}
			testutil.RequireValue(notice.VerifyAttestation(f.Network.ID, f.StoreKeys[0].GetPublicKey(), nonce, response))
		}
		if count := f.sumCounter("fedledger_notice_signatures_total"); count > 2+requestCount/notice.MaxBatchSize {
			t.Errorf("%d requests cost %d signatures", requestCount, count)
		}
	})
}

func TestUncachedRequestsDelayNoCachedOneOrAttestation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		socket := f.connect(t)
		expected := exchange(socket, formatNoticeRequest(3))
		f.diskDelay.Store(int64(time.Minute))
		for size := range uint64(3000) {
			testutil.RequireValue(socket.Write(formatNoticeRequest(4 + size)))
		}
		testutil.RequireEqual(t, "responses", exchange(socket, formatNoticeRequest(3)), expected)
		attestationRequest := (&notice.Request{Kind: notice.KindAttestation}).FormatDatagram()
		testutil.RequireEqual(t, "attestations", len(exchange(socket, attestationRequest)), 1)
	})
}

func TestStoreWithoutAHeadIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.head.Store(nil)
		attestationRequest := (&notice.Request{Kind: notice.KindAttestation}).FormatDatagram()
		testutil.RequireEqual(t, "responses", len(exchange(f.connect(t), formatNoticeRequest(3), attestationRequest)), 0)
	})
}

func TestServiceOpensItsPortOnceThatIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var memory memnet.Network
		f, freeTime := newFixture(t), time.Now().Add(time.Minute)
		listen := func(ctx context.Context, network, address string) (net.PacketConn, error) {
			if time.Now().Before(freeTime) {
				return nil, syscall.EADDRINUSE
			}
			return memory.OpenPacketListener(ctx, network, address)
		}
		testutil.RunUntilCleanup(t, func(ctx context.Context) error {
			f.service.Run(ctx, transport.Stack{ListenPacket: listen}, address)
			return nil
		})
		time.Sleep(75 * time.Second)
		socket := testutil.RequireValue(memory.OpenConnection(t.Context(), "udp", address))
		testutil.RequireEqual(t, "responses", len(exchange(socket, formatNoticeRequest(3))), 1)
	})
}
