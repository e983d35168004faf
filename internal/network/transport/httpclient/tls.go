package httpclient

import (
	"context"
	"crypto/tls"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// ErrKeyMismatch means that a server did not present the pinned key.
var ErrKeyMismatch = errors.New("server key differs from the pinned key")

// KeyMismatchError is an ErrKeyMismatch. Actual is zero unless the server presented an Ed25519 key, which it has not proved to own.
type KeyMismatchError struct{ Actual, Expected protocol.PublicKey }

func (e *KeyMismatchError) Error() string {
	return fmt.Sprintf("%v: received %s, expected %s", ErrKeyMismatch, e.Actual, e.Expected)
}

func (e *KeyMismatchError) Unwrap() error { return ErrKeyMismatch }

// newClientConfig pins serverKey, unless it is zero. clientKey may be nil.
func newClientConfig(serverName string, serverKey protocol.PublicKey, clientKey *protocol.PrivateKey) *tls.Config {
	if serverKey == (protocol.PublicKey{}) {
		// A mirror is untrusted whatever its certificate: readers verify all content, and
		// send it no credentials.
		return &tls.Config{ServerName: serverName, InsecureSkipVerify: true}
	}
	config := transport.NewPinnedConfig()
	config.ServerName, config.NextProtos = serverName, []string{transport.PinnedProtocol, "http/1.1"}
	config.InsecureSkipVerify = true // VerifyConnection replaces the check of chain, name and time.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if actual, _ := transport.GetCertificateKey(&state); actual != serverKey {
			return &KeyMismatchError{Actual: actual, Expected: serverKey}
		}
		return nil
	}
	if clientKey != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return transport.CreateCertificate(clientKey.ToEd25519(), pkix.Name{})
		}
	}
	return config
}

// clientConnection is an established TLS connection of a client.
type clientConnection struct{ *tls.Conn }

// Close sends no TLS alert. With a full send buffer the alert would block for 5 s, and with it
// the cancellation of a stalled request. HTTP has its own framing.
func (c clientConnection) Close() error { return c.NetConn().Close() }

// startTLS completes the handshake on socket, or closes it.
func startTLS(ctx context.Context, socket net.Conn, config *tls.Config) (net.Conn, error) {
	connection := clientConnection{tls.Client(socket, config)}
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = socket.Close() // A cancelled handshake has already closed it.
		return nil, convertOverloadAlert(err, findClientSocket(socket).retryDelay)
	}
	return connection, nil
}
