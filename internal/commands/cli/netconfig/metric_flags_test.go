package netconfig

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func FuzzMetricsFlag(f *testing.F) {
	f.Add("a=0:1, b=-1e3:5:unmasked")
	f.Fuzz(func(t *testing.T, text string) {
		var specs, reparsed metricsValue
		if specs.Set(text) == nil {
			testutil.RequireNoError(t, reparsed.Set(specs.String()))
			testutil.RequireEqual(t, "metrics", reparsed, specs)
		}
	})
}
