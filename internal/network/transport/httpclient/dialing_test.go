package httpclient

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestSlowHandshakeOutlivesOnlyARequestThatStalled(t *testing.T) {
	backoff := flow.Backoff{Min: time.Second, Max: time.Second}
	for stallTimeout, expectedLifetime := range map[time.Duration]time.Duration{time.Millisecond: transport.DefaultStallTimeout, time.Minute: backoff.Min} {
		synctest.Test(t, func(t *testing.T) {
			var network memnet.Network
			listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "127.0.0.1:0"))
			defer listener.Close()
			client := New(transport.Stack{Dial: network.OpenConnection}, Options{GetRedialBackoff: func() flow.Backoff { return backoff }})
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), backoff.Min/2)
			defer cancel()
			startTime := time.Now()
			if _, err := client.Fetch(ctx, transport.Target{URL: "https://" + listener.Addr().String()}, Request{Path: "/", StallTimeout: stallTimeout}, 0); err == nil {
				t.Fatal("request without a handshake succeeded")
			}
			connection := testutil.RequireValue(listener.Accept())
			defer connection.Close()
			testutil.RequireValue(io.ReadAll(connection))
			testutil.RequireEqual(t, "lifetime of the connection", time.Since(startTime), expectedLifetime)
		})
	}
}
