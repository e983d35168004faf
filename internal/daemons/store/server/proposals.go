package server

import (
	"cmp"
	"io"
	"net/http"
	"sync"

	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// proposalDecoder admits the proposals of anonymous clients one at a time, because a decoded one
// takes several times the memory of its encoding. The zero value is ready.
type proposalDecoder struct{ mutex httpserver.AddressMutex }

// decodeProposal returns the proposal in data. The caller calls unlockOnce, any number of times, once it
// has checked the signatures or has dropped the proposal.
func (d *proposalDecoder) decodeProposal(request *http.Request, data []byte) (_ *protocol.SignedProposal, unlockOnce func(), _ error) {
	unlock, err := d.mutex.Lock(request.Context())
	if err != nil {
		return nil, func() {}, err
	}
	proposal, err := protocol.Decode[protocol.SignedProposal](data)
	return proposal, sync.OnceFunc(unlock), err
}

func (h *LedgerHandlers) acceptProposal(writer http.ResponseWriter, request *http.Request) error {
	body, untrackBody := httpserver.TrackRequestBody(request)
	defer untrackBody()
	data, err := httpclient.ReadLimited(body, protocol.MaxProposalSize)
	if err != nil {
		return err
	}
	proposal, unlockOnce, err := h.proposals.decodeProposal(request, data)
	defer unlockOnce()
	if err != nil {
		return err
	}
	if err := h.ledger.CheckProposal(proposal); err != nil {
		return err
	}
	if err := h.submitter.Submit(protocol.Entry{Proposal: proposal}); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusAccepted)
	return nil
}

func (h *LedgerHandlers) acceptEvaluation(writer http.ResponseWriter, request *http.Request) error {
	data, err := httpclient.ReadLimited(request.Body, protocol.MaxEvaluationSize)
	if err != nil {
		return err
	}
	signed, err := protocol.Decode[protocol.SignedEvaluation](data)
	if err != nil {
		return err
	}
	snapshot := h.ledger.GetLatestSnapshot()
	err = cmp.Or(snapshot.CheckEvaluation(&signed.Evaluation), signed.VerifySignature(snapshot.NetworkID))
	if err != nil {
		return err
	}
	if err := h.submitter.Submit(protocol.Entry{Evaluation: signed}); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusAccepted)
	return nil
}

func (h *ModelHandlers) stageModel(writer http.ResponseWriter, request *http.Request, hash protocol.Hash) error {
	body, untrackBody := httpserver.TrackRequestBody(request)
	defer untrackBody()
	frame, err := protocol.ReadFrame(body, protocol.MaxProposalSize)
	if err != nil && protocol.GetErrorCode(err) == "" {
		return protocol.Errorf(protocol.CodeTruncated, "body does not start with a complete proposal frame: %v", err)
	} else if err != nil {
		return err
	}
	proposal, unlockOnce, err := h.proposals.decodeProposal(request, frame)
	defer unlockOnce()
	if err == nil {
		err = h.Ledger.GetSnapshot().CheckStagingSignatures(proposal)
	}
	if unlockOnce(); err != nil {
		return err
	}
	untrackBody()
	content, untrackContent := httpserver.TrackSignedBody(request)
	defer untrackContent()
	attestation, err := h.ModelSyncer.StageModel(proposal, hash, stagedContent{content, request, hash})
	if attestation != nil {
		httpserver.WriteValue(writer, httpserver.CacheNever, attestation)
	} else if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

// stagedContent is the rest of a request of stageModel, whose proposal is verified. A model arrives
// without the rate limit of anonymous clients.
type stagedContent struct {
	body    io.Reader
	request *http.Request
	hash    protocol.Hash
}

func (c stagedContent) Read(buffer []byte) (int, error) {
	httpserver.ProtectConnection(c.request, protocol.PublicKey(c.hash))
	return c.body.Read(buffer)
}
