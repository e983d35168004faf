//go:build external

package main

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// Seed 2 has Byzantine depots, wipes and key rotations, and seed 3 an upgrade from version 1.
func TestExternalGeneratedScenarios(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint32{2, 3} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var settings table
			testutil.RequireNoError(t, toml.Unmarshal(testutil.RequireValue(scenario.Generate(seed)), &settings))
			// The saved fraction depends on speed. Instead, the last three rounds are repeated until they aggregate.
			faultyRoundCount := int(settings["rounds"].(table)["count"].(int64)) - 3
			maps.Copy(settings["checks"].(table), table{
				"repeat_void_rounds": true, "min_saved_fraction": 0.01,
				"expected_outcomes": append(slices.Repeat([]string{"any"}, faultyRoundCount), "aggregated", "aggregated", "aggregated"),
			})
			requireNoViolation(t, testutil.RequireValue(toml.Marshal(settings)))
		})
	}
}
