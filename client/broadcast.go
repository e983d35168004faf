package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// StoreStatus is the unverified answer of one store or mirror to a status request.
type StoreStatus struct {
	// DepotIndex is -1 and Name is empty for a mirror. Name is the name of the depot.
	DepotIndex int
	Name, URL  string
	// Body is the JSON document of the status endpoint, unless Err is set.
	Body    []byte
	Latency time.Duration
	Err     error
}

// GetStatuses asks all stores or mirrors for their status, in parallel. The result is sorted by
// depot index.
func (c *Client) GetStatuses(ctx context.Context) []StoreStatus {
	return c.broadcastRequest(ctx, c.sources.listForRead(), maxFailoverTimeout, newStatusRequest)
}

// GetDepotStatuses is GetStatuses that also asks the stores of the roster if the client reads from
// mirrors, unless all of those are directories. Only such an answer can be attributed to a depot.
func (c *Client) GetDepotStatuses(ctx context.Context) []StoreStatus {
	sources := c.sources.listForRead()
	if slices.ContainsFunc(c.sources.mirrors, func(mirror source) bool { return !strings.HasPrefix(mirror.target.URL, "file:") }) {
		stores := c.sources.listStores(c.sources.depotOrder, 0, c.sources.readKey)
		sources = append(slices.DeleteFunc(sources, func(mirror source) bool {
			return slices.ContainsFunc(stores, func(store source) bool { return store.target.URL == mirror.target.URL })
		}), stores...)
	}
	return c.broadcastRequest(ctx, sources, maxFailoverTimeout, newStatusRequest)
}

func newStatusRequest() httpclient.Request { return httpclient.Request{Path: httpapi.PathStatus} }

// SubmitProposal sends proposal to all stores. It succeeds if three depots accept it, so that an
// honest one forwards it to the validators; with fewer mirrors, all must accept it. The
// Governance object of a later view shows whether it has committed. A replacement or rollback of the
// model is sent only after five depots have attested that they hold its files.
func (c *Client) SubmitProposal(ctx context.Context, proposal *protocol.SignedProposal) (err error) {
	if proposal.Proposal.Action.GetInstalledModel() != nil {
		if proposal, err = c.attestProposal(ctx, proposal); err != nil {
			return fmt.Errorf("%w: %w", ErrNotSubmitted, err)
		}
	}
	return c.postToAll(ctx, httpapi.PathProposals, protocol.Encode(proposal))
}

// SubmitEvaluation is SubmitProposal for the verdict of an evaluator. Release.Review of a later view shows its commit.
func (c *Client) SubmitEvaluation(ctx context.Context, evaluation *protocol.SignedEvaluation) error {
	return c.postToAll(ctx, httpapi.PathEvaluations, protocol.Encode(evaluation))
}

func (c *Client) postToAll(ctx context.Context, path string, body []byte) error {
	_, err := c.submitToAll(ctx, maxFailoverTimeout, func() httpclient.Request {
		return httpclient.Request{
			Method: http.MethodPost, Path: path, Header: http.Header{"Content-Type": {httpapi.ContentTypeCBOR}},
			Body: bytes.NewReader(body),
		}
	})
	return err
}

// StageModel sends the model file of a ReplaceModel or AddTask proposal to all stores, and returns the number
// of depots that accepted it. It fails like SubmitProposal, which follows it.
func (c *Client) StageModel(ctx context.Context, proposal *protocol.SignedProposal, modelFile []byte) (depotCount int, err error) {
	model := proposal.Proposal.Action.GetInstalledModel()
	if model == nil {
		return 0, protocol.Errorf(protocol.CodeInvalidValue, "proposal installs no model")
	}
	if err := protocol.CheckHash("model file", protocol.HashBytes(modelFile), model.Model); err != nil {
		return 0, err
	}
	return c.submitToAll(ctx, computeStagingTimeout(proposal), func() httpclient.Request {
		return c.newStagingRequest(proposal, modelFile)
	})
}

