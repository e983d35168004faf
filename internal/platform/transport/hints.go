package transport

import (
	"bytes"
	"context"
	"encoding/hex"

	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/protocol"
)

// The last ALPN value of a hello selects the queue in which a store ranks the handshake, before any cryptography.

// A handshake with one of these ALPN values yields to others, so a client gains nothing by a false one.
const (
	deferrableProtocol = "fedledger-later"
	pollProtocol       = "fedledger-poll"
)

type handshakeHintKey struct{}

// WithDeferrableHandshakes returns a context whose requests to pinned targets let other connections go first.
// A full listener refuses them early with protocol.CodeOverloaded, so the caller must try again later.
func WithDeferrableHandshakes(ctx context.Context) context.Context {
	return context.WithValue(ctx, handshakeHintKey{}, deferrableProtocol)
}

// WithPollHandshakes returns a context for the long poll of a sampled unit, whose handshakes yield to transfers.
func WithPollHandshakes(ctx context.Context) context.Context {
	return context.WithValue(ctx, handshakeHintKey{}, pollProtocol)
}

// getHandshakeHint returns the ALPN value that ctx adds to a hello, or the empty string.
func getHandshakeHint(ctx context.Context) string {
	hint, _ := ctx.Value(handshakeHintKey{}).(string)
	return hint
}

// hasDeferrableHello reports whether the unread bytes of the socket with descriptor offer deferrableProtocol.
func hasDeferrableHello(descriptor int) bool {
	var hello [sniffedSize]byte
	size, _, _ := unix.Recvfrom(descriptor, hello[:], unix.MSG_DONTWAIT|unix.MSG_PEEK)
	return bytes.Contains(hello[:max(0, size)], []byte(deferrableProtocol))
}

// Token is one of notice.Tokens.Handshakes. Its ALPN value is tokenPrefix followed by its hexadecimal digits.
type Token = notice.Nonce

const tokenPrefix = "fedledger-unit-"

type tokenSourceKey struct{}

// WithTokens returns a context for the requests of a sampled unit. Each of their handshakes that does not yield calls
// takeToken. Inside the tunnel of a proxy it sends no token, and so has the rank of any other client.
func WithTokens(ctx context.Context, takeToken func(serverKey protocol.PublicKey) (Token, bool)) context.Context {
	return context.WithValue(ctx, tokenSourceKey{}, takeToken)
}

// appendHint appends the ALPN value that ctx selects, if any, to protocols.
func appendHint(ctx context.Context, protocols []string, serverKey protocol.PublicKey) []string {
	if hint := getHandshakeHint(ctx); hint != "" {
		return append(protocols, hint)
	}
	if takeToken, isSet := ctx.Value(tokenSourceKey{}).(func(protocol.PublicKey) (Token, bool)); isSet {
		if token, hasToken := takeToken(serverKey); hasToken {
			return append(protocols, tokenPrefix+hex.EncodeToString(token[:]))
		}
	}
	return protocols
}

// findToken returns the unverified token in hello, which may be any bytes.
func findToken(hello []byte) (token Token, isFound bool) {
	_, digits, _ := bytes.Cut(hello, []byte(tokenPrefix))
	size, _ := hex.Decode(token[:], digits[:min(len(digits), hex.EncodedLen(len(token)))]) // An error shortens size.
	return token, size == len(token)
}
