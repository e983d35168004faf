// Package notices answers the requests of package notice, as datagrams and over HTTP.
//
// It keeps nothing about a sender but a sampled unit, and limits nothing by address, because anyone can forge the
// address of a datagram. Four goroutines and bounded queues limit what any flood costs. A Service is safe for
// concurrent use.
package notices

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// Ledger reads the log up to every head that Options.GetHead has returned.
type Ledger interface {
	checkpoint.HashReader
	BuildHeaderProof(height, size uint64) (*protocol.HeaderProof, error)
	ListSummaries(start, end uint64) ([]protocol.Summary, error)
}

// Options configures a Service.
type Options struct {
	NetworkID protocol.Hash
	// Key is the store key.
	Key    *protocol.PrivateKey
	Ledger Ledger
	// GetHead returns the latest head, or nil while the store has none that it may attest.
	GetHead func() *protocol.Head

	// The remaining fields are optional.

	// Admit blocks until datagrams may use the processor for about as long as a TLS handshake. It fails only with ctx.
	Admit func(ctx context.Context) error
	// AdmitInvitations blocks until the store has room for unitCount more units, or ctx ends.
	AdmitInvitations func(ctx context.Context) (unitCount int)
	// AdmitKeyExchanges blocks until the processor has room for keyExchangesPerAdmission. It fails only with ctx.
	AdmitKeyExchanges func(ctx context.Context) error
	// HasSpareConnections permits the invitations before the opening.
	HasSpareConnections func() bool
	Logger              *slog.Logger
	Registerer          prometheus.Registerer
}

// Service answers the requests to one store.
type Service struct {
	options      Options
	notices      *lru.Cache[noticeKey, []byte]
	dictionaries *lru.Cache[uint64, notice.Dictionary]
	metrics      metrics
	invitations  invitationQueue
	secrets      *lru.Cache[protocol.PublicKey, notice.Secret]
}

// noticeKey holds everything that determines a compressed notice.
type noticeKey struct {
	headSize, baseSize uint64
	baseDigest         [8]byte
	knownSizes         [notice.MaxKnownSizes]uint64
}

func newNoticeKey(query *notice.Query, headSize uint64) noticeKey {
	key := noticeKey{headSize: headSize, baseSize: query.BaseSize, baseDigest: query.BaseDigest}
	copy(key.knownSizes[:], query.KnownSizes)
	return key
}

type metrics struct {
	// Each datagram adds to exactly one of these.
	notices, attestations, invitationRequests, malformed, dropped prometheus.Counter
	httpRequests, builds, signatures, invitations                 prometheus.Counter
}

// NewService returns a service that has no socket yet.
func NewService(options Options) *Service {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Admit == nil {
		options.Admit = context.Context.Err
	}
	if options.AdmitKeyExchanges == nil {
		options.AdmitKeyExchanges = context.Context.Err
	}
	if options.AdmitInvitations == nil {
		options.AdmitInvitations = func(context.Context) int { return InvitationsPerAdmission }
	}
	if options.HasSpareConnections == nil {
		options.HasSpareConnections = func() bool { return true }
	}
	factory := promauto.With(options.Registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "fedledger_notice_" + name, Help: help})
	}
	datagrams := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "fedledger_notice_datagrams_total", Help: "Received datagrams, by the response or the reason for none.",
	}, []string{"result"})
	s := &Service{options: options, metrics: metrics{
		notices: datagrams.WithLabelValues("notice"), attestations: datagrams.WithLabelValues("attestation"),
		malformed: datagrams.WithLabelValues("malformed"), dropped: datagrams.WithLabelValues("dropped"),
		invitationRequests: datagrams.WithLabelValues("invitation"),
		invitations:        newCounter("invitations_total", "Invitations that sampled units have waited for."),
		httpRequests:       newCounter("http_requests_total", "Requests of units whose datagrams were not answered."),
		builds:             newCounter("builds_total", "Notices that were not in the cache."),
		signatures:         newCounter("signatures_total", "Signed batches of attestations."),
	}}
	// New fails only for a size below 1.
	s.notices, _ = lru.New[noticeKey, []byte](maxCachedNotices)
	s.secrets, _ = lru.New[protocol.PublicKey, notice.Secret](maxCachedSecrets)
	s.dictionaries, _ = lru.New[uint64, notice.Dictionary](maxCachedDictionaries)
	return s
}

