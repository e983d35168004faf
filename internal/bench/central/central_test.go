package central

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestRoundMovesTheBytesOfItsWorkload(t *testing.T) {
	var mutex sync.Mutex
	requestCounts, handler := map[string]int{}, NewHandler()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		requestCounts[fmt.Sprint(request.ContentLength, request.URL.Path)]++
		mutex.Unlock()
		handler.ServeHTTP(writer, request)
	}))
	defer server.Close()
	fleet := NewFleet(server.Listener.Addr().String())
	result, err := fleet.RunRound(t.Context(), Workload{SampledCount: 100, ReportingCount: 70, DownloadSize: 3000, UpdateSize: 2000})
	testutil.RequireNoError(t, err)
	expected := map[string]int{"0/3000": 100, "2000/0": 70, "0/8000000": 1}
	if !maps.Equal(requestCounts, expected) || result.TransferSeconds <= 0 || result.RoundSeconds <= result.TransferSeconds {
		t.Fatalf("round had requests %v and result %+v, expected %v and positive times", requestCounts, result, expected)
	}
	if _, err := fleet.RunRound(t.Context(), Workload{SampledCount: 1, DownloadSize: modelSize + 1}); err == nil || !strings.Contains(err.Error(), "status 404") {
		t.Fatalf("refused download returned %v, expected status 404", err)
	}
}
