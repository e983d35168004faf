package transport

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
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

func FuzzParseMirrorTarget(f *testing.F) {
	for _, seed := range []string{"http://mirror.invalid/ledger/", "https://[2001:db8::1]:7443", "depot:7443", "ftp://a", "http://a/?b", "http://u:p@a"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		target, err := ParseMirrorTarget(text)
		if err != nil {
			return
		}
		request, err := http.NewRequest(http.MethodGet, target.URL+httpapi.PathHead, nil)
		if err != nil || !strings.HasSuffix(request.URL.Path, httpapi.PathHead) || !strings.HasPrefix(request.URL.Scheme, "http") {
			t.Fatalf("URL %q gives request %v with error %v", text, request, err)
		}
	})
}

func TestAcceptedConnectionInheritsTheReceiveBuffer(t *testing.T) {
	listener := testutil.RequireValue(Stack{}.OpenListener(t.Context(), "127.0.0.1:0"))
	defer listener.Close()
	defer testutil.RequireValue(Stack{}.OpenConnection(t.Context(), "tcp", listener.Addr().String())).Close()
	accepted := testutil.RequireValue(listener.Accept())
	defer accepted.Close()
	var size int
	testutil.RequireNoError(t, testutil.RequireValue(accepted.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
		size = testutil.RequireValue(unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF))
	}))
	testutil.RequireEqual(t, "SO_RCVBUF", size, 2*receiveBufferSize)
}
