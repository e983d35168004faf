package scenario

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"runtime"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// BenchmarkCompactRoofline is BenchmarkRoofline for scenarios/compact.toml. It adds the requests of
// the check-ins, and leaves out handshakes and the coding of patches. write-s stores 0.25 GB.
func BenchmarkCompactRoofline(b *testing.B) {
	const unitCount, sampledCount, patchSize, headSize = 20_000, 2000, 220_000, 3000
	schema, modelCopy := newRooflineBlob()
	schema.Groups[0].Encoding = protocol.EncodingSliced8
	blob := bytes.Repeat([]byte{1, 0}, schema.GetBlobSize()/2)
	sums := make([]*aggregate.Sum, runtime.GOMAXPROCS(0))
	for index := range sums {
		sums[index] = aggregate.NewSum(schema)
		testutil.RequireNoError(b, errors.Join(sums[index].AddBlobs(protocol.Summand{Weight: 1}, blob), sums[index].Negate()))
	}
	key, message := testchain.DeriveKey("roofline", 0), make([]byte, 180)
	publicKey, signature := key.GetPublicKey(), key.Sign(message)
	const attestationCount = (7*5 + 4) * rooflineUpdateCount
	steps := []rooflineStep{
		{"blob-hash-s", rooflineReplicaCount + rooflineUpdateCount, func(int, int) error { sha256.Sum256(blob); return nil }},
		{"copy-hash-s", sampledCount, func(int, int) error { sha256.Sum256(modelCopy); return nil }},
		{"blob-tls-s", rooflineReplicaCount, newTransferOperation(b, blob)},
		{"patch-tls-s", sampledCount, newTransferOperation(b, modelCopy[:patchSize])},
		{"check-in-s", unitCount, newTransferOperation(b, modelCopy[:headSize])},
		{"norm-s", rooflineReplicaCount, func(int, int) error { _, err := update.ComputeSquaredNorms(schema, blob); return err }},
		{"sum-s", rooflineReplicaCount, func(workerIndex, _ int) error { return sums[workerIndex].AddBlobs(protocol.Summand{Weight: 1}, blob) }},
		{"signature-s", rooflineSignatureCount - attestationCount, func(int, int) error { publicKey.Verify(message, signature); return nil }},
		{"attestation-s", attestationCount, func(int, int) error { publicKey.VerifyWithTable(message, signature); return nil }},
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
