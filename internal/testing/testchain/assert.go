package testchain

import (
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

// RequireCode ends the test unless err has the expected code. The empty code requires nil.
func RequireCode(t testing.TB, err error, expected protocol.ErrorCode) {
	t.Helper()
	if actual := protocol.GetErrorCode(err); actual != expected || expected == "" && err != nil {
		t.Fatalf("error is %v with code %q, expected code %q", err, actual, expected)
	}
}
