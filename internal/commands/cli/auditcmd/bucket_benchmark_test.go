//go:build external

package auditcmd_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/s3test"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// BenchmarkArchiveLocations writes and audits the same rounds in a directory and in a bucket.
func BenchmarkArchiveLocations(b *testing.B) {
	b.Chdir(b.TempDir())
	s3test.StartServer(b)
	for _, size := range []struct {
		name                                    string
		roundCount, updateCount, parameterCount int
	}{{"small", 40, 10, 2000}, {"large", 4, 1400, 2_000_000}} {
		config := testchain.NewConfig(size.updateCount)
		config.Schema.Tensors[0].Shape = []uint32{uint32(size.parameterCount)}
		config.Schema.Groups[0].Encoding = testutil.RequireValue(protocol.ParseEncoding("1bit/8"))
		history := testhistory.New(testchain.Options{UnitCount: size.updateCount, Config: config})
		for range size.roundCount {
			history.AppendRound(testhistory.Round{UpdatesPerBlock: 14})
		}
		testutil.RequireNoError(b, os.WriteFile("genesis.json", testutil.RequireValue(history.Network.FormatFile()), 0o600))
		var responses sync.Map // The encoding of the responses is not measured.
		store := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, isCached := responses.Load(request.URL.Path)
			if !isCached {
				body, _ = responses.LoadOrStore(request.URL.Path, history.GetResponse(request.URL.Path))
			}
			if body.([]byte) == nil {
				writer.WriteHeader(http.StatusNotFound)
			}
			_, _ = writer.Write(body.([]byte))
		}))
		b.Cleanup(store.Close)
		runCommand := func(b *testing.B, format string, arguments ...any) {
			var output clitest.LockedBuilder
			if clitest.Run(b.Context(), strings.Fields(fmt.Sprintf(format, arguments...)), &output, &output) != 0 {
				b.Fatal(output.String())
			}
		}
		// This fills the cache, and outlasts the slow first writes of the server.
		runCommand(b, "archive --store %s --output %s", store.URL, formatLocation("warm-up-"+size.name))
		for _, kind := range [][2]string{{"continuous", "--follow"}, {"export", ""}} {
			for _, storage := range [][2]string{{"directory", ""}, {"bucket", formatLocation("")}} {
				name := size.name + "/" + kind[0] + "/" + storage[0]
				location := storage[1] + name + "/0"
				b.Run(name+"/write", func(b *testing.B) {
					for index := 0; b.Loop(); index++ {
						location = fmt.Sprint(storage[1], name, "/", index)
						runCommand(b, "archive --store %s --last-round %d --output %s %s", store.URL, size.roundCount, location, kind[1])
					}
				})
				b.Run(name+"/audit", func(b *testing.B) {
					for b.Loop() {
						runCommand(b, "audit --archive %s", location)
					}
				})
			}
		}
	}
}
