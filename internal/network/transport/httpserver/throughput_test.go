package httpserver_test

import (
	"bytes"
	"io"
	"net/http"
	"syscall"
	"testing"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func getCPUSeconds(t testing.TB) float64 {
	var usage syscall.Rusage
	testutil.RequireNoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

// BenchmarkUpload reports the CPU time of sender and receiver together.
func BenchmarkUpload(b *testing.B) {
	blob := make([]byte, 2_000_000)
	target, _ := startServerOnStack(b, transport.Stack{}, httpserver.Options{}, func(_ http.ResponseWriter, request *http.Request) error {
		_, err := io.Copy(io.Discard, request.Body)
		return err
	})
	client, startSeconds := httpclient.New(transport.Stack{}, httpclient.Options{}), getCPUSeconds(b)
	defer client.Close()
	b.SetBytes(int64(len(blob)))
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := client.Fetch(b.Context(), target, httpclient.Request{Method: http.MethodPut, Body: bytes.NewReader(blob)}, 0); err != nil {
				b.Error(err)
			}
		}
	})
	b.ReportMetric((getCPUSeconds(b)-startSeconds)*1e9/float64(b.N)/float64(len(blob)), "cpu-s/GB")
}
