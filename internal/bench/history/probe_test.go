package history

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/memnet"
)

func TestProberRepeatsARangeOnlyAfterOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var memory memnet.Network
		client := &http.Client{Transport: &http.Transport{DialContext: memory.OpenConnection}}
		content := bytes.Repeat([]byte("abc"), rangeBytes/2)
		for code, isServedExpected := range map[string]bool{"overloaded": true, "not_found": false} {
			var requestCount atomic.Int32
			url := memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if requestCount.Add(1) == 2 {
					writer.Header().Set("Fedledger-Error", code)
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
			}))
			body, err := (&Prober{client: client}).fetchRanges(t.Context(), Store{URL: url}, "/")
			if isServed := err == nil && bytes.Equal(body, content); isServed != isServedExpected {
				t.Errorf("after code %s, served is %t with error %v, expected %t", code, isServed, err, isServedExpected)
			}
		}
	})
}
