package byzantine

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/internal/store/replication"
	"github.com/ciderlane/fedledger/internal/store/server"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/internal/update"
	"github.com/ciderlane/fedledger/protocol"
)

// uploadBehaviors are the behaviors of an entry store.
var uploadBehaviors = []Behavior{NeverForward, SlowRead, Throttle, WrongBytes, WorstHolders}

// store wraps the handlers and the requests of a real store. It always answers liveness
// probes, so that its peers keep using it.
type store struct {
	*Node
	// offerCount, readCount and streamCount rotate the behaviors.
	offerCount, readCount, streamCount atomic.Uint64
	// oldHead is the first head that was requested as a stale one.
	oldHead atomic.Pointer[protocol.Head]
}

func (s *store) wrapHandler(inner http.Handler) http.Handler {
	return transport.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		switch path := request.URL.Path; {
		case len(s.conditions.Load().Behaviors) == 0 || path == peers.PathProbe:
			inner.ServeHTTP(writer, request)
			return nil
		case path == replication.PathReplicas:
			return s.serveOffer(inner, writer, request)
		case strings.HasPrefix(path, "/v1/uploads/"):
			return s.serveUpload(inner, writer, request)
		default:
			return s.serveRead(inner, writer, request)
		}
	})
}

// selectUploadBehavior is the same for all requests about one unit, in all colluding stores.
func (s *store) selectUploadBehavior(envelope *protocol.Envelope) Behavior {
	return s.selectBehavior(uint64(envelope.Unit[1]), uploadBehaviors...)
}

func (s *store) serveUpload(inner http.Handler, writer http.ResponseWriter, request *http.Request) error {
	authorization, err := httpapi.ParseAuthorization(request.Header.Get(httpapi.HeaderAuthorization))
	if err != nil {
		return err
	}
	switch behavior := s.selectUploadBehavior(&authorization.Envelope.Envelope); {
	case behavior == NeverForward && request.Method == http.MethodPatch:
		s.record(behavior)
		if _, err := io.Copy(io.Discard, request.Body); err != nil {
			return err
		}
		writer.Header().Set(httpapi.HeaderUploadOffset, strconv.Itoa(s.config.Config.Schema.GetBlobSize()))
		writer.WriteHeader(http.StatusNoContent)
		return nil
	case (behavior == SlowRead || behavior == Throttle) && request.Method == http.MethodPatch:
		s.record(behavior)
		request.Body = s.newSlowBody(request, behavior)
	}
	inner.ServeHTTP(writer, request)
	return nil
}

func (s *store) serveOffer(inner http.Handler, writer http.ResponseWriter, request *http.Request) error {
	behavior := s.selectBehavior(s.offerCount.Add(1), Discard, NeverAttest, WrongNorms, SlowRead, Throttle)
	if behavior != "" {
		s.record(behavior)
	}
	switch behavior {
	case Discard, WrongNorms:
		return s.attestWithoutStoring(writer, request, behavior == WrongNorms)
	case NeverAttest:
		_, err := io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
		return err
	case SlowRead, Throttle:
		request.Body = s.newSlowBody(request, behavior)
	default:
	}
	inner.ServeHTTP(writer, request)
	return nil
}

func (s *store) attestWithoutStoring(writer http.ResponseWriter, request *http.Request, hasWrongNorms bool) error {
	offer, err := server.ParseOffer(request)
	if err != nil {
		return err
	}
	blob, err := offer.OpenBlob(s.config.Config.Schema.GetBlobSize())
	if err != nil {
		return err
	}
	norms := update.NewNormWriter(&s.config.Config.Schema)
	if _, err := io.Copy(norms, blob); err != nil {
		return err
	}
	squaredNorms, err := norms.GetSquaredNorms()
	if err != nil {
		return err
	}
	if hasWrongNorms && squaredNorms[0] > protocol.MaxSquaredNorm {
		squaredNorms[0] = protocol.MaxSquaredNorm
	} else if hasWrongNorms {
		squaredNorms[0] = protocol.MaxSquaredNorm + 1
	}
	signature := s.config.StoreKey.Sign(protocol.BuildAttestationMessage(s.config.Network.ID, &offer.Envelope.Envelope, squaredNorms))
	transport.WriteValue(writer, transport.CacheNever, &replication.Attestation{SquaredNorms: squaredNorms, Signature: signature})
	return nil
}

type roundTripperFunc func(*http.Request) (*http.Response, error)

func (f roundTripperFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func (s *store) wrapRoundTripper(inner http.RoundTripper) http.RoundTripper {
	return roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		switch path := request.URL.Path; {
		case path == replication.PathReplicas:
			return s.sendOffer(inner, request)
		case strings.HasPrefix(path, peers.PathBlobPrefix) && s.isEnabled(Discard):
			// The real store would otherwise repair what it has discarded.
			return refuseRequest(request, protocol.CodeNotFound), nil
		default:
			return inner.RoundTrip(request)
		}
	})
}

func (s *store) sendOffer(inner http.RoundTripper, request *http.Request) (*http.Response, error) {
	envelope, err := replication.ParseEnvelope(request.Header.Get(replication.HeaderEnvelope))
	if err != nil {
		return nil, err
	}
	switch behavior := s.selectUploadBehavior(&envelope.Envelope); {
	case behavior == WrongBytes:
		s.record(behavior)
		request = request.Clone(request.Context())
		request.Body = &corruptBody{ReadCloser: request.Body}
	case behavior == WorstHolders && !s.chooseHolders(&envelope.Envelope).Contains(s.depotsByAddress[request.URL.Host]):
		s.record(behavior)
		return refuseRequest(request, protocol.CodeDuplicateUpdate), nil
	}
	return inner.RoundTrip(request)
}

// chooseHolders spreads the updates over all holder sets that contain the colluders. Each set
// then has the fewest honest holders, and other depots fetch the most sums.
func (s *store) chooseHolders(envelope *protocol.Envelope) protocol.DepotSet {
	holders := s.conditions.Load().Colluders
	for random := rand.New(rand.NewChaCha8(envelope.Blob)); holders.Len() < int(s.config.Config.Parameters.WriteQuorum); {
		holders = holders.Add(random.IntN(protocol.DepotCount))
	}
	return holders
}

// refuseRequest answers an outgoing request without sending it.
func refuseRequest(request *http.Request, code protocol.ErrorCode) *http.Response {
	if request.Body != nil {
		_ = request.Body.Close() // A RoundTripper closes the body, whose content is unused.
	}
	recorder := httptest.NewRecorder()
	transport.WriteError(recorder, protocol.Errorf(code, "request was withheld"))
	return recorder.Result()
}
