package replication

import (
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

func newTestJob() (*job, *testchain.Ledger) {
	ledger := testchain.NewLedger(testchain.NewFixture(testchain.Options{}))
	snapshot := ledger.AppendNext().Snapshot
	certificate := ledger.CertifyUpdates(1)[0].Update
	return &job{round: &Round{snapshot: snapshot}, envelope: certificate.Envelope, squaredNorms: certificate.SquaredNorms}, ledger
}

func FuzzParseEnvelope(f *testing.F) {
	job, _ := newTestJob()
	f.Add(FormatEnvelope(&job.envelope))
	f.Add("")
	f.Add("gA==")
	f.Fuzz(func(t *testing.T, value string) {
		envelope, err := ParseEnvelope(value)
		if err != nil {
			testchain.RequireCode(t, err, protocol.CodeMalformed)
		} else if envelope.Verify(job.round.snapshot.NetworkID) == nil && *envelope != job.envelope {
			t.Fatalf("envelope %+v verifies, but was never signed", envelope)
		}
	})
}

func FuzzVerifyAttestation(f *testing.F) {
	job, ledger := newTestJob()
	signAttestation := func(depotIndex int, squaredNorms []uint64) Attestation {
		message := protocol.BuildAttestationMessage(ledger.Network.ID, &job.envelope.Envelope, squaredNorms)
		return Attestation{SquaredNorms: squaredNorms, Signature: ledger.StoreKeys[depotIndex].Sign(message)}
	}
	expected := signAttestation(1, job.squaredNorms)
	f.Add(protocol.Encode(expected))
	f.Add(protocol.Encode(signAttestation(2, job.squaredNorms)))
	f.Add(protocol.Encode(signAttestation(1, append(slices.Clone(job.squaredNorms), 0))))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, response []byte) {
		signature, err := verifyAttestation(job, 1, response)
		if err == nil && signature != expected.Signature {
			t.Fatalf("response %x was accepted as the attestation of depot 1", response)
		}
		if err != nil && slices.Equal(response, protocol.Encode(expected)) {
			t.Fatalf("valid attestation was refused: %v", err)
		}
	})
}
