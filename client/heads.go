package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// signedHead is a validly signed head that is not yet tied to the stored checkpoint.
type signedHead struct {
	source      source
	head        *protocol.Head
	transitions []protocol.Transition
	arrivalTime time.Time
	// requestDuration is zero for a long poll.
	requestDuration time.Duration
	// prefixes holds the checkpoints that head provably extends.
	prefixes []protocol.Checkpoint
	// extension is unverified. A part that does not verify is requested separately.
	extension httpapi.HeadExtension
	// isAnonymous tells that head came without TLS. It may come from anyone, so it is no answer of source.
	isAnonymous bool
}

func (h *signedHead) getLog() protocol.Checkpoint { return h.head.Checkpoint.Checkpoint }

func (h *signedHead) getRound() uint64 { return h.head.Last.State.Round.Number }

func (h *signedHead) hasPrefix(log protocol.Checkpoint) bool {
	return log == h.getLog() || slices.Contains(h.prefixes, log)
}

func (h *signedHead) getSize() uint64 { return h.head.Checkpoint.Checkpoint.Size }

func newHeadStatement(head *protocol.Head, transitions []protocol.Transition) *Statement {
	return &Statement{Checkpoint: head.Checkpoint, Transitions: transitions, Header: &head.Last}
}

func (h *signedHead) getStatement() *Statement { return newHeadStatement(h.head, h.transitions) }

// getStatement returns the largest checkpoint of v.
func (v *View) getStatement() *Statement {
	if v.Checkpoint.Checkpoint == v.Head.Checkpoint.Checkpoint {
		return newHeadStatement(&v.Head, v.Transitions)
	}
	return &Statement{Checkpoint: v.Checkpoint, Transitions: v.Transitions}
}

// CompareViews makes the sources of c prove that two views, such as those of other clients, belong to one
// log. A roster is optional, and names further stores to ask. The error is a *ConflictError if they
// conflict, and matches ErrUnavailable if no source has the larger log and its proof.
func (c *Client) CompareViews(ctx context.Context, first, second *View) error {
	older, newer := first.getStatement(), second.getStatement()
	for _, statement := range []*Statement{older, newer} {
		if _, err := statement.verify(c.network); err != nil {
			return markInvalid(err)
		}
	}
	if older.Checkpoint.Checkpoint.Size > newer.Checkpoint.Checkpoint.Size {
		older, newer = newer, older
	}
	// A source that lacks the larger log must not hide a conflict that another one can prove.
	var failures []error
	for _, prover := range c.listProvers(first, second) {
		proofContext, cancel := notify.WithActiveTimeout(ctx, c.retryDuration+c.getFailoverTimeout())
		err := c.proveExtension(proofContext, []source{prover}, c.newTimeouts(), older, newer, nil)
		cancel()
		if err == nil || isFatal(err) {
			return err
		} else if ctx.Err() != nil {
			return newCancellationError(ctx, "compare checkpoints")
		}
		failures = append(failures, &SourceError{URL: prover.target.URL, DepotIndex: prover.depotIndex, Err: err})
	}
	return c.summarizeFailures(fmt.Sprintf("compare the checkpoints of sizes %d and %d", older.Checkpoint.Checkpoint.Size, newer.Checkpoint.Checkpoint.Size), failures)
}

// fetchHead requests a head from source and verifies it.
func (c *Client) fetchHead(ctx context.Context, source source, limits *timeouts, request httpclient.Request) (*signedHead, error) {
	body, header, err := c.requestResponse(ctx, source, limits, request, httpapi.MaxProofSize)
	if err != nil {
		return nil, err
	}
	head, err := protocol.Decode[protocol.Head](body)
	if protocol.GetNewerVersion(err) > 0 {
		return nil, fmt.Errorf("unverified claim: %w", err)
	} else if err != nil {
		return nil, markInvalid(err)
	}
	return c.verifyHead(ctx, source, limits, head, httpapi.ParseHeadExtension(header.Get(httpapi.HeaderHeadExtension)))
}

// verifyHead checks the signatures and the last header of head, after it has fetched the unknown
// validator changes from the same source.
func (c *Client) verifyHead(ctx context.Context, source source, limits *timeouts, head *protocol.Head, extension httpapi.HeadExtension) (*signedHead, error) {
	result := &signedHead{source: source, head: head, extension: extension, arrivalTime: time.Now()}
	if view := c.GetView(); view != nil {
		result.transitions = slices.Clip(view.Transitions)
	}
	history := checkpoint.NewValidatorHistory(c.network, result.transitions...)
	for epoch := uint64(len(history)); epoch <= min(head.Last.Header.Epoch, maxEpoch); epoch++ {
		transition, err := requestProof[protocol.Transition](ctx, c, source, limits, httpclient.Request{Path: httpapi.FormatTransitionPath(epoch)})
		if err == nil {
			history, err = history.Extend(c.network.ID, transition)
			err = markInvalid(err)
		}
		if err != nil {
			return nil, err
		}
		result.transitions = append(result.transitions, *transition)
	}
	err := c.signatures.verifyCheckpoint(c.network.ID, history, &head.Checkpoint)
	if err == nil {
		err = history.CheckHeadProofs(head)
	}
	if err != nil {
		return nil, markInvalid(fmt.Errorf("head of size %d: %w", result.getSize(), err))
	}
	return result, nil
}

