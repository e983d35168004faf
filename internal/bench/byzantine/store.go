package byzantine

import (
	"cmp"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/replication"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// uploadBehaviors are the behaviors of an entry store.
var uploadBehaviors = []Behavior{
	NeverForward, SlowRead, Throttle, WrongBytes, WorstHolders, StallLate, EndlessQueue, NeverCertify,
	ThrottleBarely, StallLast,
}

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
	return httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		switch path := request.URL.Path; {
		case path == replication.PathReplicas:
			inner.ServeHTTP(holderWriter{ResponseWriter: writer, store: s, ctx: request.Context()}, request)
			return nil
		case len(s.conditions.Load().Behaviors) == 0 || path == peers.PathProbe:
			inner.ServeHTTP(writer, request)
			return nil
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
	switch behavior := s.selectUploadBehavior(&authorization.Envelope.Envelope); behavior {
	case EndlessQueue:
		return s.holdRequest(request, behavior)
	case SlowRead, Throttle, StallLate, ThrottleBarely, StallLast:
		s.record(behavior)
		request.Body = s.newSlowBody(request, behavior)
		fallthrough
	case NeverForward:
		httpserver.WriteProgress(writer, &httpapi.UploadProgress{}) // It is never busy.
	default:
	}
	inner.ServeHTTP(writer, request)
	return nil
}

// holdRequest reads request and never answers it.
func (s *store) holdRequest(request *http.Request, behavior Behavior) error {
	s.record(behavior)
	_, err := io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
	return cmp.Or(err, request.Context().Err())
}

type roundTripperFunc func(*http.Request) (*http.Response, error)

func (f roundTripperFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func (s *store) wrapRoundTripper(inner http.RoundTripper) http.RoundTripper {
	return roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		switch path := request.URL.Path; {
		case path == replication.PathReplicas:
			return s.openStream(inner, request)
		case strings.HasPrefix(path, peers.PathBlobPrefix) && s.isEnabled(Discard):
			// The real store would otherwise repair what it has discarded.
			return refuseRequest(request, protocol.CodeNotFound), nil
		default:
			return inner.RoundTrip(request)
		}
	})
}

func (s *store) openStream(inner http.RoundTripper, request *http.Request) (*http.Response, error) {
	response, err := inner.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		response.Body = &entryStream{ReadWriteCloser: response.Body.(io.ReadWriteCloser), store: s, depotIndex: s.depotsByAddress[request.URL.Host]}
	}
	return response, err
}

// chooseHolders spreads the updates over all holder sets that contain the colluders. Each set
// then has the fewest honest holders, and other depots fetch the most sums.
func (s *store) chooseHolders(envelope *protocol.Envelope) protocol.DepotSet {
	committee, writeQuorum := s.getCommittee(), int(s.config.Config.Parameters.WriteQuorum)
	if s.conditions.Load().Committee != 0 {
		writeQuorum = committee.GetWriteQuorum()
	}
	holders := s.conditions.Load().Colluders & committee.GetMembers()
	for random := rand.New(rand.NewChaCha8(envelope.Blob)); holders.Len() < writeQuorum; {
		holders = holders.Add(committee.GetSuccessor(-1, uint64(1+random.IntN(committee.Len()))))
	}
	return holders
}

// refuseRequest answers an outgoing request without sending it.
func refuseRequest(request *http.Request, code protocol.ErrorCode) *http.Response {
	if request.Body != nil {
		_ = request.Body.Close() // A RoundTripper closes the body, whose content is unused.
	}
	recorder := httptest.NewRecorder()
	httpserver.WriteError(recorder, protocol.Errorf(code, "request was withheld"))
	return recorder.Result()
}
