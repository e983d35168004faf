package httpclient

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

var errDialUnused = errors.New("request no longer needs a connection")

// demandTracker tells a dial whether its request still waits. net/http gives a dial the values of the
// request's context, but not its cancellation.
type demandTracker struct{ next http.RoundTripper }

type demandKey struct{}

func (t demandTracker) RoundTrip(request *http.Request) (*http.Response, error) {
	var demand atomic.Pointer[context.Context]
	endDemand := context.CancelFunc(func() {})
	defer func() { endDemand() }()
	ctx := httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		GetConn: func(string) { // It recurs if net/http repeats the request on another connection.
			endDemand()
			ctx, cancel := context.WithCancel(request.Context())
			endDemand = cancel
			demand.Store(&ctx)
		},
		GotConn: func(httptrace.GotConnInfo) { endDemand() },
	})
	return t.next.RoundTrip(request.WithContext(context.WithValue(ctx, demandKey{}, &demand)))
}

// getDemand returns a context that ends once the request of a dial has a connection, or has ended.
func getDemand(dialContext context.Context) context.Context {
	return *dialContext.Value(demandKey{}).(*atomic.Pointer[context.Context]).Load()
}

// dialLimiter runs one dial to an address at a time, and none in a backoff after a failed one. Retries
// and hedges of requests therefore add no handshakes at a store that is down or overloaded.
type dialLimiter struct {
	// slot is full while a dial runs, and guards the fields after unusedConnections.
	slot chan struct{}
	// unusedConnections passes the result of a dial that has outlived its request to a waiting one.
	unusedConnections chan net.Conn
	failureCount      int
	lastErr           error
	retryTime         time.Time
}

func newDialLimiter() *dialLimiter {
	return &dialLimiter{slot: make(chan struct{}, 1), unusedConnections: make(chan net.Conn)}
}

// runDial returns a connection for the request of ctx. In a backoff, it returns the last error at
// once, so that the caller fails over.
func (l *dialLimiter) runDial(ctx context.Context, backoff flow.Backoff, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	demand := getDemand(ctx)
	select {
	case l.slot <- struct{}{}:
		defer func() { <-l.slot }()
	case connection := <-l.unusedConnections:
		return connection, nil
	case <-demand.Done():
		return nil, errDialUnused
	}
	if demand.Err() != nil {
		return nil, errDialUnused
	} else if time.Now().Before(l.retryTime) {
		return nil, l.lastErr
	}
	// A request that has timed out will be repeated, so its handshake keeps its position in the store's
	// queue. After any other end, a slow handshake would only delay those of other units.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(backoff.Min, func() {
		if notify.WaitForChannel(ctx, demand.Done()) == nil && !errors.Is(context.Cause(demand), transport.ErrStalled) {
			cancel(errDialUnused)
		}
	}).Stop()
	connection, err := dial(ctx)
	if errors.Is(err, errDialUnused) {
		return nil, err
	} else if err != nil {
		l.lastErr, l.retryTime = err, time.Now().Add(backoff.DrawDelay(l.failureCount))
		l.failureCount++
		return nil, err
	}
	l.failureCount = 0
	if demand.Err() != nil {
		select {
		case l.unusedConnections <- connection:
			return nil, errDialUnused
		default:
		}
	}
	return connection, nil
}
