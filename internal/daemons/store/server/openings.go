package server

import (
	"context"
	"net/http"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/pacing"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Openings tells the sampled units of their round only as fast as the store admits their transfers.
// It is safe for concurrent use.
type Openings struct {
	// StoreKey is the key to which an authorization must be bound.
	StoreKey  protocol.PublicKey
	Admission *pacing.Admission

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
		isSampled = err == nil && snapshot.State.IsSampledNext(unit)
	}
	return unit, isSampled && authorization.IsValid(snapshot.NetworkID, o.StoreKey)
}

// waitForAdmission is called once the round has opened. It also returns when ctx ends, and at once for
// a further poll of unit, which would delay other units.
func (o *Openings) waitForAdmission(ctx context.Context, unit protocol.PublicKey) {
	if _, isWaiting := o.waitingUnits.LoadOrStore(unit, nil); !isWaiting {
		defer o.waitingUnits.Delete(unit)
		_ = o.Admission.Wait(ctx, pacing.PriorityOpening, func() bool { return true }) // A poll that times out gets the head as well.
	}
}
