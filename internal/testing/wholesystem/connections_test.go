package wholesystem_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/wholesystem"
)

// Without invitations, each of these units has three polls. The first round has the long polls of new units, and
// they wait for the second before the stores have computed its tokens.
func TestSampledUnitsOfRealStoresHaveOneConnection(t *testing.T) {
	const scenario = `
version = 2
seed = 1
rounds = { count = 1, warmup_count = 2, period_seconds = 60, sample_size = 30, min_updates = 5 }
model = { parameters = 10_000 }
depots = { round_trip_seconds = 0.02 }
fleet = { units = 300 }
`
	for _, round := range requireNoViolation(t, []byte(scenario), wholesystem.Options{}).Rounds {
		if actual := round.ConnectionsPerUnit; actual < 0.5 || actual > 1.5 {
			t.Errorf("sampled units have %.1f connections each, expected about 1", actual)
		}
	}
}

// Each store has the tokens of only some units, which must be those that ask it.
func TestSampledUnitsOfDepotsWithSeveralStoresHaveOneConnection(t *testing.T) {
	const scenario = `
seed = 1
rounds = { count = 1, warmup_count = 2, period_seconds = 60, sample_size = 30, min_updates = 5 }
model = { parameters = 10_000 }
depots = { count = 4, stores = 4, round_trip_seconds = 0.02 }
fleet = { units = 300 }
`
	for _, round := range requireNoViolation(t, []byte(scenario), wholesystem.Options{}).Rounds {
		if actual := round.ConnectionsPerUnit; actual < 0.5 || actual > 1.5 {
			t.Errorf("sampled units have %.1f connections each, expected about 1", actual)
		}
	}
}