// submitToAll broadcasts a request, and trusts an acceptance or a refusal of three depots.
func (c *Client) submitToAll(ctx context.Context, stallTimeout time.Duration, newRequest func() httpclient.Request) (acceptedCount int, err error) {
	var all, accepted []source
	refused := map[protocol.ErrorCode][]source{}
	var failures []error
	for _, response := range c.broadcastRequest(ctx, c.sources.listForRead(), stallTimeout, newRequest) {
		responder := source{target: transport.Target{URL: response.URL}, depotIndex: response.DepotIndex}
		all = append(all, responder)
		if response.Err == nil {
			accepted = append(accepted, responder)
			continue
		}
		failures = append(failures, &SourceError{URL: response.URL, DepotIndex: response.DepotIndex, Err: response.Err})
		code := getResponseCode(response.Err)
		refused[code] = append(refused[code], responder)
	}
	quorum, acceptedCount := min(c.GetCommittee().GetWeakQuorum(), countGroups(all)), countGroups(accepted)
	if acceptedCount >= quorum {
		return acceptedCount, nil
	}
	for _, failure := range failures {
		if code := getResponseCode(failure); code != "" && !code.IsRetryable() && countGroups(refused[code]) >= quorum {
			return acceptedCount, fmt.Errorf("%w: %w", ErrRefused, failure)
		}
	}
	return acceptedCount, c.summarizeFailures(fmt.Sprintf("%d of the required %d depots accepted", acceptedCount, quorum), failures)
}

// broadcastRequest returns the response of each of sources. Once five depots have accepted a request that is
// no GET, the others have half of the time until the deadline of ctx, so two slow depots cause no timeout.
// They keep that time, and at least stallTimeout, because two of the five may have lied.
func (c *Client) broadcastRequest(ctx context.Context, sources []source, stallTimeout time.Duration, newRequest func() httpclient.Request) []StoreStatus {
	roster := &c.network.Genesis.Depots
	if view := c.GetView(); view != nil {
		roster = &view.Roster
	}
	slices.SortStableFunc(sources, func(a, b source) int { return a.depotIndex - b.depotIndex })
	responses := make([]StoreStatus, len(sources))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline, hasDeadline := ctx.Deadline()
	needsGrace := hasDeadline && cmp.Or(newRequest().Method, http.MethodGet) != http.MethodGet
	var accepted []source
	var graceTimer *notify.ActiveTimer
	hedge.Quorum[source, []byte]{
		Sources: sources, AnswerCount: len(sources),
		Ask: func(ctx context.Context, asked source) ([]byte, error) {
			request := newRequest()
			sendDuration := time.Duration(request.ContentLength/minBroadcastRate) * time.Second
			ctx, cancel := notify.WithActiveTimeout(ctx, 4*stallTimeout+sendDuration)
			defer cancel()
			return c.requestBody(ctx, asked, &timeouts{stall: stallTimeout}, request, httpapi.MaxProofSize)
		},
		OnOutcome: func(ended *hedge.Outcome[source, []byte]) {
			response := &responses[slices.Index(sources, ended.Source)]
			response.Body, response.Err, response.Latency = ended.Value, ended.Err, ended.Duration
			if response.DepotIndex, response.URL = ended.Source.depotIndex, ended.Source.target.URL; response.DepotIndex >= 0 {
				response.Name = roster[response.DepotIndex].Name
			}
			if ended.Err == nil && needsGrace {
				if accepted = append(accepted, ended.Source); countGroups(accepted) >= c.GetCommittee().GetQuorum() {
					graceTimer, needsGrace = notify.StartActiveTimer(max(time.Until(deadline)/2, stallTimeout), cancel), false
				}
			}
		},
	}.Run(ctx)
	if graceTimer != nil {
		graceTimer.Stop()
	}
	return responses
}
