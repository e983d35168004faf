package replication

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/ciderlane/fedledger/internal/blobfiles"
	"github.com/ciderlane/fedledger/internal/flow"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// offerBody counts the bytes that the peer asks for.
type offerBody struct {
	io.Reader
	io.Closer
	sentSize *atomic.Int64
}

func (b *offerBody) Read(buffer []byte) (int, error) {
	size, err := b.Reader.Read(buffer)
	b.sentSize.Add(int64(size))
	return size, err
}

// newOfferRequest returns the request that offers body, the uncompressed blob of envelope.
func newOfferRequest(round *Round, envelope *protocol.SignedEnvelope, body io.Reader) transport.Request {
	header := http.Header{HeaderEnvelope: {FormatEnvelope(envelope)}}
	if round.BlobSize >= minExpectContinueSize {
		header.Set("Expect", "100-continue")
	}
	return transport.Request{Method: http.MethodPut, Path: PathReplicas, Header: header, Body: body, ContentLength: int64(round.BlobSize)}
}

// sendOffer performs one transfer. The signature is valid for outcomeAttested only.
func (r *Replicator) sendOffer(ctx context.Context, offered *transfer) (protocol.Signature, outcome) {
	job, peer := offered.job, offered.link.peer
	file, err := r.options.Blobs.OpenBlob(blobfiles.NewEnvelopeKey(&job.envelope.Envelope))
	if err != nil {
		return protocol.Signature{}, r.reportFailure(ctx, offered, err)
	}
	body := &offerBody{Reader: file, Closer: file, sentSize: &offered.sentSize} // The HTTP client closes it.
	request := newOfferRequest(job.round, &job.envelope, body)
	// The response follows the drain of the socket buffer, which may hold the whole blob.
	request.StallTimeout = offered.getTimeout()
	if content := r.compressOffer(offered, file.SectionReader); content != nil {
		body.Reader, request.ContentLength = io.NewSectionReader(content, 0, content.Size()), content.Size()
		request.Header.Set("Content-Encoding", EncodingHuffman)
	}
	paced := r.options.Pacer.OpenTransfer(flow.TransferSpec{Class: flow.ClassReplica, Size: int(request.ContentLength)})
	defer paced.Close()
	body.Reader = paced.PaceReader(ctx, body.Reader)
	response, err := r.options.Peers.Fetch(ctx, peer, peers.Bulk, request, maxAttestationSize)
	code := protocol.GetErrorCode(err)
	hasWastedBlob := request.Header.Get("Expect") != "" && offered.sentSize.Load() > 0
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
