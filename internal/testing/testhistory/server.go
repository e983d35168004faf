package testhistory

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Filter returns the body to serve for path in place of body, which it must not modify. A nil
// body is served as status 404.
type Filter func(path string, body []byte) []byte

// StartServer serves h on a loopback port until the test ends, and returns its URL. filter may
// be nil. Requests for a head return at once.
func (h *History) StartServer(t testing.TB, filter Filter) string {
	server := httptest.NewServer(h.NewHandler(filter))
	t.Cleanup(server.Close)
	return server.URL
}

// NewHandler returns the handler of StartServer.
func (h *History) NewHandler(filter Filter) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := h.GetResponse(request.URL.Path)
		if filter != nil && body != nil {
			body = filter(request.URL.Path, body)
		}
		if body == nil {
			http.NotFound(writer, request)
			return
		}
		writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
		_, _ = writer.Write(body) // A client may cancel its request.
	})
}

// FlipByte returns the filter that inverts the lowest bit of one byte in every response whose
// path starts with prefix. position is taken modulo the length of the body.
func FlipByte(prefix string, position int) Filter {
	return func(path string, body []byte) []byte {
		if strings.HasPrefix(path, prefix) {
			body = slices.Clone(body)
			body[position%len(body)] ^= 1
		}
		return body
	}
}

// OmitPaths returns the filter that serves nothing under prefix.
func OmitPaths(prefix string) Filter {
	return func(path string, body []byte) []byte {
		if strings.HasPrefix(path, prefix) {
			return nil
		}
		return body
	}
}

// GetResponse returns the body that an honest store serves at path, or nil.
func (h *History) GetResponse(path string) []byte {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	size, snapshot := uint64(len(h.Blocks)), h.Chain.GetSnapshot()
	summaries := h.Summaries
	if rest, isTaskPath := strings.CutPrefix(path, "/v1/tasks/"); isTaskPath {
		name, rest, _ := strings.Cut(rest, "/")
		summaries, path = h.ListTaskSummaries(protocol.TaskName(name)), "/v1/"+rest
	}
	var first, second uint64
	isMatch := func(format string) bool {
		_, err := fmt.Sscanf(path, format, []any{&first, &second}[:strings.Count(format, "%")]...)
		return err == nil
	}
	switch hashText, isObject := strings.CutPrefix(path, "/v1/objects/"); {
	case isObject:
		return h.Objects[testutil.RequireValue(protocol.ParseHash(hashText))]
	case path == httpapi.PathHead:
		return protocol.Encode(h.GetHead(size))
	case path == httpapi.PathStatus:
		return testutil.RequireValue(json.Marshal(httpapi.Status{
			NetworkID: h.Network.ID, Height: size - 1, BlockTime: snapshot.Header.Time, Round: snapshot.State.Round,
			IsValidatorReachable: true, DiskFreeBytes: 5e12, DiskDaysLeft: new(8.5),
		}))
	case isMatch("/v1/headers/%d/%d") && second <= size:
		return protocol.Encode(h.GetHeaderProof(first, second))
	case isMatch("/v1/consistency/%d/%d") && second <= size:
		return protocol.Encode(testutil.RequireValue(checkpoint.ProveConsistency(first, second, &h.Log)))
	case isMatch("/v1/transitions/%d"):
		return h.encodeTransition(first)
	case isMatch("/v1/summaries/%d/%d") && second <= uint64(len(summaries)):
		return protocol.Encode(summaries[first:second])
	case isMatch("/v1/rounds/%d") && len(summaries) > 0 && first <= summaries[len(summaries)-1].Round:
		return protocol.Encode(summaries[slices.IndexFunc(summaries, func(s protocol.Summary) bool {
			return s.Round >= first
		})])
	case isMatch("/v1/blocks/%d/%d") && second <= size:
		var frames []byte
		for _, block := range h.Blocks[first:second] {
			frames = protocol.AppendFrame(frames, protocol.Encode(block))
		}
		return frames
	case isMatch("/v1/blobs/%d/") && first < snapshot.SelectTask(h.blobTasks[path]).State.BlobsRetainedFrom:
		return nil
	default:
		return h.content[path]
	}
}

func (h *History) encodeTransition(epoch uint64) []byte {
	for height, result := range h.Results {
		if result.HasChangedValidators && result.Snapshot.Validators.Epoch == epoch {
			return protocol.Encode(h.GetTransition(uint64(height)))
		}
	}
	return nil
}
