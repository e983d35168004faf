package scenario

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The work in the transfer time of scenarios/full.toml that the protocol requires.
const (
	rooflineUpdateCount  = 1400
	rooflineReplicaCount = 5 * rooflineUpdateCount
	// A unit downloads the model and uploads its blob, and the entry store sends four replicas.
	rooflineTransferCount = 6 * rooflineUpdateCount
	// Each holder hashes the blob, and its unit hashes the model and the blob.
	rooflineHashCount = rooflineReplicaCount + 2*rooflineUpdateCount
	// Each validator verifies an envelope and five attestations, each holder the envelope, and
	// the entry store an authorization and four attestations.
	rooflineSignatureCount = (7*6 + 5 + 5) * rooflineUpdateCount
)

// BenchmarkRoofline runs each kind of work of a full round alone, on all cores, and reports
// its seconds. cpu-s is their sum without write-s, which stores 14 GB in TMPDIR. On tmpfs the
// roofline is cpu-s plus write-s; on a disk it is the larger of the two.
func BenchmarkRoofline(b *testing.B) {
	schema, blob := newRooflineBlob()
	sums := make([]*aggregate.Sum, runtime.GOMAXPROCS(0))
	for index := range sums {
		sums[index] = aggregate.NewSum(schema)
		// These operations map the pages of both of its arrays.
		testutil.RequireNoError(b, errors.Join(sums[index].AddBlobs(protocol.Summand{Weight: 1}, blob), sums[index].Negate()))
	}
	key, message := testchain.DeriveKey("roofline", 0), make([]byte, 180)
	signature := key.Sign(message)
	steps := []rooflineStep{
		{"hash-s", rooflineHashCount, func(int, int) error { sha256.Sum256(blob); return nil }},
		{"tls-s", rooflineTransferCount, newTransferOperation(b, blob)},
		{"norm-s", rooflineReplicaCount, func(int, int) error { _, err := update.ComputeSquaredNorms(schema, blob); return err }},
		{"sum-s", rooflineReplicaCount, func(workerIndex, _ int) error { return sums[workerIndex].AddBlobs(protocol.Summand{Weight: 1}, blob) }},
		{"signature-s", rooflineSignatureCount, func(int, int) error { key.GetPublicKey().Verify(message, signature); return nil }},
	}
	for b.Loop() {
		var cpuSeconds float64
		for _, step := range steps {
			cpuSeconds += step.measureSeconds(b)
		}
		b.ReportMetric(cpuSeconds, "cpu-s")
		measureRoundWrite(b, "write-s", blob)
	}
}

// BenchmarkSustainedWrite repeats write-s with the period and retention of scenarios/full.toml.
// A virtual disk may write only the first round at full speed.
func BenchmarkSustainedWrite(b *testing.B) {
	const roundCount, period = 3, 45 * time.Second
	_, blob := newRooflineBlob()
	for b.Loop() {
		var directories []string
		var deletions errgroup.Group
		startTime := time.Now()
		for roundIndex := range roundCount {
			time.Sleep(time.Until(startTime.Add(time.Duration(roundIndex) * period)))
			if roundIndex >= 2 {
				expiredDirectory := directories[roundIndex-2]
				deletions.Go(func() error { return os.RemoveAll(expiredDirectory) })
			}
			directories = append(directories, measureRoundWrite(b, fmt.Sprintf("round%d-s", roundIndex+1), blob))
		}
		testutil.RequireNoError(b, deletions.Wait())
	}
}

func newRooflineBlob() (*protocol.Schema, []byte) {
	schema := &testchain.NewConfig(1).Schema
	schema.Tensors[0].Shape = []uint32{2_000_000}
	return schema, bytes.Repeat([]byte{1, 0}, schema.GetBlobSize()/2)
}

// measureRoundWrite writes the replicas of one round to a new directory, and returns its path.
func measureRoundWrite(b *testing.B, metricName string, blob []byte) string {
	directory := b.TempDir()
	rooflineStep{metricName, rooflineReplicaCount, func(_, index int) error {
		return writeDurableFile(filepath.Join(directory, strconv.Itoa(index)), blob)
	}}.measureSeconds(b)
	return directory
}

type rooflineStep struct {
	metricName     string
	operationCount int
	runOperation   func(workerIndex, operationIndex int) error
}

func (s rooflineStep) measureSeconds(b *testing.B) float64 {
	var workers errgroup.Group
	var startedCount atomic.Int64
	startTime := time.Now()
	for workerIndex := range runtime.GOMAXPROCS(0) {
		workers.Go(func() (err error) {
			for index := int(startedCount.Add(1)); index <= s.operationCount && err == nil; index = int(startedCount.Add(1)) {
				err = s.runOperation(workerIndex, index)
			}
			return err
		})
	}
	testutil.RequireNoError(b, workers.Wait())
	seconds := time.Since(startTime).Seconds()
	b.ReportMetric(seconds, s.metricName)
	return seconds
}

// newTransferOperation sends blob over persistent loopback connections with TLS.
func newTransferOperation(b *testing.B, blob []byte) func(int, int) error {
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The client reports a broken connection.
	}))
	b.Cleanup(server.Close)
	client := server.Client()
	client.Transport.(*http.Transport).MaxIdleConnsPerHost = runtime.GOMAXPROCS(0)
	return func(int, int) error {
		response, err := client.Post(server.URL, "application/octet-stream", bytes.NewReader(blob))
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
}

func writeDurableFile(path string, data []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
