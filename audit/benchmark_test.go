package audit

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// startFullSizeServer serves rounds of 1,400 updates from 20,000 units. It caches its responses,
// so that their encoding is not measured.
func startFullSizeServer(b *testing.B, roundCount int, parameterCount uint32, encoding protocol.Encoding) (*testhistory.History, string) {
	config := testchain.NewConfig(2000)
	config.Schema.Tensors[0].Shape = []uint32{parameterCount}
	config.Schema.Groups[0].Encoding = encoding
	history := testhistory.New(testchain.Options{UnitCount: 20_000, Config: config})
	for range roundCount {
		history.AppendRound(testhistory.Round{UpdateCount: 1400, UpdatesPerBlock: 14})
	}
	var responses sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, isCached := responses.Load(request.URL.Path)
		if !isCached {
			body, _ = responses.LoadOrStore(request.URL.Path, history.GetResponse(request.URL.Path))
		}
		_, _ = writer.Write(body.([]byte))
	}))
	b.Cleanup(server.Close)
	return history, server.URL
}

// measureSignatureRoofline returns the time in which all cores verify signatureCount signatures.
func measureSignatureRoofline(signatureCount uint64) time.Duration {
	key, message := testchain.DeriveKey("roofline", 0), make([]byte, 180)
	publicKey, signature := key.GetPublicKey(), key.Sign(message)
	jobs := make(chan protocol.Signature, signatureCount)
	for range signatureCount {
		jobs <- signature
	}
	close(jobs)
	var workers sync.WaitGroup
	startTime := time.Now()
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for signature := range jobs {
				publicKey.Verify(message, signature)
			}
		})
	}
	workers.Wait()
	return time.Since(startTime)
}

func BenchmarkLedgerOnly(b *testing.B) {
	history, url := startFullSizeServer(b, 40, 300, protocol.EncodingInt8)
	runAudit(b, history, Options{IsLedgerOnly: true}, url)
	var roofline time.Duration
	for b.Loop() {
		result := runAudit(b, history, Options{IsLedgerOnly: true}, url)
		if result.err != nil {
			b.Fatal(result.err)
		}
		b.StopTimer()
		roofline += measureSignatureRoofline(result.SignatureCount)
		b.StartTimer()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(roofline), "x-roofline")
}

// BenchmarkFullRound holds 2.8 GB of blobs in memory.
func BenchmarkFullRound(b *testing.B) {
	history, url := startFullSizeServer(b, 1, 2_000_000, protocol.EncodingInt8)
	for b.Loop() {
		result := runAudit(b, history, Options{}, url)
		result.requireRounds(b, 1)
		b.SetBytes(int64(result.BlobBytes))
	}
}

// BenchmarkCompactRounds measures consecutive rounds of the default encoding, and the size of their archive.
func BenchmarkCompactRounds(b *testing.B) {
	const roundCount = 8
	history, url := startFullSizeServer(b, roundCount, 2_000_000, testutil.RequireValue(protocol.ParseEncoding("1bit/8")))
	directory := filepath.Join(b.TempDir(), "archive")
	measure := func(name string, auditRounds func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				testutil.RequireNoError(b, auditRounds())
			}
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N*roundCount), "s/round")
		})
	}
	measure("follow", func() error {
		lightClient := openClient(b, history, client.Options{Mirrors: []string{url}})
		defer lightClient.Close()
		removalErr := os.RemoveAll(directory)
		_, err := FollowExport(b.Context(), lightClient, directory, Options{LastRound: roundCount})
		return cmp.Or(removalErr, err)
	})
	measure("archive", func() error { return runAudit(b, history, Options{IsArchive: true}, directory).err })
	measure("network", func() error { return runAudit(b, history, Options{}, url).err })
	for _, kind := range []string{"packs", "models", "segments", "objects"} {
		var size int64
		paths := listFiles(b, filepath.Join(directory, "v1", kind))
		for _, path := range paths {
			size += testutil.RequireValue(os.Stat(path)).Size()
		}
		b.Logf("%s: %d files and %d bytes for %d rounds", kind, len(paths), size, roundCount)
	}
}
