package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestAcceptedConnectionLimitsUnsentData(t *testing.T) {
	listener := testutil.RequireValue(Stack{}.OpenListener(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	defer testutil.RequireValue(net.Dial("tcp", listener.Addr().String())).Close()
	accepted := testutil.RequireValue(listener.Accept())
	defer accepted.Close()
	testutil.RequireNoError(t, testutil.RequireValue(accepted.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
		if actual, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); actual != maxUnsentSize {
			t.Errorf("TCP_NOTSENT_LOWAT is %d with error %v, expected %d", actual, err, maxUnsentSize)
		}
	}))
}
