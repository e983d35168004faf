//go:build external

package main

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Seed 2 has Byzantine depots, wipes and key rotations, and seed 3 an upgrade from version 1. Seed 2 then runs
// again in the latest version, and seed 3 with an upgrade to version 4.
func TestExternalGeneratedScenarios(t *testing.T) {
	t.Parallel()
	for seed, secondVersion := range map[uint32]uint64{2: protocol.LatestVersion, 3: protocol.Version3} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, testutil.RequireValue(scenario.Generate(seed)))
			t.Run(fmt.Sprint("from version ", secondVersion), func(t *testing.T) {
				requireNoViolation(t, testutil.RequireValue(scenario.GenerateForVersion(seed, secondVersion)))
			})
		})
	}
}
