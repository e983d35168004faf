package httpserver

import (
	"bytes"
	"context"
	"encoding/hex"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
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
		stack, valid := transport.Stack{Dial: network.OpenConnection}, transport.Token{1}
		listener := testutil.RequireValue(network.OpenListener(t.Context(), "tcp", "127.0.0.1:0"))
		testutil.RunUntilCleanup(t, func(ctx context.Context) error {
			return Serve(ctx, stack, listener, Options{
				Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Key: testchain.DeriveKey("server", 0),
				PlainPaths: []string{"/plain"}, Admission: newSerialScheduler(turnDuration),
				RedeemToken: func(token transport.Token) (isValid bool) {
					if token == valid {
						redeemed.Do(func() { isValid = true })
					}
					return isValid
				},
			})
		})
		for _, test := range []struct {
			name     string
			token    transport.Token
			isPrompt bool
		}{{"forged", transport.Token{2}, false}, {"valid", valid, true}, {"replayed", valid, false}} {
			for range floodCount {
				startRequest(t.Context(), stack, listener.Addr().String())
			}
			synctest.Wait()
			startTime := time.Now()
			ctx := httpclient.WithTokens(t.Context(), func(protocol.PublicKey) (transport.Token, bool) { return test.token, true })
			testutil.RequireNoError(t, <-startRequest(ctx, stack, listener.Addr().String()))
			if delay := time.Since(startTime); test.isPrompt != (delay <= 2*turnDuration) {
				t.Errorf("handshake with a %s token took %v behind %d others", test.name, delay, floodCount)
			}
			time.Sleep(time.Second)
		}
	})
}

func FuzzFindToken(f *testing.F) {
	f.Add([]byte("h2," + transport.TokenPrefix + "000102030405060708090a0b0c0d0e0f,http/1.1"))
	f.Add([]byte(transport.TokenPrefix + "00010"))
	f.Fuzz(func(t *testing.T, hello []byte) {
		token, isFound := findToken(hello)
		if isFound && !bytes.Contains(bytes.ToLower(hello), []byte(transport.TokenPrefix+hex.EncodeToString(token[:]))) {
			t.Fatalf("found the token %x in the hello %q", token, hello)
		}
	})
}
