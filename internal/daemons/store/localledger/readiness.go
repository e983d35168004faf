package localledger

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// pollValidatorReadiness asks the depot's own validator until ctx is done. A validator that does not
// vote, or that nobody hears, still feeds its store.
func (l *Ledger) pollValidatorReadiness(ctx context.Context) {
	client := l.newClient()
	defer client.Close()
	for ; ctx.Err() == nil; _ = notify.WaitForDuration(ctx, readinessInterval) {
		fault, clockStep, hasAnswered := l.fetchValidatorReadiness(ctx, client)
		l.validatorClockStep.Store(clockStep)
		l.validatorFault.Store(&fault)
		l.hasValidatorStarted.Store(hasAnswered && hasCaughtUp(fault))
	}
}

// hasCaughtUp reports whether fault is empty, or names a mode that a validator reaches by catching up with four peers.
func hasCaughtUp(fault string) bool {
	return fault == "" || slices.ContainsFunc([]engine.Mode{engine.ModeVoting, engine.ModeAbstaining}, func(mode engine.Mode) bool {
		return strings.HasPrefix(fault, httpapi.ValidatorModePrefix+string(mode))
	})
}

// fetchValidatorReadiness returns the reason that the validator gives, or "" and the clock step that it ignores. The
// feed shows whether it is reachable.
func (l *Ledger) fetchValidatorReadiness(ctx context.Context, client *httpclient.Client) (fault string, clockStep int64, hasAnswered bool) {
	snapshot := l.GetLatestSnapshot()
	depotIndex, isMember := snapshot.StoreKeys.FindDepot(l.options.Key.GetPublicKey())
	if !isMember {
		return "", 0, true
	}
	response, err := client.Send(ctx, getValidatorTarget(&snapshot.Roster[depotIndex]), httpclient.Request{Path: httpapi.PathValidatorReadiness})
	if err == nil {
		defer response.Body.Close()
		clockStep, _ = strconv.ParseInt(response.Header.Get(httpapi.HeaderIgnoredClockStep), 10, 64) // Zero if it is malformed.
		_, err = httpclient.ReadLimited(response.Body, 0)
		return "", clockStep, err == nil
	}
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal && refusal.Code == protocol.CodeNotYetAvailable {
		return refusal.Message, 0, true
	}
	_, isResponse := errors.AsType[*httpclient.ResponseError](err)
	return "", 0, isResponse
}
