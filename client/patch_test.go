package client_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// finishPatchedRound finishes a round that changes one block, and returns the copy before it.
func finishPatchedRound(t *testing.T, network *mockstore.Network) []byte {
	genesis := &network.Network.Genesis
	blob := make([]byte, genesis.Config.Schema.GetBlobSize())
	copy(blob, []byte{1, 0, 5, 7})
	update := client.NewUpdate(network.Network.ID, testchain.DeriveKey("unit", 0), &network.GetHead().Last.State.Round, blob, 1)
	testutil.RequireNoError(t, network.CommitUpdate(update.Envelope, blob))
	network.FinishRounds(1)
	return bytes.Clone(network.GetContent(genesis.Model.Quantized))
}

// downloadWithBase returns the bytes received for the verified current copy.
func downloadWithBase(t *testing.T, network *mockstore.Network, c *client.Client, base []byte) int {
	t.Helper()
	file, startBytes := c.GetView().GetTrainingFile(), c.GetTraffic().ReceivedBytes
	file.Base = client.NewPatchBase(&network.Network.Genesis.Config.Schema, base)
	content, err := c.GetModel(newContext(t), file)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "hash", protocol.HashBytes(content), file.Hash)
	return int(c.GetTraffic().ReceivedBytes - startBytes)
}

func TestUnusableBaseCostsOneFullDownload(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		base := finishPatchedRound(t, network)
		var events eventLog
		c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
		if size := downloadWithBase(t, network, c, base); size > len(base)/10 {
			t.Errorf("patch took %d bytes, expected under a tenth of %d", size, len(base))
		}
		for name, unusable := range map[string][]byte{"missing": nil, "truncated": base[1:], "damaged": append([]byte{0}, base[1:]...)} {
			testutil.RequireEqual(t, "full downloads with a "+name+" base", downloadWithBase(t, network, c, unusable)/len(base), 1)
		}
		testutil.RequireEqual(t, "invalid depots", events.listInvalidDepots(), 0)
	})
}

func TestHostilePatchIsAttributedAndCostsNoFullDownload(t *testing.T) {
	for name, change := range map[string]func(body []byte) []byte{
		"wrong chaining value": func(body []byte) []byte { body[4]++; return body },
		"wrong last record":    func(body []byte) []byte { clear(body[len(body)-16:]); return body },
		"oversized record":     func(body []byte) []byte { body[0]++; return body },
		"empty records":        func([]byte) []byte { return make([]byte, 1000) },
		"understated length":   func(body []byte) []byte { return body[:len(body)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
				base := finishPatchedRound(t, network)
				var events eventLog
				c := openSyncedClient(t, network, client.Options{Observer: events.recordEvent})
				setFaults(network.Stores[:2], mockstore.RewriteBody(change).RestrictTo("/v1/models/"))
				if size := downloadWithBase(t, network, c, base); size > len(base)/5 {
					t.Errorf("download took %d bytes, expected under a fifth of %d", size, len(base))
				}
				testutil.RequireEqual(t, "invalid depots", events.listInvalidDepots(), 0b11)
			})
		})
	}
}

func TestInterruptedPatchContinuesWithPlainFrames(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		base := finishPatchedRound(t, network)
		c := openSyncedClient(t, network, client.Options{})
		setFaults(network.Stores[:], func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if query := request.URL.Query(); query.Get("segment") == "0" {
				mockstore.InterruptBody(0)(writer, request, honest)
			} else {
				query.Del("base")
				request.URL.RawQuery = query.Encode()
				honest.ServeHTTP(writer, request)
			}
		})
		if size := downloadWithBase(t, network, c, base); size < protocol.SegmentSize || size > len(base)-protocol.SegmentSize {
			t.Errorf("download took %d bytes, expected some of the segments of %d", size, len(base))
		}
	})
}

func TestStaticMirrorServesTheWholeCopy(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
		base := finishPatchedRound(t, network)
		mirrorURL := network.Memory.StartHTTPServer(t, network.Stores[0])
		network.Stores[0].SetFault(mockstore.Fault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.RawQuery = ""; strings.Contains(request.URL.Path, "/patches/") {
				http.NotFound(writer, request)
				return
			}
			honest.ServeHTTP(writer, request)
		}).RestrictTo("/v1/models/"))
		downloadWithBase(t, network, openSyncedClient(t, network, client.Options{Mirrors: []string{mirrorURL}}), base)
	})
}

// chunkedWriter drops Content-Length, as a cache may.
type chunkedWriter struct{ http.ResponseWriter }

func (w chunkedWriter) Write(data []byte) (int, error) {
	w.Header().Del("Content-Length")
	defer w.ResponseWriter.(http.Flusher).Flush()
	return w.ResponseWriter.Write(data)
}

func TestPatchesPassThroughCaches(t *testing.T) {
	for name, cache := range map[string]mockstore.Fault{
		"chunked responses": func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			honest.ServeHTTP(chunkedWriter{writer}, request)
		},
		"ignored queries": func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			request.URL.RawQuery = ""
			honest.ServeHTTP(writer, request)
		},
		"store of release 0.2.0": func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if strings.Contains(request.URL.Path, "/patches/") {
				honest = http.NotFoundHandler()
			}
			honest.ServeHTTP(chunkedWriter{writer}, request)
		},
	} {
		t.Run(name, func(t *testing.T) {
			mockstore.RunInVirtualTime(t, mockstore.Options{Model: mockstore.NewModel(largeElementCount)}, func(t *testing.T, network *mockstore.Network) {
				base := finishPatchedRound(t, network)
				network.Stores[0].SetFault(cache)
				c := openSyncedClient(t, network, client.Options{Mirrors: []string{network.Memory.StartHTTPServer(t, network.Stores[0])}})
				if size := downloadWithBase(t, network, c, base); size > len(base)/10 {
					t.Errorf("patch took %d bytes, expected under a tenth of %d", size, len(base))
				}
				unknownBase := append([]byte{0}, base[1:]...)
				testutil.RequireEqual(t, "full downloads with an unknown base", downloadWithBase(t, network, c, unknownBase)/len(base), 1)
			})
		})
	}
}
