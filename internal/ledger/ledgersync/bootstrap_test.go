package ledgersync

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSilentBootstrapValidatorDelaysOnlyTheFirstOfConsecutiveSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stack := transport.Stack{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		reader := newSources(&Options{Stack: stack, BootstrapValidators: []transport.Target{transport.NewPinnedTarget("silent.invalid:1", protocol.PublicKey{1})}})
		defer reader.client.Close()
		startTime := time.Now()
		for range 10 {
			reader.findBootstrapStores(t.Context())
		}
		if duration := time.Since(startTime); duration > requestTimeout {
			t.Errorf("ten steps waited %v, expected at most %v", duration, requestTimeout)
		}
		time.Sleep(time.Minute) // The last dial outlives its request.
	})
}
