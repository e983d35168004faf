package audit

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// fileSender sends data as the response to the request with requestIndex among those for its path.
type fileSender func(writer http.ResponseWriter, request *http.Request, data []byte, requestIndex int)

func sendRange(writer http.ResponseWriter, request *http.Request, data []byte, _ int) {
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(data))
}

func sendWholeFile(writer http.ResponseWriter, _ *http.Request, data []byte, _ int) {
	_, _ = writer.Write(data)
}

func sendHalf(writer http.ResponseWriter, _ *http.Request, data []byte, _ int) {
	writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
	_, _ = writer.Write(data[:len(data)/2])
}

func sendSlowly(writer http.ResponseWriter, _ *http.Request, data []byte, _ int) {
	for part := range slices.Chunk(data, len(data)/20+1) {
		time.Sleep(4 * time.Second)
		_, _ = writer.Write(part)
		_ = http.NewResponseController(writer).Flush()
	}
}

func sendCompressed(writer http.ResponseWriter, _ *http.Request, data []byte, _ int) {
	writer.Header().Set("Content-Encoding", "gzip")
	compressor := gzip.NewWriter(writer)
	_, _ = compressor.Write(data)
	_ = compressor.Close()
}

func newStatusSender(status int) fileSender {
	return func(writer http.ResponseWriter, _ *http.Request, _ []byte, _ int) { writer.WriteHeader(status) }
}

// chainSenders uses the last sender for all further requests.
func chainSenders(senders ...fileSender) fileSender {
	return func(writer http.ResponseWriter, request *http.Request, data []byte, requestIndex int) {
		senders[min(requestIndex, len(senders)-1)](writer, request, data, requestIndex)
	}
}

// auditHostedArchive audits directory through a web server in virtual time, with the default options of a client.
func auditHostedArchive(t *testing.T, history *testhistory.History, directory string, send fileSender) (err error) {
	synctest.Test(t, func(t *testing.T) {
		var network memnet.Network
		var mutex sync.Mutex
		requestCounts := map[string]int{}
		url := network.StartHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if tag := request.URL.Query().Get("network"); tag != history.Network.ID.String()[:16] {
				t.Errorf("request %s does not name its network", request.URL)
			}
			mutex.Lock()
			requestIndex := requestCounts[request.URL.Path]
			requestCounts[request.URL.Path]++
			mutex.Unlock()
			if data, err := os.ReadFile(filepath.Join(directory, request.URL.Path)); err != nil {
				writer.WriteHeader(http.StatusNotFound)
			} else {
				send(writer, request, data, requestIndex)
			}
		}))
		options := client.Options{Mirrors: []string{url}, DialContext: network.OpenConnection}
		lightClient := testutil.RequireValue(client.Open(history.Network, options))
		defer lightClient.Close()
		_, err = Run(t.Context(), lightClient, addTestClock(Options{IsArchive: true}))
	})
	return err
}

func TestIntactArchivePassesOnAnUnreliableWebServer(t *testing.T) {
	history, continuous, export := newHistory(3), newArchiveDirectory(t), t.TempDir()
	testutil.RequireNoError(t, appendToArchive(t, history, continuous, Options{LastRound: 3}).err)
	lightClient := openClient(t, history, client.Options{Mirrors: []string{history.StartServer(t, nil)}})
	defer lightClient.Close()
	testutil.RequireValue(Export(t.Context(), lightClient, export, addTestClock(Options{})))

	closeConnection := func(http.ResponseWriter, *http.Request, []byte, int) { panic(http.ErrAbortHandler) }
	sendSlowHalf := func(writer http.ResponseWriter, request *http.Request, data []byte, _ int) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
		sendSlowly(writer, request, data[:len(data)/2], 0)
	}
	for name, send := range map[string]fileSender{
		"status 429":                     chainSenders(newStatusSender(429), sendRange),
		"status 502":                     chainSenders(newStatusSender(502), sendRange),
		"status 503":                     chainSenders(newStatusSender(503), sendRange),
		"status 504":                     chainSenders(newStatusSender(504), sendRange),
		"closed connection":              chainSenders(closeConnection, closeConnection, sendRange),
		"truncated body":                 chainSenders(sendHalf, sendRange),
		"truncated body, without ranges": chainSenders(sendHalf, sendHalf, sendWholeFile),
		"slow link":                      sendSlowly,
		"truncated body on a slow link":  chainSenders(sendSlowHalf, sendRange),
		"Content-Encoding of the upload": func(writer http.ResponseWriter, request *http.Request, data []byte, _ int) {
			writer.Header().Set("Content-Encoding", "aws-chunked")
			sendRange(writer, request, data, 0)
		},
		"compression unless declined": func(writer http.ResponseWriter, request *http.Request, data []byte, _ int) {
			if request.Header.Get("Accept-Encoding") == "identity" {
				sendRange(writer, request, data, 0)
			} else {
				sendCompressed(writer, request, data, 0)
			}
		},
	} {
		for kind, directory := range map[string]string{"continuous": continuous.Path, "export": export} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				testutil.RequireNoError(t, auditHostedArchive(t, history, directory, send))
			})
		}
	}
}

func TestPermanentFailureOfAWebServerIsNoVerificationFailure(t *testing.T) {
	history, directory := newHistory(3), newArchiveDirectory(t)
	testutil.RequireNoError(t, appendToArchive(t, history, directory, Options{LastRound: 3}).err)
	for expectedText, send := range map[string]fileSender{
		"Content-Encoding": sendCompressed, "502": newStatusSender(502), "unexpected EOF": sendHalf,
	} {
		for _, prefix := range []string{"/v1/index", "/v1/segments/", "/v1/packs/"} {
			err := auditHostedArchive(t, history, directory.Path, func(writer http.ResponseWriter, request *http.Request, data []byte, _ int) {
				if strings.HasPrefix(request.URL.Path, prefix) {
					send(writer, request, data, 0)
				} else {
					sendRange(writer, request, data, 0)
				}
			})
			auditResult{err: err}.requireClass(t, client.ErrUnavailable)
			if !strings.Contains(err.Error(), expectedText) {
				t.Errorf("%s: error is %q, expected it to contain %q", prefix, err, expectedText)
			}
		}
	}
}

func TestStalledWebServerGetsFewRequests(t *testing.T) {
	history, directory := newHistory(1), newArchiveDirectory(t)
	testutil.RequireNoError(t, appendToArchive(t, history, directory, Options{LastRound: 1}).err)
	var requestCount atomic.Int64
	err := auditHostedArchive(t, history, directory.Path, func(writer http.ResponseWriter, request *http.Request, data []byte, requestIndex int) {
		if !strings.HasPrefix(request.URL.Path, "/v1/segments/") {
			sendRange(writer, request, data, 0)
			return
		}
		requestCount.Store(max(requestCount.Load(), int64(requestIndex+1)))
		sendHalf(writer, request, data, 0)
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	})
	auditResult{err: err}.requireClass(t, client.ErrUnavailable)
	if count := requestCount.Load(); count > 4 {
		t.Errorf("a stalled file was requested %d times, expected at most 4", count)
	}
}
