package server

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// ledgerChangeHeight is the height of the validator change of a ledgerFixture.
const ledgerChangeHeight = 5

// plainAddress is for the tests that need connections.
const plainAddress = "store.invalid:80"

// ledgerFixture serves two finished rounds. Round 3 is open.
type ledgerFixture struct {
	*testfeed.Network
	ledger *localledger.Ledger
	mux    *http.ServeMux
	size   uint64
}

func newLedgerFixture(t testing.TB) *ledgerFixture {
	return newLedgerFixtureWithOptions(t, testchain.Options{})
}

func newLedgerFixtureWithOptions(t testing.TB, options testchain.Options) *ledgerFixture {
	f := &ledgerFixture{Network: testfeed.NewNetwork(t, options), mux: http.NewServeMux()}
	f.StartValidators(testcommittee.AllDepots)
	f.ledger = f.NewLocalLedger(crashfs.New())
	submitter := localledger.NewSubmitter(f.ledger)
	testutil.RunUntilCleanup(t, f.ledger.Run)
	testutil.RunUntilCleanup(t, submitter.Run)
	NewLedgerHandlers(f.ledger, submitter, &Openings{}).RegisterRoutes(testfeed.UnpacedMux{ServeMux: f.mux})
	f.AppendNext()
	f.AppendNext(f.SignDepotReplacement(6, "replacement"))
	f.AppendRound(3)
	f.AppendRound(3)
	f.size = f.PublishTo(f.ledger)
	return f
}

func (f *ledgerFixture) sendRequest(method, path string, body []byte) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	f.mux.ServeHTTP(response, httptest.NewRequest(method, path, bytes.NewReader(body)))
	return response
}

func (f *ledgerFixture) checkResponse(t *testing.T, path, cacheControl string, expected []byte) {
	t.Helper()
	response := f.sendRequest(http.MethodGet, path, nil)
	if actual := response.Header().Get("Cache-Control"); actual != cacheControl || !bytes.Equal(response.Body.Bytes(), expected) {
		t.Errorf("%s has Cache-Control %q and body %q, expected %q and %q", path, actual, response.Body, cacheControl, expected)
	}
}

func (f *ledgerFixture) proveConsistency(t *testing.T, oldSize, newSize uint64) []protocol.Hash {
	proof, err := checkpoint.ProveConsistency(oldSize, newSize, &f.Log)
	testutil.RequireNoError(t, err)
	return proof
}

func TestLedgerResponsesMatchTheChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		genesis, err := f.Ledger.Network.FormatFile()
		testutil.RequireNoError(t, err)
		summary, snapshot := f.Results[ledgerChangeHeight].Summaries[0], f.Chain.GetSnapshot()
		for path, expected := range map[string][]byte{
			httpapi.PathGenesis:                        genesis,
			"/tile/0/000.p/1":                          f.Results[0].Snapshot.BlockHash[:],
			httpapi.FormatHeaderProofPath(2, 7):        protocol.Encode(f.GetHeaderProof(2, 7)),
			httpapi.FormatConsistencyPath(3, f.size):   protocol.Encode(f.proveConsistency(t, 3, f.size)),
			httpapi.FormatTransitionPath(1):            protocol.Encode(f.GetTransition(ledgerChangeHeight)),
			httpapi.FormatSummariesPath(0, 1):          protocol.Encode([]protocol.Summary{summary}),
			httpapi.FormatRoundPath(1):                 protocol.Encode(summary),
			httpapi.FormatObjectPath(summary.Manifest): f.Objects[summary.Manifest],
			httpapi.FormatBlocksPath(2, 4):             protocol.AppendFrame(protocol.AppendFrame(nil, protocol.Encode(f.Blocks[2])), protocol.Encode(f.Blocks[3])),
		} {
			f.checkResponse(t, path+"?network="+f.Ledger.Network.ID.String()[:16], httpserver.CacheImmutable, expected)
			untaggedCacheControl := httpserver.CacheOneSecond
			if path == httpapi.FormatObjectPath(summary.Manifest) {
				untaggedCacheControl = httpserver.CacheImmutable
			}
			f.checkResponse(t, path, untaggedCacheControl, expected)
			f.checkResponse(t, path+"?network=0123456789abcdef", untaggedCacheControl, expected)
		}
		head := f.GetHead(f.size)
		f.checkResponse(t, httpapi.PathHead, httpserver.CacheOneSecond, protocol.Encode(head))
		f.checkResponse(t, httpapi.PathHead+"?after_round=3&wait_seconds=0", httpserver.CacheNever, protocol.Encode(head))
		f.checkResponse(t, httpapi.PathCheckpoint, httpserver.CacheOneSecond,
			checkpoint.FormatNote(snapshot.NetworkID, &head.Checkpoint, &snapshot.Validators.Keys))
		f.checkResponse(t, httpapi.FormatReceiptPath(1, f.UnitKeys[1].GetPublicKey())+"?known_size=2", httpserver.CacheNever,
			protocol.Encode(httpapi.ReceiptResponse{Receipt: f.GetReceipt(3, 1, f.size), Consistency: f.proveConsistency(t, 2, f.size)}))
		denial := httpapi.ReceiptResponse{Closed: head}
		denial.Absence = f.GetAbsenceProof(1, f.UnitKeys[7].GetPublicKey(), f.size)
		f.checkResponse(t, httpapi.FormatReceiptPath(1, f.UnitKeys[7].GetPublicKey())+"?known_size=99", httpserver.CacheNever, protocol.Encode(denial))
	})
}

func TestHeadExtensionFollowsTheHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		for range 2 {
			summaries := f.Results[f.size-1].Summaries
			for _, knownSize := range []uint64{0, 2, 3, 2, f.size, f.size + 1} {
				var expected string
				if knownSize > 0 && knownSize < f.size {
					expected = httpapi.FormatHeadExtension(&httpapi.HeadExtension{Consistency: f.proveConsistency(t, knownSize, f.size), Summaries: summaries})
				}
				response := f.sendRequest(http.MethodGet, fmt.Sprint(httpapi.PathHead, "?known_size=", knownSize), nil)
				testutil.RequireEqual(t, "status", response.Code, http.StatusOK)
				testutil.RequireEqual(t, "extension", response.Header().Get(httpapi.HeaderHeadExtension), expected)
			}
			f.AppendRound(3)
			f.size = f.PublishTo(f.ledger)
		}
	})
}

func TestLedgerRefusesInvalidRequestsAndBlocksBeyondTheCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		f.AppendRound(3)
		f.PublishBlocks()
		testutil.WaitUntil(t, "round 4 is open", func() bool { return f.ledger.GetSnapshot().State.Round.Number == 4 })
		for expected, paths := range map[protocol.ErrorCode][]string{
			protocol.CodeNotYetAvailable: {
				fmt.Sprint("/tile/entries/000.p/", f.size+1), httpapi.FormatHeaderProofPath(0, f.size+1),
				httpapi.FormatConsistencyPath(1, f.size+1), httpapi.FormatTransitionPath(2), httpapi.FormatSummariesPath(0, 3),
				httpapi.FormatRoundPath(3), httpapi.FormatBlocksPath(1, f.size+1), httpapi.FormatObjectPath(protocol.Hash{}),
				httpapi.FormatReceiptPath(3, f.UnitKeys[0].GetPublicKey()) + "?wait_seconds=0",
			},
			protocol.CodeInvalidValue: {
				httpapi.FormatHeaderProofPath(2, 2), httpapi.FormatConsistencyPath(3, 2), httpapi.FormatConsistencyPath(1, 1<<63),
				httpapi.FormatBlocksPath(0, httpapi.MaxBlocksPerRequest+1), httpapi.FormatSummariesPath(0, httpapi.MaxSummariesPerRequest+1),
			},
			protocol.CodeMalformed: {"/v1/rounds/-1", "/v1/objects/00", "/v1/receipts/1/unit", httpapi.PathHead + "?after_round=next"},
			protocol.CodeNotFound:  {"/tile/data/000", httpapi.FormatRoundPath(0), httpapi.FormatTransitionPath(0)},
		} {
			for _, path := range paths {
				header := f.sendRequest(http.MethodGet, path, nil).Header()
				if actual := header.Get(httpapi.HeaderErrorCode); actual != string(expected) || header.Get("Cache-Control") != httpserver.CacheNever {
					t.Errorf("%s has header %v, expected code %s and no caching", path, header, expected)
				}
			}
		}
	})
}

