package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// ErrNotSubmitted is matched by an error of SubmitProposal after which no depot has received enough signatures to commit the proposal.
var ErrNotSubmitted = errors.New("the proposal was not submitted")

// newFileStagingRequest returns the request that stages the file with hash of the model that proposal installs,
// unless the store has it. It holds too few signatures for a store to commit the proposal.
func (c *Client) newFileStagingRequest(
	proposal *protocol.SignedProposal, hash protocol.Hash, file *io.SectionReader,
) httpclient.Request {
	frame := protocol.AppendFrame(nil, protocol.Encode(&protocol.SignedProposal{
		Proposal: proposal.Proposal, Signatures: proposal.Signatures[:min(len(proposal.Signatures), c.GetCommittee().GetWeakQuorum())],
	}))
	return httpclient.Request{
		Method: http.MethodPut, Path: httpapi.FormatModelPath(hash),
		Body: io.MultiReader(bytes.NewReader(frame), file), ContentLength: int64(len(frame)) + file.Size(),
	}
}

// newStagingRequest is newFileStagingRequest for the model file.
func (c *Client) newStagingRequest(proposal *protocol.SignedProposal, modelFile []byte) httpclient.Request {
	file := io.NewSectionReader(bytes.NewReader(modelFile), 0, int64(len(modelFile)))
	return c.newFileStagingRequest(proposal, proposal.Proposal.Action.GetInstalledModel().Model, file)
}

// attestProposal fails unless five depots attest the model that proposal installs. From protocol
// version 2, it returns a copy of proposal with their attestations.
func (c *Client) attestProposal(ctx context.Context, proposal *protocol.SignedProposal) (*protocol.SignedProposal, error) {
	result, err := c.Sync(ctx)
	if err != nil {
		return nil, err
	}
	var attestations protocol.MultiSignature
	var failures []error
	message := proposal.Proposal.BuildStagingMessage(c.network.ID)
	for _, response := range c.broadcastRequest(ctx, c.sources.listForRead(), maxFailoverTimeout, func() httpclient.Request { return c.newStagingRequest(proposal, nil) }) {
		if response.Err != nil {
			failures = append(failures, &SourceError{URL: response.URL, DepotIndex: response.DepotIndex, Err: response.Err})
		} else if signature, err := protocol.Decode[protocol.Signature](response.Body); err == nil {
			for depotIndex, depot := range result.View.Roster.All() { // The depot behind a mirror is unknown.
				if depot.StoreKey.Verify(message, *signature) {
					attestations = attestations.Add(depotIndex, *signature)
				}
			}
		}
	}
	if count := attestations.Signers.Len(); count < c.GetCommittee().GetQuorum() {
		description := fmt.Sprintf("%d of the required %d depots hold the model", count, c.GetCommittee().GetQuorum())
		if len(failures) == 0 && len(c.sources.mirrors) > 0 {
			return nil, fmt.Errorf("%s: %w: only the named stores are asked; name stores of %d depots as mirrors or with --store", description, ErrUnavailable, c.GetCommittee().GetQuorum())
		}
		return nil, c.summarizeFailures(description, failures)
	}
	attested := *proposal
	if result.View.GetState().Version > protocol.Version1 {
		attested.Attestations = &attestations
	}
	return &attested, nil
}
