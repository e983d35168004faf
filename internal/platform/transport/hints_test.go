package transport

import (
	"bytes"
	"context"
	"encoding/hex"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestOnlyAValidTokenPassesTheHandshakesOfAFloodAtItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turnDuration, floodCount = time.Millisecond, 300
		var network memnet.Network
		var redeemed sync.Once
		stack, valid := Stack{Dial: network.OpenConnection}, Token{1}
		listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "127.0.0.1:0"))
		testutil.RunUntilCleanup(t, func(ctx context.Context) error {
			return stack.Serve(ctx, listener, ServerOptions{
				Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Key: testchain.DeriveKey("server", 0),
				PlainPaths: []string{"/plain"}, Admission: newSerialScheduler(turnDuration),
				RedeemToken: func(token Token) (isValid bool) {
					if token == valid {
						redeemed.Do(func() { isValid = true })
					}
					return isValid
				},
			})
		})
		for _, test := range []struct {
			name     string
			token    Token
			isPrompt bool
		}{{"forged", Token{2}, false}, {"valid", valid, true}, {"replayed", valid, false}} {
			for range floodCount {
				startRequest(t.Context(), stack, listener.Addr().String())
			}
			synctest.Wait()
			startTime := time.Now()
			ctx := WithTokens(t.Context(), func(protocol.PublicKey) (Token, bool) { return test.token, true })
			testutil.RequireNoError(t, <-startRequest(ctx, stack, listener.Addr().String()))
			if delay := time.Since(startTime); test.isPrompt != (delay <= 2*turnDuration) {
				t.Errorf("handshake with a %s token took %v behind %d others", test.name, delay, floodCount)
			}
			time.Sleep(time.Second)
		}
	})
}

func FuzzFindToken(f *testing.F) {
	f.Add([]byte("h2," + tokenPrefix + "000102030405060708090a0b0c0d0e0f,http/1.1"))
	f.Add([]byte(tokenPrefix + "00010"))
	f.Fuzz(func(t *testing.T, hello []byte) {
		token, isFound := findToken(hello)
		if isFound && !bytes.Contains(bytes.ToLower(hello), []byte(tokenPrefix+hex.EncodeToString(token[:]))) {
			t.Fatalf("found the token %x in the hello %q", token, hello)
		}
	})
}
