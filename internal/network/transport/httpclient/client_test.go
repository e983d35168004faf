package httpclient

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"unicode"

	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func FuzzParseResponseError(f *testing.F) {
	f.Add(409, "round_closed", "closed", []byte(`{"code":"round_closed","message":"\u001b[2J"}`))
	f.Add(502, "a\x1bb", "\xff\n", []byte("<html>"))
	f.Fuzz(func(t *testing.T, status int, code, message string, body []byte) {
		header := http.Header{httpapi.HeaderErrorCode: {code}, httpapi.HeaderErrorMessage: {message}}
		err := parseResponseError(&http.Response{StatusCode: status, Header: header, Body: io.NopCloser(bytes.NewReader(body))})
		text := err.Error()
		if protocol.GetErrorCode(err) == "" || len(text) > maxErrorCodeSize+transport.MaxErrorMessageSize+2 || strings.ContainsFunc(text, unicode.IsControl) {
			t.Fatalf("error %q has no code, is too long or has a control character", text)
		}
	})
}

// The context outlasts the deadline of the first dial, as an active timeout does after a suspension.
func TestOnlyADialThatReachedItsDeadlineIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialCount := 0
		client := New(transport.Stack{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if dialCount++; dialCount == 1 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return nil, unix.ECONNREFUSED
		}}, Options{})
		_, err := client.openConnection(t.Context(), "tcp", "store.invalid:1")
		testutil.RequireEqual[error](t, "error", err, unix.ECONNREFUSED)
		testutil.RequireEqual(t, "dial count", dialCount, 2)
	})
}

func FuzzParseRetryDelay(f *testing.F) {
	f.Add(append(slices.Clone(transport.OverloadRecord), 255))
	f.Add(transport.OverloadRecord)
	f.Fuzz(func(t *testing.T, received []byte) {
		delay := parseRetryDelay(received)
		if delay < 0 || delay > flow.RetryDelay || delay > 0 && !bytes.HasPrefix(received, transport.OverloadRecord) {
			t.Errorf("delay of %x is %s, expected 0, or at most %s after a refusal", received, delay, flow.RetryDelay)
		}
	})
}
