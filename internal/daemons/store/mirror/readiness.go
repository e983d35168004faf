package mirror

import (
	"context"
	"errors"
	"strings"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// pollValidatorReadiness asks the depot's own validator until ctx is done. A validator that does not
// vote, or that nobody hears, still feeds its store.
func (m *Mirror) pollValidatorReadiness(ctx context.Context) {
	client := m.newClient()
	defer client.Close()
	for ; ctx.Err() == nil; _ = notify.WaitForDuration(ctx, readinessInterval) {
		fault, hasAnswered := m.fetchValidatorFault(ctx, client)
		m.validatorFault.Store(&fault)
		m.hasValidatorStarted.Store(hasAnswered && !strings.HasPrefix(fault, httpapi.ValidatorModePrefix+"starting"))
	}
}

// fetchValidatorFault returns the reason that the validator gives, or "". The feed shows whether it is
// reachable, and release 0.3.0 lacks the path.
func (m *Mirror) fetchValidatorFault(ctx context.Context, client *transport.Client) (fault string, hasAnswered bool) {
	snapshot := m.GetSnapshot()
	depotIndex, isMember := snapshot.StoreKeys.FindDepot(m.options.Key.GetPublicKey())
	if !isMember {
		return "", true
	}
	_, err := client.Fetch(ctx, getValidatorTarget(&snapshot.Roster[depotIndex]), transport.Request{Path: httpapi.PathValidatorReadiness}, 0)
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal && refusal.Code == protocol.CodeNotYetAvailable {
		return refusal.Message, true
	}
	_, isResponse := errors.AsType[*transport.ResponseError](err)
	return "", err == nil || isResponse
}
