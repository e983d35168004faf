package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/protocol"
)

// SanitizeText makes remote text safe for a terminal, a log line or a header: it truncates
// the text, and replaces invalid UTF-8 and each unprintable character with a question mark.
func SanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if character == unicode.ReplacementChar || !unicode.IsPrint(character) {
			return '?'
		}
		return character
	}, text[:min(len(text), MaxErrorMessageSize)])
}

// The last ALPN value of a hello selects the queue in which a store ranks the handshake, before any cryptography.
// A handshake with one of these ALPN values yields to others, so a client gains nothing by a false one.
const (
	DeferrableProtocol = "fedledger-later"
	PollProtocol       = "fedledger-poll"
)

// Token is one of notice.Tokens.Handshakes. Its ALPN value is TokenPrefix followed by its hexadecimal digits.
type Token = notice.Nonce

const TokenPrefix = "fedledger-unit-"

// OverloadAlert is a TLS alert from the range for private use.
const OverloadAlert tls.AlertError = 224

// OverloadRecord is the unencrypted, fatal OverloadAlert.
var OverloadRecord = []byte{21, 3, 3, 0, 2, 2, byte(OverloadAlert)}

// RetryDelayUnit is that of the byte after OverloadRecord, which tells the client when to dial again. A TLS client
// that does not know that byte stops reading at the alert.
const RetryDelayUnit = 100 * time.Millisecond

// The body of an upload in segments is a sequence of records, each a big-endian uint32 segment index
// followed by that frame. KeepAliveIndex has no frame.
const (
	SegmentIndexSize = 4
	KeepAliveIndex   = math.MaxUint32
)

type RecordBuffer = [SegmentIndexSize + protocol.MaxSegmentFrameSize]byte

var RecordBuffers = sync.Pool{New: func() any { return new(RecordBuffer) }}

// ErrStalled means that a transfer made no progress for its stall timeout.
var ErrStalled = errors.New("transfer made no progress within the stall timeout")

// A stream is a connection between depots that an HTTP Upgrade has turned into plain bytes in both
// directions. Its server closes it after its idle timeout.
const StreamProtocol = "fedledger-stream"

// MaxStreamWriteSize limits a write to a stream, which takes one system call.
const MaxStreamWriteSize = 200 << 10

// A client asks for the Ed25519 certificate with the ALPN value PinnedProtocol, so that its server name is the
// host name, which proxies and firewalls check. One that cannot set ALPN values sends ReservedServerName.
const (
	PinnedProtocol     = "fedledger"
	ReservedServerName = "fedledger.invalid"
)

// CreateCertificate returns a self-signed certificate without extensions or expiry.
func CreateCertificate(key crypto.Signer, subject pkix.Name) (*tls.Certificate, error) {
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

// GetCertificateKey returns the Ed25519 key that the other side presented. Possession of
// the key is proven only once the handshake is complete.
func GetCertificateKey(state *tls.ConnectionState) (protocol.PublicKey, bool) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return protocol.PublicKey{}, false
	}
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return protocol.PublicKey{}, false
	}
	return protocol.PublicKey(key), true
}

// NewPinnedConfig returns the settings that both sides of a pinned connection share.
// X25519 alone makes a handshake 1 KB instead of 3.3 KB, and resumption saves almost nothing.
func NewPinnedConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}
