package server

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/admission"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Openings tells the sampled units of their round only as fast as the store admits their transfers.
// It is safe for concurrent use.
type Openings struct {
	// StoreKey is the key to which an authorization must be bound.
	StoreKey  protocol.PublicKey
	Admission *admission.Scheduler

	// waitingUnits holds the key of each unit that has a poll in Admission.
	waitingUnits sync.Map
}

// authenticateUnit returns the unit that has signed the poll with header, if it is sampled in the
// round after afterRound.
func (o *Openings) authenticateUnit(snapshot *chain.Snapshot, header http.Header, afterRound uint64) (unit protocol.PublicKey, isSampled bool) {
	authorization, err := httpapi.ParseHeaderValue[protocol.DownloadAuthorization](httpapi.HeaderSampledUnit, header.Get(httpapi.HeaderSampledUnit))
	if err != nil || authorization.Round != afterRound+1 {
		return unit, false
	}
	unit = authorization.Unit
	isSampled = snapshot.IsSampled(unit)
	if snapshot.State.Round.Number <= afterRound {
		_, err := snapshot.Units.FindUnit(unit)
		_, isSampled = snapshot.FindNextSampledTask(unit)
		isSampled = isSampled && err == nil
	}
	return unit, isSampled && authorization.IsValid(snapshot.NetworkID, o.StoreKey)
}

// waitForAdmission is called once the round of the poll has opened. It also returns when ctx ends, and at once for
// a further poll of unit, which would delay other units. A poll that outlasts its round keeps no position in the
// queue. It is an opening again if waitForOpenRound reports that unit is sampled, and otherwise a read.
func (o *Openings) waitForAdmission(ctx context.Context, unit protocol.PublicKey, waitForOpenRound func() bool) {
	if _, isWaiting := o.waitingUnits.LoadOrStore(unit, nil); isWaiting {
		return
	}
	defer o.waitingUnits.Delete(unit)
	request := flow.AdmissionRequest{Work: flow.WorkOpening}
	for errors.Is(o.Admission.Wait(ctx, request), admission.ErrRoundClosed) { // A poll that times out gets the head too.
		if !waitForOpenRound() {
			request.Work = flow.WorkRead
		}
	}
}
