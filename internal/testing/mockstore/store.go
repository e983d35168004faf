package mockstore

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/notices"
	"github.com/ciderlane/fedledger/internal/learning/patch"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Store is the mock store of one depot. It is also a plain http.Handler.
type Store struct {
	// Stop makes the store unreachable.
	Stop func()
	// UploadedBytes counts the blob bytes that the honest handler has read.
	UploadedBytes atomic.Int64
	// RequestCount counts all requests.
	RequestCount atomic.Int64
	// DatagramCount counts the datagrams that the honest service has answered.
	DatagramCount atomic.Int64
	// TokenCount counts the handshakes with a valid token.
	TokenCount atomic.Int64

	socket     *socket
	key        protocol.PublicKey
	mux        *http.ServeMux
	history    atomic.Pointer[History]
	frozenSize atomic.Uint64
	fault      atomic.Pointer[Fault]

	privateKey    *protocol.PrivateKey
	stack         transport.Stack
	notices       atomic.Pointer[notices.Service]
	endNotices    atomic.Pointer[func()]
	headChange    atomic.Pointer[func(*protocol.Head)]
	isBusy        atomic.Bool
	busyChanged   notify.Signal
	datagramFault atomic.Pointer[DatagramFault]
}

func newStore(history *History, socket *socket, key *protocol.PrivateKey, stack transport.Stack) *Store {
	s := &Store{socket: socket, key: key.GetPublicKey(), privateKey: key, stack: stack, mux: http.NewServeMux()}
	s.history.Store(history)
	s.startNotices()
	s.mux.Handle("GET "+httpapi.PathNotice, httpserver.HandlerFunc(s.serveNotice))
	s.registerLedgerRoutes()
	s.mux.Handle("GET /v1/models/{hash}", httpserver.HandlerFunc(s.serveModel))
	s.mux.Handle("GET "+httpserver.PatternPatch, httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		httpserver.ConvertPatchRequest(request)
		return s.serveModel(writer, request)
	}))
	s.mux.Handle("GET /v1/blobs/{round}/{unit}", httpserver.HandlerFunc(s.serveBlob))
	s.mux.Handle("/v1/uploads/", httpserver.HandlerFunc(s.serveUpload))
	s.mux.Handle("POST "+httpapi.PathProposals, httpserver.HandlerFunc(s.serveProposal))
	s.mux.Handle("POST "+httpapi.PathEvaluations, httpserver.HandlerFunc(s.serveEvaluation))
	s.mux.HandleFunc("PUT /v1/models/", func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	s.mux.HandleFunc("GET "+httpapi.PathStatus, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") })
	return s
}

// GetURL returns the URL of the store as a mirror.
func (s *Store) GetURL() string { return "https://" + s.socket.Addr().String() }

// SetHistory makes the store serve another history.
func (s *Store) SetHistory(history *History) {
	if s.history.Store(history); s.stopNotices() { // The cache of the service belongs to one history.
		s.startNotices()
	}
}

// FreezeAt makes the store serve the log of size as the latest one.
func (s *Store) FreezeAt(size uint64) { s.frozenSize.Store(size) }

// SetFault replaces the fault of the store. Nil makes it honest.
func (s *Store) SetFault(fault Fault) { s.fault.Store(&fault) }

func (s *Store) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.RequestCount.Add(1)
	if fault := *cmp.Or(s.fault.Load(), new(Fault)); fault != nil {
		fault(writer, request, s.mux)
		return
	}
	s.mux.ServeHTTP(writer, request)
}

func (s *Store) serveContent(writer http.ResponseWriter, request *http.Request, hash protocol.Hash) error {
	content := s.history.Load().GetContent(hash)
	if content == nil {
		return protocol.Errorf(protocol.CodeNotFound, "content %s is unknown", hash)
	}
	if request.URL.Query().Has(httpapi.QuerySegment) {
		history, chain := s.history.Load(), testutil.RequireValue(protocol.ComputeSegmentChain(bytes.NewReader(content), len(content)))
		history.mutex.Lock()
		schema := &history.ledger.Chain.GetSnapshot().Config.Schema
		history.mutex.Unlock()
		baseHash, _ := protocol.ParseHash(request.URL.Query().Get(httpapi.QueryBase)) // No content has the zero hash.
		if base, err := patch.NewBase(schema, baseHash, history.GetContent(baseHash)); err == nil {
			body := patch.JoinRecords(len(content), testutil.RequireValue(base.EncodeRecords(content, chain)))
			return httpserver.ServePatch(writer, request, baseHash, body, nil)
		}
		return httpserver.ServeSegments(writer, request, chain, bytes.NewReader(content))
	}
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	return nil
}

func (s *Store) serveModel(writer http.ResponseWriter, request *http.Request) error {
	return s.serveContent(writer, request, testutil.RequireValue(httpserver.ParsePathHash(request, "hash")))
}

func (s *Store) serveBlob(writer http.ResponseWriter, request *http.Request) error {
	history := s.history.Load()
	history.mutex.Lock()
	block := history.ledger.Blocks[history.heights[parseUpdateKey(request)]].Block
	history.mutex.Unlock()
	return s.serveContent(writer, request, block.Entries[0].Update.Envelope.Envelope.Blob)
}

func (s *Store) serveProposal(writer http.ResponseWriter, request *http.Request) error {
	proposal := testutil.RequireValue(protocol.Decode[protocol.SignedProposal](testutil.RequireValue(io.ReadAll(request.Body))))
	history := s.history.Load()
	history.mutex.Lock()
	snapshot := history.ledger.Chain.GetSnapshot()
	history.mutex.Unlock()
	if err := snapshot.CheckProposal(proposal, snapshot.Header.Time); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusAccepted)
	return nil
}

// serveUpload commits a complete blob, which every store then holds.
func (s *Store) serveUpload(writer http.ResponseWriter, request *http.Request) error {
	history := s.history.Load()
	authorization := testutil.RequireValue(httpapi.ParseAuthorization(request.Header.Get(httpapi.HeaderAuthorization)))
	history.mutex.Lock()
	snapshot := history.ledger.Chain.GetSnapshot()
	history.mutex.Unlock()
	if err := cmp.Or(authorization.Verify(history.Network.ID, s.key), snapshot.CheckEnvelope(&authorization.Envelope.Envelope)); err != nil {
		return err
	}
	httpserver.ProtectConnection(request, authorization.Envelope.Envelope.Unit)
	blob, err := s.receiveSegments(writer, request, &authorization.Envelope.Envelope, snapshot.SelectTask(authorization.Envelope.Envelope.Task).Config.Schema.GetBlobSize())
	if err == nil {
		err = history.CommitUpdate(authorization.Envelope, blob)
	}
	if err != nil && protocol.GetErrorCode(err) != protocol.CodeDuplicateUpdate {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
