package history

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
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

// deadlineContext reports the cancellation of its parent as a timeout.
type deadlineContext struct{ context.Context }

func (c deadlineContext) Err() error {
	if c.Context.Err() == nil {
		return nil
	}
	return context.DeadlineExceeded
}

func TestContentThatExpiresDuringTheLastPassIsNotMissing(t *testing.T) {
	ledger := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 1}})
	ledger.AppendRounds(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	expireBlobs := sync.OnceFunc(func() {
		ledger.AppendRounds(2)
		cancel()
	})
	run := recordRunUntil(t.Context(), deadlineContext{ctx}, t, ledger, func(path string, body []byte) []byte {
		if strings.HasPrefix(path, "/v1/blobs/") {
			expireBlobs()
			return nil
		}
		return body
	})
	if result := Check(run.Record); len(result.Violations) > 0 || result.Coverage.IsInterrupted {
		t.Errorf("result is %+v, expected no violation", result)
	}
}

func TestFinalProbeRequestsEveryReplicaAfterTheRecoveryTimeout(t *testing.T) {
	ledger := buildLedger()
	expected := Check(recordRun(t, ledger, nil, time.Minute).Record).Coverage.ReplicaCount
	for _, isMissing := range []bool{false, true} {
		recovery, cancel := context.WithCancel(t.Context())
		run := recordRunUntil(t.Context(), deadlineContext{recovery}, t, ledger, func(path string, body []byte) []byte {
			if strings.HasPrefix(path, "/v1/models/") {
				cancel()
			} else if isMissing && strings.HasPrefix(path, "/v1/blobs/") {
				return nil
			}
			return body
		})
		cancel()
		result := Check(run.Record)
		if hasViolation := len(result.Violations) > 0; hasViolation != isMissing ||
			result.Coverage.UnprobedReplicaCount > 0 || !isMissing && result.Coverage.ReplicaCount != expected {
			t.Errorf("with missing blobs %t, result is %+v, expected %d replicas", isMissing, result, expected)
		}
	}
}

func TestInterruptedProbeIsIncomplete(t *testing.T) {
	for _, missingPrefix := range []string{"/v1/rounds/2", "/v1/models/"} {
		ctx, cancel := context.WithCancel(t.Context())
		run := recordRunUntil(ctx, ctx, t, buildLedger(), func(path string, body []byte) []byte {
			if strings.HasPrefix(path, missingPrefix) {
				time.AfterFunc(probeInterval/2, cancel)
				return nil
			}
			return body
		})
		cancel()
		if result := Check(run.Record); len(result.Violations) > 0 || !result.Coverage.IsInterrupted {
			t.Errorf("without %s, result is %+v, expected an interruption and no violation", missingPrefix, result)
		}
	}
}

func TestTimeoutOfAModelFileGrowsWithItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var memory memnet.Network
		client := &http.Client{Transport: &http.Transport{DialContext: memory.OpenConnection}}
		content := make([]byte, 3*maxConcurrentRanges*rangeBytes)
		for delay, isServedExpected := range map[time.Duration]bool{responseTimeout * 4 / 10: true, responseTimeout * 6 / 10: false} {
			url := memory.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				time.Sleep(delay)
				http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
			}))
			if _, err := (&Prober{client: client}).fetchPath(t.Context(), Store{URL: url}, "/v1/models/"); (err == nil) != isServedExpected {
				t.Errorf("with a delay of %v per range, the error is %v, expected success: %t", delay, err, isServedExpected)
			}
		}
		time.Sleep(responseTimeout) // The handlers of cancelled requests end.
	})
}
