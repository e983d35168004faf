package replication

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/blobfiles"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// offerBody records whether the peer asked for the blob.
type offerBody struct {
	io.ReadCloser
	wasRead atomic.Bool
}

func (b *offerBody) Read(buffer []byte) (int, error) {
	b.wasRead.Store(true)
	return b.ReadCloser.Read(buffer)
}

// sendOffer performs one transfer. The signature is valid for outcomeAttested only.
func (r *Replicator) sendOffer(ctx context.Context, offered *transfer) (protocol.Signature, outcome) {
	job, peer := offered.job, offered.link.peer
	file, err := r.options.Blobs.OpenBlob(blobfiles.NewEnvelopeKey(&job.envelope.Envelope))
	if err != nil {
		return protocol.Signature{}, r.reportFailure(ctx, offered, err)
	}
	body := &offerBody{ReadCloser: file} // The HTTP client closes it.
	header := http.Header{HeaderEnvelope: {FormatEnvelope(&job.envelope)}}
	size := int64(job.round.BlobSize)
	if content := r.compressOffer(offered, file.SectionReader); content != nil {
		_ = file.Close() // It was only read.
		size = content.Size()
		body.ReadCloser = io.NopCloser(io.NewSectionReader(content, 0, size))
		header.Set("Content-Encoding", EncodingHuffman)
	}
	expectsContinue := job.round.BlobSize >= minExpectContinueSize
	if expectsContinue {
		header.Set("Expect", "100-continue")
	}
	response, err := r.options.Peers.Fetch(ctx, peer, peers.Bulk, transport.Request{
		Method: http.MethodPut, Path: PathReplicas, Header: header, Body: body, ContentLength: size,
		// The response follows the drain of the socket buffer, which may hold the whole blob.
		StallTimeout: offered.getTimeout(),
	}, maxAttestationSize)
	code := protocol.GetErrorCode(err)
	hasWastedBlob := expectsContinue && body.wasRead.Load()
	if (code == protocol.CodeDuplicateUpdate || code == protocol.CodeRoundClosed) && !hasWastedBlob {
		return protocol.Signature{}, outcomeRefused
	}
	if err != nil {
		return protocol.Signature{}, r.reportFailure(ctx, offered, err)
	}
	signature, err := verifyAttestation(job, peer.DepotIndex, response)
	if err != nil {
		r.options.Logger.Warn("depot sent an invalid attestation", "depot", peer.DepotIndex, "unit", job.envelope.Envelope.Unit, "error", err)
		return protocol.Signature{}, outcomeInvalid
	}
	return signature, outcomeAttested
}

func (r *Replicator) reportFailure(ctx context.Context, failed *transfer, err error) outcome {
	r.options.Logger.DebugContext(ctx, "offer failed", "depot", failed.link.peer.DepotIndex, "unit", failed.job.envelope.Envelope.Unit, "error", err)
	return outcomeFailed
}

// verifyAttestation returns the signature in response if it covers the envelope of job and
// the norms that this store computed.
func verifyAttestation(job *job, depotIndex int, response []byte) (protocol.Signature, error) {
	attestation, err := protocol.Decode[Attestation](response)
	if err != nil {
		return protocol.Signature{}, err
	}
	snapshot := job.round.snapshot
	message := protocol.BuildAttestationMessage(snapshot.NetworkID, &job.envelope.Envelope, job.squaredNorms)
	if !snapshot.StoreKeys[depotIndex].Verify(message, attestation.Signature) {
		return protocol.Signature{}, protocol.Errorf(protocol.CodeInvalidSignature,
			"attestation with squared norms %v is not a signature on the expected norms %v", attestation.SquaredNorms, job.squaredNorms)
	}
	return attestation.Signature, nil
}
