package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// ParseReceipt parses the JSON file of a receipt without verifying it.
func ParseReceipt(data []byte) (*protocol.Receipt, error) {
	return parseJSONFile("receipt file", protocol.ReceiptVersion, data, func(receipt *protocol.Receipt) uint64 { return receipt.Version })
}

// VerifyReceipt checks offline that receipt proves a saved update in network.
func VerifyReceipt(network *protocol.Network, receipt *protocol.Receipt) error {
	return markInvalid(checkpoint.VerifyReceiptOffline(network, receipt))
}

// GetReceipt returns a new receipt for the update that unit has saved in round.
func (c *Client) GetReceipt(ctx context.Context, round uint64, unit protocol.PublicKey) (*protocol.Receipt, error) {
	if _, err := c.requireView(ctx); err != nil {
		return nil, err
	}
	response, err := fetchProvenValue(ctx, c, c.sources.listForUpload(round, unit), httpapi.FormatReceiptPath(round, unit),
		func(ctx context.Context, store source, limits *timeouts, response *httpapi.ReceiptResponse) error {
			if response.Receipt == nil {
				return fmt.Errorf("store has no update of unit %s in round %d", unit, round)
			}
			return c.adoptReceipt(ctx, store, limits, response, round, unit)
		})
	if err != nil {
		return nil, err
	}
	return response.Receipt, nil
}

// adoptReceipt verifies that response has a receipt of unit in round, in the log of the view.
func (c *Client) adoptReceipt(ctx context.Context, store source, limits *timeouts, response *httpapi.ReceiptResponse,
	round uint64, unit protocol.PublicKey,
) error {
	receipt := response.Receipt
	if committed := &receipt.Certificate.Envelope.Envelope; committed.Round != round || committed.Unit != unit {
		return markInvalid(fmt.Errorf("receipt is for unit %s in round %d", committed.Unit, committed.Round))
	}
	if err := c.verifyNewReceipt(ctx, receipt); err != nil {
		return err
	}
	return c.adoptCheckpoint(ctx, store, limits, &Statement{Checkpoint: receipt.Checkpoint, Transitions: receipt.Transitions}, response.Consistency)
}

// startReceiptPoll ensures that a long poll is open at store, and returns a channel that is
// closed when it has ended.
func (s *submission) startReceiptPoll(ctx context.Context, store source) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ended, isStarted := s.polls[store]; isStarted {
		if !notify.IsClosed(ended) {
			return ended
		}
	}
	ended := make(chan struct{})
	s.polls[store] = ended
	s.pollGroup.Go(func() {
		defer close(ended)
		s.runReceiptPoll(ctx, store)
		s.startContinuousPoll(ctx)
	})
	return ended
}

// startContinuousPoll keeps one long poll open until ctx ends, at each depot in turn. The update
// may commit at any time, while the uploading goroutine pauses or waits for a slow depot.
func (s *submission) startContinuousPoll(ctx context.Context) {
	s.continuousPollOnce.Do(func() {
		s.pollGroup.Go(func() {
			for attemptCount := 0; ; {
				for _, store := range s.client.sources.listForUpload(s.envelope.Round, s.envelope.Unit) {
					attemptCount++
					if notify.WaitForDuration(ctx, computeBackoff(attemptCount, maxBackoff)) != nil {
						return
					}
					<-s.startReceiptPoll(ctx, store)
				}
			}
		})
	})
}

// runReceiptPoll sends one long poll to store. It returns with ctx alive only after a failure or a denial.
func (s *submission) runReceiptPoll(ctx context.Context, store source) {
	if s.hasDenied(store) {
		return
	}
	if err := s.pollReceipt(ctx, store, s.client.newTimeouts()); isFatal(err) {
		s.finish(nil, err)
	} else if err != nil && ctx.Err() == nil {
		_ = s.client.recordFailure(store, err)
		s.syncAfterKeyMismatch(err)
	}
}

