package client_test

import (
	"context"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestAbandonedBytesCoverWhatEachSourceCanHaveSentAhead(t *testing.T) {
	t.Parallel()
	const sentSize, initialWindowSize = 18_000, 14_600
	for name, testCase := range map[string]struct {
		// The source sends sentSize bytes of a body of bodySize. The request ends after timeout.
		bodySize int
		timeout  time.Duration
		// These limit the abandoned bytes for each request.
		minSize, maxSize uint64
	}{
		"complete":     {sentSize, time.Minute, 0, 0},
		"canceled":     {1 << 20, time.Second / 10, initialWindowSize + sentSize, 4 * sentSize},
		"stalled":      {1 << 20, time.Hour, initialWindowSize + sentSize, 4 * sentSize},
		"nearly whole": {sentSize + 3000, time.Second / 10, 3000, 6000},
	} {
		t.Run(name, func(t *testing.T) {
			mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
				c := openSyncedClient(t, network, client.Options{})
				setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
					writer.Header().Set("Content-Length", strconv.Itoa(testCase.bodySize))
					_, _ = writer.Write(make([]byte, sentSize))
					if _ = http.NewResponseController(writer).Flush(); testCase.bodySize > sentSize {
						<-request.Context().Done()
					}
				})
				time.Sleep(time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), testCase.timeout)
				defer cancel()
				earlierTraffic, earlierBytes := c.GetTraffic(), c.GetAbandonedBytes()
				_, err := c.Fetch(ctx, "/file", 1<<20, func([]byte) error { return nil })
				testutil.RequireEqual(t, "success", err == nil, testCase.bodySize == sentSize)
				if size := (c.GetAbandonedBytes() - earlierBytes) / c.GetTraffic().Subtract(earlierTraffic).RequestCount; size < testCase.minSize || size > testCase.maxSize {
					t.Errorf("each request abandoned %d bytes, expected %d to %d", size, testCase.minSize, testCase.maxSize)
				}
			})
		})
	}
}

func TestShortPacketsAndAFalseLengthDoNotInflateTheAbandonedBytes(t *testing.T) {
	t.Parallel()
	for acceptedSize, maxSize := range map[int64]uint64{1000: 20_000, 1 << 30: 50_000} {
		mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
			c := openSyncedClient(t, network, client.Options{})
			setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
				for range 300 { // Each of these headers takes a packet.
					writer.WriteHeader(http.StatusEarlyHints)
					time.Sleep(time.Microsecond)
				}
				writer.Header().Set("Content-Length", "1000000000")
				_ = http.NewResponseController(writer).Flush()
				<-request.Context().Done()
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second/10)
			defer cancel()
			earlierTraffic, earlierBytes := c.GetTraffic(), c.GetAbandonedBytes()
			_, _ = c.Fetch(ctx, "/file", acceptedSize, func([]byte) error { return nil })
			if size := (c.GetAbandonedBytes() - earlierBytes) / c.GetTraffic().Subtract(earlierTraffic).RequestCount; size > maxSize {
				t.Errorf("each request for %d bytes abandoned %d, expected at most %d", acceptedSize, size, maxSize)
			}
		})
	}
}
