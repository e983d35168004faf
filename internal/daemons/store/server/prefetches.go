package server

import (
	"context"
	"net/http"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

// maxPrefetchesPerUnit limits the requests of a unit in one round that count as its prefetch, and so the patches that
// it can have encoded. A unit that all depots refuse for a whole period asks each of five at most three times.
const maxPrefetchesPerUnit = 6

// AdmitPrefetch reports whether request is signed by a unit of the next sample. If so, it gives the response to writer
// flow.ClassPrefetch, and waits until no work of the open round does. The caller encodes a patch only after that.
func (s *SampledUnits) AdmitPrefetch(snapshot *chain.Snapshot, writer http.ResponseWriter, request *http.Request,
) (isPrefetch bool, _ error) {
	round := snapshot.State.Round.Number
	unit, isSampled := (&Openings{StoreKey: s.StoreKey}).authenticateUnit(snapshot, request.Header, round)
	paced, isPaced := writer.(*pacedWriter)
	if !isSampled || !isPaced {
		return false, nil
	}
	unitSize, requestCount := s.prefetches.countRequest(request, round, unit)
	if requestCount > maxPrefetchesPerUnit {
		return false, nil
	}
	name, _ := snapshot.FindNextSampledTask(unit)
	task := snapshot.SelectTask(name)
	config := task.Config
	if task.State.Delay.IsReplacementDue() {
		config = task.GetDelayed().Config
	}
	_, copySize, _ := aggregate.GetFileSizes(&config.Schema)
	paced.class, paced.unitSize, paced.maxEarlierSize = flow.ClassPrefetch, unitSize, copySize
	if snapshot.State.Round.Phase == protocol.PhaseAggregating { // The publication needs the link and the processor.
		return true, errQueueTimeout
	}
	ctx, cancel := context.WithTimeoutCause(request.Context(), queueTimeout, errQueueTimeout)
	defer cancel()
	return true, paced.mux.admission.Wait(ctx, flow.AdmissionRequest{Work: flow.WorkPrefetch})
}
