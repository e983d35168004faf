package history

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestProberRepeatsARangeOnlyAfterOverload(t *testing.T) {
	content := bytes.Repeat([]byte("abc"), rangeBytes/2)
	for code, isServedExpected := range map[string]bool{"overloaded": true, "not_found": false} {
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 2 {
				writer.Header().Set("Fedledger-Error", code)
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}))
		t.Cleanup(server.Close)
		body, err := (&Prober{client: server.Client()}).fetchRanges(t.Context(), Store{URL: server.URL}, "/")
		if isServed := err == nil && bytes.Equal(body, content); isServed != isServedExpected {
			t.Errorf("after code %s, served is %t with error %v, expected %t", code, isServed, err, isServedExpected)
		}
	}
}
