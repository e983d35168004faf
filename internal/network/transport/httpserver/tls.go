package httpserver

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/network/transport"
)

func generateWebCertificate() (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate web certificate key: %w", err)
	}
	// Firefox permanently refuses two certificates with the same issuer and serial number.
	return transport.CreateCertificate(key, pkix.Name{CommonName: "fedledger store " + rand.Text()})
}

func newServerConfig(options *Options) (*tls.Config, error) {
	pinnedCertificate, err := transport.CreateCertificate(options.Key.ToEd25519(), pkix.Name{})
	if err != nil {
		return nil, err
	}
	pinned := transport.NewPinnedConfig()
	pinned.GetCertificate = newCertificateGetter(pinnedCertificate)
	pinned.ClientAuth = tls.RequestClientCert
	pinned.VerifyConnection = func(state tls.ConnectionState) (err error) {
		if options.IsPeerOnly {
			_, err = options.authenticatePeer(&state)
		} else if _, hasKey := transport.GetCertificateKey(&state); !hasKey && len(state.PeerCertificates) > 0 {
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
		if options.IsPeerOnly || slices.Contains(hello.SupportedProtos, transport.PinnedProtocol) || hello.ServerName == transport.ReservedServerName {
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