// RegisterRoutes adds httpapi.PathNotice to mux.
func (s *Service) RegisterRoutes(mux httpserver.Mux) {
	mux.Handle("GET "+httpapi.PathNotice, flow.ClassControl, s.ServeRequest)
}

// ServeRequest answers with a whole notice or an attestation.
func (s *Service) ServeRequest(writer http.ResponseWriter, httpRequest *http.Request) error {
	s.metrics.httpRequests.Inc()
	request, err := httpapi.ParseHeaderValue[notice.Request](httpapi.HeaderNoticeRequest,
		httpRequest.Header.Get(httpapi.HeaderNoticeRequest))
	if err == nil {
		err = request.Validate()
	}
	if err != nil {
		return err
	}
	var body []byte
	switch head := s.options.GetHead(); {
	case head == nil:
		return protocol.Errorf(protocol.CodeNotYetAvailable, "this store has no current head")
	case request.Kind == notice.KindAttestation:
		body = protocol.Encode(&s.signAttestations(head, []notice.Nonce{request.Nonce})[0])
	case request.Kind != notice.KindNotice:
		return protocol.Errorf(protocol.CodeInvalidValue, "request of kind %d must be a datagram", request.Kind)
	default:
		if body, err = s.buildPart(request, head, httpapi.MaxProofSize); err != nil {
			return err
		}
	}
	httpserver.WriteBody(writer, httpapi.ContentTypeCBOR, httpserver.CacheNever, body)
	return nil
}

func (s *Service) signAttestations(head *protocol.Head, nonces []notice.Nonce) []notice.Attestation {
	s.metrics.signatures.Inc()
	return notice.SignAttestations(s.options.NetworkID, s.options.Key, head.Checkpoint.Checkpoint, nonces)
}

// findCachedPart returns the response to request in at most maxSize bytes, or nil. head may be nil.
func (s *Service) findCachedPart(request *notice.Request, head *protocol.Head, maxSize int) []byte {
	if head == nil {
		return nil
	}
	headSize := cmp.Or(request.HeadSize, head.Checkpoint.Checkpoint.Size)
	compressed, isCached := s.notices.Get(newNoticeKey(&request.Query, headSize))
	if !isCached {
		return nil
	}
	return notice.FormatPart(request.Nonce, headSize, compressed, request.Offset, maxSize)
}

// buildPart is findCachedPart that reads the ledger. If the notice that request continues has left the cache, it
// returns the first part for head.
func (s *Service) buildPart(request *notice.Request, head *protocol.Head, maxSize int) (_ []byte, err error) {
	if part := s.findCachedPart(request, head, maxSize); part != nil {
		return part, nil
	}
	s.metrics.builds.Inc()
	ledger, headSize, summaryCount := s.options.Ledger, head.Checkpoint.Checkpoint.Size, head.Last.State.SummaryCount
	built := notice.Notice{Head: *head}
	if built.Prefixes, err = notice.ProvePrefixes(request.Query.KnownSizes, headSize, ledger); err != nil {
		return nil, err
	}
	if built.Summaries, err = ledger.ListSummaries(max(summaryCount, 1)-1, summaryCount); err != nil {
		return nil, err
	}
	compressed := built.Compress(s.findDictionary(&request.Query, headSize))
	if len(compressed) > notice.MaxNoticeSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "notice has %d bytes, limit is %d",
			len(compressed), notice.MaxNoticeSize)
	}
	s.notices.Add(newNoticeKey(&request.Query, headSize), compressed)
	return notice.FormatPart(request.Nonce, headSize, compressed, 0, maxSize), nil
}

// findDictionary returns nil unless this ledger has the head of the client.
func (s *Service) findDictionary(query *notice.Query, headSize uint64) notice.Dictionary {
	if query.BaseSize == 0 || query.BaseSize > headSize {
		return nil
	}
	dictionary, isCached := s.dictionaries.Get(query.BaseSize)
	if !isCached {
		last, err := s.options.Ledger.BuildHeaderProof(query.BaseSize-1, query.BaseSize)
		if err != nil { // The notice is only larger without that block.
			return nil
		}
		dictionary = notice.NewDictionary(last)
		s.dictionaries.Add(query.BaseSize, dictionary)
	}
	if dictionary.ComputeDigest() != query.BaseDigest {
		return nil
	}
	return dictionary
}