// pollReceipt finishes the submission if store serves a valid outcome.
func (s *submission) pollReceipt(ctx context.Context, store source, limits *timeouts) error {
	path := fmt.Sprintf("%s?%s=%d", httpapi.FormatReceiptPath(s.envelope.Round, s.envelope.Unit),
		httpapi.QueryKnownSize, s.client.GetView().Checkpoint.Checkpoint.Size)
	s.renewalOnce.Do(func() { s.pollGroup.Go(s.renewReceiptPolls) })
	var response *httpapi.ReceiptResponse
	err := s.openRequests.runRequest(ctx, store, func(ctx context.Context) (err error) {
		response, err = requestProof[httpapi.ReceiptResponse](ctx, s.client, store, limits,
			httpclient.Request{Path: path, ResponseTimeout: httpapi.MaxLongPollDuration + limits.stall})
		return err
	})
	switch {
	case err != nil:
		return err
	case response.Receipt != nil:
		return s.acceptReceipt(ctx, store, limits, response)
	case response.Closed != nil:
		return s.acceptClosing(ctx, store, limits, response)
	default:
		return markInvalid(errors.New("receipt response has neither a receipt nor a head"))
	}
}

func (s *submission) acceptReceipt(ctx context.Context, store source, limits *timeouts, response *httpapi.ReceiptResponse) error {
	receipt := response.Receipt
	committed := &receipt.Certificate.Envelope.Envelope
	if err := s.client.adoptReceipt(ctx, store, limits, response, s.envelope.Round, s.envelope.Unit); err != nil {
		return err
	}
	if s.update != nil && *committed != *s.envelope {
		s.finish(nil, fmt.Errorf("%w: %w", ErrRefused, protocol.Errorf(protocol.CodeDuplicateUpdate,
			"round %d has committed another update of unit %s, with blob %s", committed.Round, committed.Unit, committed.Blob)))
		return nil
	}
	s.finishOnce.Do(func() {
		s.receipt = receipt
		s.penalizeDenials()
		s.client.emitEvent(store, Event{Kind: EventReceipt, Round: committed.Round, Receipt: receipt})
	})
	s.cancel()
	return nil
}

// refreshKeys syncs if the keys of the view may be retired.
func (c *Client) refreshKeys(ctx context.Context) (err error) {
	if !c.isFollowingLedger(c.GetView()) {
		_, err = c.Sync(ctx)
	}
	return err
}

// verifyNewReceipt checks receipt, and adds the transitions that make it self-contained.
func (c *Client) verifyNewReceipt(ctx context.Context, receipt *protocol.Receipt) error {
	if err := c.refreshKeys(ctx); err != nil {
		return err
	}
	verifySignatures := func() error {
		receipt.Transitions = c.GetView().Transitions
		return c.signatures.verifyCheckpoint(c.network.ID, checkpoint.NewValidatorHistory(c.network, receipt.Transitions...), &receipt.Checkpoint)
	}
	err := verifySignatures()
	if err != nil {
		// A later round may have opened with new validators, which signed the checkpoint.
		if _, syncErr := c.Sync(ctx); isFatal(syncErr) {
			return syncErr
		}
		err = verifySignatures()
	}
	if err == nil {
		err = checkpoint.CheckReceiptProofs(receipt)
	}
	return markInvalid(err)
}

// adoptCheckpoint ties a signed checkpoint to the stored one, and stores the larger. It needs no
// request if consistencyProof links them.
func (c *Client) adoptCheckpoint(ctx context.Context, prover source, limits *timeouts, statement *Statement, consistencyProof []protocol.Hash) error {
	if err := c.viewLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.viewLock.Release(1)
	view := *c.GetView()
	storedLog, log := view.Checkpoint.Checkpoint, statement.Checkpoint.Checkpoint
	if log.Size <= storedLog.Size {
		return c.proveExtension(ctx, c.listHedgedProvers(prover), limits, statement, view.getStatement(), nil)
	}
	// A concurrent sync may have retired a signer, and loadView would then refuse the stored view.
	if len(view.Transitions) != len(statement.Transitions) {
		if err := checkpoint.NewValidatorHistory(c.network, view.Transitions...).VerifyCheckpoint(c.network.ID, &statement.Checkpoint); err != nil {
			return markInvalid(err)
		}
	}
	if err := c.proveExtension(ctx, c.listHedgedProvers(prover), limits, view.getStatement(), statement, consistencyProof); err != nil {
		return err
	}
	view.Checkpoint = statement.Checkpoint
	return c.storeView(&view)
}