func TestLedgerLongPollsEndWhenTheRoundOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		f.AppendRound(3)
		expected := protocol.Encode(f.GetHead(uint64(len(f.Blocks))))
		var finished sync.WaitGroup
		for range 2000 {
			finished.Go(func() {
				f.checkResponse(t, httpapi.PathHead+"?after_round=3", httpserver.CacheOneSecond, expected)
			})
		}
		synctest.Wait()
		f.Publish()
		finished.Wait()
	})
}

func TestLedgerForwardsOnlyValidProposals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		entry := f.SignDepotReplacement(5, "second")
		fourSignatures := protocol.SignedProposal{Proposal: entry.Proposal.Proposal, Signatures: entry.Proposal.Signatures[1:]}
		for expected, body := range map[protocol.ErrorCode][]byte{
			protocol.CodeNoQuorum:         protocol.Encode(fourSignatures),
			protocol.CodeProposalReplayed: protocol.Encode(f.Blocks[2].Block.Entries[0].Proposal),
			protocol.CodeMalformed:        []byte("{}"),
			protocol.CodeTooLarge:         make([]byte, protocol.MaxProposalSize+1),
			"":                            protocol.Encode(entry.Proposal),
		} {
			if response := f.sendRequest(http.MethodPost, httpapi.PathProposals, body); response.Header().Get(httpapi.HeaderErrorCode) != string(expected) {
				t.Errorf("response is %q, expected code %q", response.Body, expected)
			}
		}
		testutil.WaitUntil(t, "a validator has the proposal", func() bool { return f.CountSubmissions(3, entry) > 0 })
	})
}

func TestStalledProposalsAreEvictedAtTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		f.StartServer(plainAddress, httpserver.Options{Handler: f.mux})
		const connectionCount = 160
		responseSizes := make(chan int64, connectionCount)
		for range connectionCount {
			connection := testutil.RequireValue(f.Stack.OpenConnection(t.Context(), "tcp", plainAddress))
			t.Cleanup(func() { _ = connection.Close() })
			_, err := fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: store\r\nContent-Length: %d\r\n\r\n", httpapi.PathProposals, protocol.MaxProposalSize)
			testutil.RequireNoError(t, err)
			go func() {
				_, _ = connection.Write(make([]byte, protocol.MaxProposalSize-1)) // An eviction interrupts it.
				size, _ := io.Copy(io.Discard, connection)                        // An eviction may reset the connection.
				responseSizes <- size
			}()
		}
		if size := <-responseSizes; size != 0 {
			t.Fatalf("first connection ended with a response of %d bytes, expected an eviction before the stall timeout", size)
		}
	})
}

