package mockstore

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// RunInVirtualTime runs test in a synctest bubble, with a network whose connections are in memory.
// Time passes only while every goroutine waits, so no timeout expires because the machine is busy.
// Clients must use Network.DialContext.
func RunInVirtualTime(t *testing.T, options Options, test func(*testing.T, *Network)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var memory memnet.Network
		stack := transport.Stack{ListenPacket: memory.OpenPacketListener}
		network := startNetwork(t, options, stack, func() net.Listener {
			return testutil.RequireValue(memory.OpenListener(t.Context(), "tcp", "store.invalid:0"))
		})
		network.DialContext, network.Memory = memory.OpenConnection, &memory
		test(t, network)
	})
}
