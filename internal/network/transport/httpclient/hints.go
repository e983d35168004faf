package httpclient

import (
	"context"
	"encoding/hex"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

type handshakeHintKey struct{}

// WithDeferrableHandshakes returns a context whose requests to pinned targets let other connections go first.
// A full listener refuses them early with protocol.CodeOverloaded, so the caller must try again later.
func WithDeferrableHandshakes(ctx context.Context) context.Context {
	return context.WithValue(ctx, handshakeHintKey{}, transport.DeferrableProtocol)
}

// WithPollHandshakes returns a context for the long poll of a sampled unit, whose handshakes yield to transfers.
func WithPollHandshakes(ctx context.Context) context.Context {
	return context.WithValue(ctx, handshakeHintKey{}, transport.PollProtocol)
}

// getHandshakeHint returns the ALPN value that ctx adds to a hello, or the empty string.
func getHandshakeHint(ctx context.Context) string {
	hint, _ := ctx.Value(handshakeHintKey{}).(string)
	return hint
}

type tokenSourceKey struct{}

// WithTokens returns a context for the requests of a sampled unit. Each of their handshakes that does not yield calls
// takeToken. Inside the tunnel of a proxy it sends no token, and so has the rank of any other client.
func WithTokens(ctx context.Context, takeToken func(serverKey protocol.PublicKey) (transport.Token, bool)) context.Context {
	return context.WithValue(ctx, tokenSourceKey{}, takeToken)
}

// appendHint appends the ALPN value that ctx selects, if any, to protocols.
func appendHint(ctx context.Context, protocols []string, serverKey protocol.PublicKey) []string {
	if hint := getHandshakeHint(ctx); hint != "" {
		return append(protocols, hint)
	}
	if takeToken, isSet := ctx.Value(tokenSourceKey{}).(func(protocol.PublicKey) (transport.Token, bool)); isSet {
		if token, hasToken := takeToken(serverKey); hasToken {
			return append(protocols, transport.TokenPrefix+hex.EncodeToString(token[:]))
		}
	}
	return protocols
}
