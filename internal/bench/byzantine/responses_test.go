package byzantine

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// limitedWriter accepts three writes.
type limitedWriter struct {
	http.ResponseWriter
	writeCount int
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.writeCount == 3 {
		return 0, io.ErrClosedPipe
	}
	w.writeCount++
	return len(data), nil
}

func TestEndlessResponseWritesNoBodyForHead(t *testing.T) {
	node, _ := newTestNode(t, Conditions{Behaviors: []Behavior{EndlessResponses}, Colluders: colluders})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for method, expectedCount := range map[string]int{http.MethodGet: 3, http.MethodHead: 0} {
		writer, request := &limitedWriter{}, httptest.NewRequestWithContext(ctx, method, "/v1/models/00", nil)
		_ = (&store{Node: node}).serveRead(nil, writer, request) // A held request ends with its context.
		testutil.RequireEqual(t, "number of writes for "+method, writer.writeCount, expectedCount)
	}
}