// checkFreshness returns an error that matches ErrStale if head is older than the checkpoint of
// base, which may be nil, or a conflict if its time shows that it is not a part of that log.
func (c *Client) checkFreshness(head *signedHead, base *View) error {
	if base == nil || head.getSize() >= base.Checkpoint.Checkpoint.Size {
		return nil
	}
	if err := c.checkConflict(head.getStatement(), newHeadStatement(&base.Head, base.Transitions)); err != nil {
		return err
	}
	return fmt.Errorf("%w: size is %d, but the stored checkpoint has size %d", ErrStale, head.getSize(), base.Checkpoint.Checkpoint.Size)
}

// proveExtension makes provers show that the log of newer extends the log of older, which is
// not larger. An invalid proof fails only the first prover: a conflict needs a valid proof of it.
// It sends no request if knownProof, which may be nil, verifies.
func (c *Client) proveExtension(ctx context.Context, provers []source, limits *timeouts, older, newer *Statement, knownProof []protocol.Hash) error {
	olderLog, newerLog := older.Checkpoint.Checkpoint, newer.Checkpoint.Checkpoint
	if err := c.checkConflict(older, newer); err != nil || olderLog == newerLog || checkpoint.VerifyConsistency(knownProof, olderLog, newerLog) == nil {
		return err
	}
	_, err := requestProofFromAny(ctx, c, provers, limits, httpapi.FormatConsistencyPath(olderLog.Size, newerLog.Size),
		func(proof *[]protocol.Hash) error { return checkpoint.VerifyConsistency(*proof, olderLog, newerLog) })
	if err == nil || isRetryable(err) {
		return err
	}
	header, headerErr := requestProofFromAny(ctx, c, provers, limits, httpapi.FormatHeaderProofPath(olderLog.Size-1, newerLog.Size),
		func(header *protocol.HeaderProof) error {
			return checkpoint.VerifyHeaderAt(header, olderLog.Size-1, newerLog)
		})
	if headerErr != nil {
		return fmt.Errorf("consistency of sizes %d and %d: %w", olderLog.Size, newerLog.Size, err)
	}
	return c.checkConflict(older, &Statement{Checkpoint: newer.Checkpoint, Transitions: newer.Transitions, Header: header})
}

// listHedgedProvers returns prover and the first sources of two other depots or mirrors, so that one is honest.
// A prover without an alternative could delay each proof by several timeouts.
func (c *Client) listHedgedProvers(prover source) []source {
	provers := []source{prover}
	for _, other := range c.sources.listForRead() {
		if len(provers) < c.GetCommittee().GetWeakQuorum() && !slices.ContainsFunc(provers, other.hasGroupOf) {
			provers = append(provers, other)
		}
	}
	return provers
}

// requestProofFromAny returns the response to path that verify accepts, or the error of the first of
// provers. The others are asked once that one is late or has failed, and need not have the proof.
func requestProofFromAny[T any](ctx context.Context, c *Client, provers []source, limits *timeouts, path string, verify func(*T) error) (verified *T, err error) {
	failures := map[source]error{}
	err = hedge.Run(ctx, hedge.Plan[source]{
		Race: flow.NewRace(c.GetCommittee(), c.getRaceConfig()), Sources: provers, GetGroup: func(prover source) int { return slices.Index(provers, prover) },
		Try: func(ctx context.Context, prover source, attempt *hedge.Attempt) error {
			defer c.demoteIfOvertaken(ctx, prover)
			proof, err := requestProof[T](ctx, c, prover, limits, httpclient.Request{Path: path})
			if err == nil {
				err = markInvalid(verify(proof))
			}
			return hedge.StoreResult(attempt, &verified, proof, err)
		},
		OnFailure: func(prover source, failureIndex int, err error) (time.Duration, bool) {
			failures[prover] = err
			if !isRetryable(err) {
				return hedge.NoRetry, false
			}
			return computeBackoff(failureIndex, maxBackoff), false
		},
	})
	if firstErr := failures[provers[0]]; errors.Is(err, hedge.ErrNoSource) {
		return nil, firstErr
	} else if err == nil && firstErr != nil {
		_ = c.recordFailure(provers[0], firstErr) // Another prover has served the proof.
	}
	return verified, err
}

// provePrefix makes provers, first the source of head, show that head extends older, unless it already has.
func (c *Client) provePrefix(ctx context.Context, provers []source, limits *timeouts, older *Statement, head *signedHead) error {
	if head.hasPrefix(older.Checkpoint.Checkpoint) {
		return c.checkConflict(older, head.getStatement())
	}
	if err := c.proveExtension(ctx, provers, limits, older, head.getStatement(), head.extension.Consistency); err != nil {
		return err
	}
	head.prefixes = append(head.prefixes, older.Checkpoint.Checkpoint)
	return nil
}
