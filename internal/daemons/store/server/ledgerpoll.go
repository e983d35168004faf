package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// parsePollTimeout returns how long a long poll may wait.
func parsePollTimeout(parameters *parameterParser) time.Duration {
	const maxSeconds = uint64(httpapi.MaxLongPollDuration / time.Second)
	return time.Duration(min(parameters.parseQueryUint(httpapi.QueryWaitSeconds, maxSeconds), maxSeconds)) * time.Second
}

// serveHead answers a long poll that times out with the current head.
func (h *LedgerHandlers) serveHead(writer http.ResponseWriter, request *http.Request) error {
	knownSize, err := httpserver.ParseQueryUint(request, httpapi.QueryKnownSize, 0)
	if err != nil {
		return err
	}
	head, cacheControl := h.ledger.GetHead(), httpserver.CacheOneSecond
	if request.URL.Query().Has(httpapi.QueryAfterRound) {
		parameters := parameterParser{request: request}
		afterRound, timeout := parameters.parseQueryUint(httpapi.QueryAfterRound, 0), parsePollTimeout(&parameters)
		if parameters.err != nil {
			return parameters.err
		}
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		if err := h.waitForOpening(ctx, request, afterRound); err != nil {
			return err
		}
		if head = h.ledger.GetHead(); head.GetState().Round.Number <= afterRound {
			cacheControl = httpserver.CacheNever // A cached timeout would end the next poll at once.
		}
	}
	if err := checkCovered(head, 1); err != nil {
		return err
	}
	if knownSize > 0 && knownSize < head.GetSize() {
		if extension, err := h.formatHeadExtension(head, knownSize); err == nil {
			writer.Header().Set(httpapi.HeaderHeadExtension, extension)
		} else if !errors.Is(err, ledgerdb.ErrIncomplete) { // The reader then asks another depot for the proof.
			return err
		}
	}
	httpserver.WriteBody(writer, httpapi.ContentTypeCBOR, cacheControl, head.Encoded)
	return nil
}

// waitForOpening returns once ctx has ended, or a round after afterRound has opened and the store admits request.
func (h *LedgerHandlers) waitForOpening(ctx context.Context, request *http.Request, afterRound uint64) error {
	unit, isSampled := h.openings.authenticateUnit(h.ledger.GetSnapshot(), request.Header, afterRound)
	if isSampled {
		httpserver.ProtectConnection(request, unit)
	} else if ctx.Err() != nil || h.ledger.GetHead().GetState().Round.Number > afterRound {
		return nil
	}
	return httpserver.RunLongPoll(request, func() {
		if h.ledger.WaitForRound(ctx, afterRound); isSampled {
			h.openings.waitForAdmission(ctx, unit, func() bool { return h.waitForOpenRound(ctx, unit) })
		}
	})
}

// waitForOpenRound returns once the head has an open round or ctx has ended, and reports whether that samples unit.
func (h *LedgerHandlers) waitForOpenRound(ctx context.Context, unit protocol.PublicKey) (isSampled bool) {
	snapshot, err := h.ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool {
		return !next.State.Round.IsClosed(next.State.Round.Number)
	})
	if err != nil {
		return false
	}
	h.ledger.WaitForRound(ctx, snapshot.State.Round.Number-1)
	return snapshot.IsSampled(unit)
}

type extensionKey struct{ knownSize, headSize uint64 }

// formatHeadExtension caches its result, because most units have the same knownSize.
func (h *LedgerHandlers) formatHeadExtension(head *localledger.Head, knownSize uint64) (string, error) {
	key := extensionKey{knownSize, head.GetSize()}
	if formatted, isFound := h.extensions.Get(key); isFound {
		return formatted, nil
	}
	proof, err := checkpoint.ProveConsistency(knownSize, head.GetSize(), h.db)
	if err != nil {
		return "", err
	}
	summaryCount := head.GetState().SummaryCount
	summaries, err := h.db.ListSummaries(max(summaryCount, 1)-1, summaryCount)
	if err != nil {
		return "", err
	}
	formatted := httpapi.FormatHeadExtension(&httpapi.HeadExtension{Consistency: proof, Summaries: summaries})
	h.extensions.Add(key, formatted)
	return formatted, nil
}

func (h *LedgerHandlers) serveReceipt(writer http.ResponseWriter, request *http.Request) error {
	parameters := parameterParser{request: request}
	round, unit := parameters.parsePathUint("round"), parameters.parsePathKey("unit")
	knownSize := parameters.parseQueryUint(httpapi.QueryKnownSize, 0)
	timeout := parsePollTimeout(&parameters)
	if parameters.err != nil {
		return parameters.err
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	head, location, err := h.ledger.WaitForUpdate(ctx, round, unit)
	if err != nil {
		return err
	}
	provesAbsence := location == nil && head.GetState().Version >= protocol.Version4
	if (location != nil || provesAbsence) && round+1 < head.GetState().Round.Number {
		httpserver.ChargeUnsentBytes(request, oldReceiptSize)
	}
	var response httpapi.ReceiptResponse
	if location == nil {
		response.Closed = head.Value
	} else if response.Receipt, err = h.db.BuildReceipt(*location, &head.Value.Checkpoint); err != nil {
		return err
	}
	if provesAbsence {
		if response.Absence, err = h.proveAbsence(request.Context(), head, round, unit); err != nil {
			return err
		}
	}
	if knownSize > 0 && knownSize < head.GetSize() {
		if response.Consistency, err = checkpoint.ProveConsistency(knownSize, head.GetSize(), h.db); err != nil {
			return err
		}
	}
	httpserver.WriteValue(writer, httpserver.CacheNever, &response)
	return nil
}

func (h *LedgerHandlers) proveAbsence(ctx context.Context, head *localledger.Head, round uint64, unit protocol.PublicKey) (*protocol.AbsenceProof, error) {
	closing, err := h.closings.getValue(ctx, round, maxCachedClosings, func() (ledgerdb.Closing, error) { return h.db.FindClosing(round, head.GetState()) })
	if err != nil {
		return nil, err
	}
	header, err := h.db.BuildHeaderProof(closing.Height, head.GetSize())
	if err != nil {
		return nil, err
	}
	return checkpoint.ProveAbsence(header, closing.Gaps, unit)
}
