package netconfig

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzEvaluatorsFlag(f *testing.F) {
	key := testchain.DeriveEvaluatorKey(0).GetPublicKey().String()
	for _, text := range []string{"", "a=" + key, "North, East=" + key + ", b=c=" + key, "a=" + key[1:], key} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var first, second EvaluatorsValue
		if first.Set(text) == nil {
			testutil.RequireNoError(t, second.Set(first.String()))
			testutil.RequireEqual(t, "the list after formatting", protocol.HashValue(second), protocol.HashValue(first))
			testutil.RequireEqual(t, "the list is empty", len(first) == 0, text == "")
		}
	})
}
