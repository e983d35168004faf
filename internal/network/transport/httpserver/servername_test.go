package httpserver

import (
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestReservedServerNameSelectsThePinnedCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := startLimitedServer(t).openConnection()
		testutil.RequireNoError(t, connection.HandshakeContext(t.Context()))
		key, _ := transport.GetCertificateKey(new(connection.ConnectionState()))
		testutil.RequireEqual(t, "server key", key, testchain.DeriveKey("server", 0).GetPublicKey())
	})
}