func TestNewLocalLedgerBootstrapsFromLedgerHandlersWithoutValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		for len(f.Blocks) < httpapi.MaxBlocksPerRequest+10 {
			f.AppendNext()
		}
		size := f.PublishTo(f.ledger)
		isolated := testfeed.NewNetwork(t, testchain.Options{})
		isolated.StartServer("corrupt.invalid:80", httpserver.Options{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body := f.sendRequest(http.MethodGet, request.URL.Path, nil).Body.Bytes()
			body[len(body)-1]++
			httpserver.WriteBody(writer, httpapi.ContentTypeCBOR, httpserver.CacheNever, body)
		})})
		isolated.StartServer(f.Ledger.Network.Genesis.Depots[0].Endpoints.Stores[0].Address,
			httpserver.Options{Handler: f.mux, Key: testchain.DeriveKey("rotated", 0)})
		follower := isolated.NewLocalLedger(crashfs.New(), "http://corrupt.invalid")
		testutil.RunUntilCleanup(t, follower.Run)
		testutil.WaitUntil(t, "the new local ledger has the head and the transition", func() bool {
			_, err := follower.GetDB().BuildTransition(1)
			return follower.GetHead().GetSize() == size && err == nil
		})
	})
}

func FuzzLedgerRequest(f *testing.F) {
	fixture := newLedgerFixture(f)
	for _, seed := range []string{
		"/tile/0/000.p/2", "/v1/headers/0/1", "/v1/consistency/0/1", "/v1/consistency/4/4", "/v1/summaries/2/2",
		"/v1/blocks/18446744073709551615/0", "/v1/transitions/18446744073709551615", httpapi.FormatReceiptPath(0, protocol.PublicKey{}),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, path string) {
		request, response := httptest.NewRequest(http.MethodGet, "/?wait_seconds=0", nil), httptest.NewRecorder()
		request.URL.Path = path
		fixture.mux.ServeHTTP(response, request)
		if response.Code == http.StatusInternalServerError {
			t.Fatalf("%q has response %q", path, response.Body)
		}
	})
}

// BenchmarkLedgerRoundOpening measures the time from a new round on the feed until 8,000
// long polls, each on its own TLS connection, have their response. Both ends of each
// connection count toward the descriptor limit of the process.
func BenchmarkLedgerRoundOpening(b *testing.B) {
	const pollCount = 8_000
	f := newLedgerFixture(b)
	var waiting sync.WaitGroup
	options := httpserver.Options{Key: f.StoreKeys[0], Handler: http.HandlerFunc(
		func(writer http.ResponseWriter, request *http.Request) {
			waiting.Done()
			f.mux.ServeHTTP(writer, request)
		})}
	listener := testutil.RequireValue(transport.Stack{}.OpenListener(b.Context(), "127.0.0.1:0"))
	testutil.RunUntilCleanup(b, func(ctx context.Context) error { return httpserver.Serve(ctx, transport.Stack{}, listener, options) })
	target := transport.NewPinnedTarget(listener.Addr().String(), f.StoreKeys[0].GetPublicKey())
	client := httpclient.New(transport.Stack{}, httpclient.Options{MaxConnectionsPerHost: pollCount, StallTimeout: time.Minute})
	defer client.Close()
	for b.Loop() {
		b.StopTimer()
		request := httpclient.Request{Path: fmt.Sprint(httpapi.PathHead, "?after_round=", f.Chain.GetSnapshot().State.Round.Number)}
		var polls errgroup.Group
		waiting.Add(pollCount)
		for range pollCount {
			polls.Go(func() error {
				_, err := client.Fetch(b.Context(), target, request, httpapi.MaxProofSize)
				return err
			})
		}
		waiting.Wait()
		f.AppendRound(3)
		b.StartTimer()
		f.Publish()
		testutil.RequireNoError(b, polls.Wait())
	}
}

func TestObjectDownloadCanBeResumed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLedgerFixture(t)
		hash, response := f.ledger.GetHead().GetState().Config, httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodGet, httpapi.FormatObjectPath(hash), nil)
		request.Header.Set("Range", "bytes=10-")
		if f.mux.ServeHTTP(response, request); response.Code != http.StatusPartialContent || !bytes.Equal(response.Body.Bytes(), f.Objects[hash][10:]) {
			t.Errorf("response has status %d and %d bytes, expected 206 and %d", response.Code, response.Body.Len(), len(f.Objects[hash])-10)
		}
	})
}
