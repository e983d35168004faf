package transport

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// The route to the client selects the source 127.0.0.1, which its connected socket would drop.
func TestResponseComesFromTheAddressOfItsRequest(t *testing.T) {
	for _, address := range []string{"0.0.0.0:0", ":0", "127.0.0.2:0"} {
		server := testutil.RequireValue(Stack{}.OpenPacketListener(t.Context(), address))
		defer server.Close()
		target := fmt.Sprint("127.0.0.2:", server.LocalAddr().(*net.UDPAddr).Port)
		client := testutil.RequireValue(new(net.Dialer).DialContext(t.Context(), "udp", target))
		defer client.Close()
		testutil.RequireValue(client.Write([]byte("request")))
		buffer := make([]byte, 100)
		_, sender, err := server.ReadFrom(buffer)
		testutil.RequireNoError(t, err)
		testutil.RequireValue(server.WriteTo([]byte("response"), sender))
		testutil.RequireNoError(t, client.SetReadDeadline(time.Now().Add(time.Minute)))
		testutil.RequireEqual(t, "response", string(buffer[:testutil.RequireValue(client.Read(buffer))]), "response")
	}
}
