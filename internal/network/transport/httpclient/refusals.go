package httpclient

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// parseRetryDelay returns the delay in the first bytes from a server, or zero if they are no refusal that names one.
// A hostile store cannot name a longer one than an honest store.
func parseRetryDelay(received []byte) time.Duration {
	if rest, isRefusal := bytes.CutPrefix(received, transport.OverloadRecord); isRefusal && len(rest) > 0 {
		return min(time.Duration(rest[0])*transport.RetryDelayUnit, flow.RetryDelay)
	}
	return 0
}

// convertOverloadAlert returns the error of a failed handshake, with OverloadAlert as the response that it stands for.
func convertOverloadAlert(err error, retryDelay time.Duration) error {
	// crypto/tls exports only the text of a received alert.
	if remote, _ := errors.AsType[*net.OpError](err); remote != nil && remote.Op == "remote error" && remote.Err.Error() == transport.OverloadAlert.Error() {
		return &ResponseError{
			Status: http.StatusServiceUnavailable, RetryDelay: retryDelay,
			cause: protocol.Error{Code: protocol.CodeOverloaded, Message: "store has no room for another connection"},
		}
	}
	return err
}

// refusalMemory fails the dials to one address for the delay that its last refusal named. It keeps the hints
// apart, so that a refused poll delays no upload.
type refusalMemory struct{ byHint sync.Map }

type refusal struct {
	err       error
	retryTime time.Time
}

// runDial calls dial unless a refusal is in force.
func (m *refusalMemory) runDial(ctx context.Context, dial func() (net.Conn, error)) (net.Conn, error) {
	if last, isFound := m.byHint.Load(getHandshakeHint(ctx)); isFound && time.Now().Before(last.(refusal).retryTime) {
		return nil, last.(refusal).err
	}
	connection, err := dial()
	if refused, _ := errors.AsType[*ResponseError](err); refused != nil && refused.RetryDelay > 0 {
		// The random part spreads the return of the clients that were refused together.
		delay := refused.RetryDelay + rand.N(refused.RetryDelay)
		m.byHint.Store(getHandshakeHint(ctx), refusal{err, time.Now().Add(delay)})
	}
	return connection, err
}
