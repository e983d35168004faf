package proposalcmd

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestDefaultDelayFollowsTheSlowerOfUnitAndDepotLinks(t *testing.T) {
	for name, test := range map[string]struct {
		parameterCount uint32
		baseSize       int64
		unitCount      int
		period         time.Duration
		expectedRounds uint32
	}{
		"default model":                 {2_000_000, 0, 20_000, 300 * time.Second, 0},
		"default model in short rounds": {2_000_000, 0, 20, 2 * time.Second, 0},
		"large copy":                    {21_000_000, 0, 20_000, 300 * time.Second, 1},
		"base at few units":             {10_000, 75_000_000, 100, 300 * time.Second, 2*600/300 + 1},
		"base at a large fleet":         {10_000, 75_000_000, 20_000, 300 * time.Second, 2*9600/300 + 1},
		"largest base":                  {10_000, protocol.MaxFrozenBaseSize, 1_000_000, time.Second, protocol.MaxDelayRounds},
	} {
		config := testchain.NewConfig(2000)
		config.Schema.Tensors[0].Shape = []uint32{test.parameterCount}
		testutil.RequireEqual(t, name,
			computeDefaultDelay(config, test.baseSize, test.unitCount, protocol.DefaultCommittee, test.period),
			test.expectedRounds)
	}
}
