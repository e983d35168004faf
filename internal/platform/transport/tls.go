package transport

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// A client asks for the Ed25519 certificate with the ALPN value pinnedProtocol, so that its server name is the
// host name, which proxies and firewalls check. One that cannot set ALPN values sends reservedServerName.
const (
	pinnedProtocol     = "fedledger"
	reservedServerName = "fedledger.invalid"
)

// ErrKeyMismatch means that a server did not present the pinned key.
var ErrKeyMismatch = errors.New("server key differs from the pinned key")

// KeyMismatchError is an ErrKeyMismatch. Actual is zero unless the server presented an Ed25519 key, which it has not proved to own.
type KeyMismatchError struct{ Actual, Expected protocol.PublicKey }

func (e *KeyMismatchError) Error() string {
	return fmt.Sprintf("%v: received %s, expected %s", ErrKeyMismatch, e.Actual, e.Expected)
}

func (e *KeyMismatchError) Unwrap() error { return ErrKeyMismatch }

// createCertificate returns a self-signed certificate without extensions or expiry.
func createCertificate(key crypto.Signer, subject pkix.Name) (*tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      subject,
		NotBefore:    time.Unix(0, 0),
		NotAfter:     protocol.MaxTime.ToTime(),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

func generateWebCertificate() (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate web certificate key: %w", err)
	}
	// Firefox permanently refuses two certificates with the same issuer and serial number.
	return createCertificate(key, pkix.Name{CommonName: "fedledger store " + rand.Text()})
}

// getCertificateKey returns the Ed25519 key that the other side presented. Possession of
// the key is proven only once the handshake is complete.
func getCertificateKey(state *tls.ConnectionState) (protocol.PublicKey, bool) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return protocol.PublicKey{}, false
	}
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return protocol.PublicKey{}, false
	}
	return protocol.PublicKey(key), true
}

// newPinnedConfig returns the settings that both sides of a pinned connection share.
// X25519 alone makes a handshake 1 KB instead of 3.3 KB, and resumption saves almost nothing.
func newPinnedConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// newClientConfig pins serverKey, unless it is zero. clientKey may be nil.
func newClientConfig(serverName string, serverKey protocol.PublicKey, clientKey *protocol.PrivateKey) *tls.Config {
	if serverKey == (protocol.PublicKey{}) {
		// A mirror is untrusted whatever its certificate: readers verify all content, and
		// send it no credentials.
		return &tls.Config{ServerName: serverName, InsecureSkipVerify: true}
	}
	config := newPinnedConfig()
	config.ServerName, config.NextProtos = serverName, []string{pinnedProtocol, "http/1.1"}
	config.InsecureSkipVerify = true // VerifyConnection replaces the check of chain, name and time.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if actual, _ := getCertificateKey(&state); actual != serverKey {
			return &KeyMismatchError{Actual: actual, Expected: serverKey}
		}
		return nil
	}
	if clientKey != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return createCertificate(clientKey.ToEd25519(), pkix.Name{})
		}
	}
	return config
}

func newServerConfig(options *ServerOptions) (*tls.Config, error) {
	pinnedCertificate, err := createCertificate(options.Key.ToEd25519(), pkix.Name{})
	if err != nil {
		return nil, err
	}
	pinned := newPinnedConfig()
	pinned.GetCertificate = newCertificateGetter(pinnedCertificate)
	pinned.ClientAuth = tls.RequestClientCert
	pinned.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if options.IsPeerOnly {
			_, err = options.authenticatePeer(&state)
		} else if _, hasKey := getCertificateKey(&state); !hasKey && len(state.PeerCertificates) > 0 {
			err = errNotPeer // The signature of a large RSA key would take milliseconds to verify.
		}
		return err
	}
	// A client that offered only P-521 would cost six times as much.
	web := &tls.Config{MinVersion: tls.VersionTLS12, CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256}}
	webCertificate := options.WebCertificate
	if webCertificate == nil && !options.IsPeerOnly {
		if webCertificate, err = generateWebCertificate(); err != nil {
			return nil, err
		}
	}
	web.GetCertificate = newCertificateGetter(webCertificate)
	web.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		findSocket(hello.Conn).isHelloUnanswered.Store(true)
		if options.IsPeerOnly || slices.Contains(hello.SupportedProtos, pinnedProtocol) || hello.ServerName == reservedServerName {
			return pinned, admitHandshake(hello)
		}
		return nil, admitHandshake(hello)
	}
	return web, nil
}

// newCertificateGetter admits the handshake again after a HelloRetryRequest.
func newCertificateGetter(certificate *tls.Certificate) func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		return certificate, admitHandshake(hello)
	}
}

func admitHandshake(hello *tls.ClientHelloInfo) error {
	return findSocket(hello.Conn).admitHandshake([]byte(strings.Join(hello.SupportedProtos, ",")))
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
