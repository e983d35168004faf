//go:build external

package main

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// Seed 2 has Byzantine depots, wipes and key rotations, and seed 3 an upgrade from version 1.
func TestExternalGeneratedScenarios(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint32{2, 3} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireNoViolation(t, testutil.RequireValue(scenario.Generate(seed)))
		})
	}
}
