package peers

import (
	"context"
	"net/http"

	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

type callerContextKey struct{}

// IsStoreKey reports whether key is the store key of a current or joining depot.
func (p *Pool) IsStoreKey(key protocol.PublicKey) bool {
	_, isFound := p.findCaller(key)
	return isFound
}

func (p *Pool) findCaller(key protocol.PublicKey) (depotIndex int, isFound bool) {
	if p.options.GetPeerRoster != nil {
		return p.options.GetPeerRoster().GetStoreKeys().FindDepot(key)
	}
	return p.options.GetRoster().GetStoreKeys().FindDepot(key)
}

// RequireCaller wraps handler so that it receives only requests with a key for which IsStoreKey holds.
func (p *Pool) RequireCaller(handler http.Handler) http.Handler {
	return httpserver.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		key, _ := httpserver.GetPeerKey(request)
		depotIndex, isFound := p.findCaller(key)
		if !isFound {
			return protocol.Errorf(protocol.CodeForbidden, "path requires a client certificate with the store key of a depot")
		}
		p.activity.setExpiry(&p.activity.requestExpiries[depotIndex], requestActivityLifetime)
		handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerContextKey{}, depotIndex)))
		return nil
	})
}

// GetCallerDepot returns the depot that sent a request. It panics unless ctx belongs to a
// request that passed RequireCaller.
func GetCallerDepot(ctx context.Context) int { return ctx.Value(callerContextKey{}).(int) }

// FindCallerDepot is GetCallerDepot for any request.
func FindCallerDepot(ctx context.Context) (depotIndex int, isDepot bool) {
	depotIndex, isDepot = ctx.Value(callerContextKey{}).(int)
	return depotIndex, isDepot
}
