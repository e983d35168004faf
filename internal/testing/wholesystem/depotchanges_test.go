//go:build external

package wholesystem_test

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/wholesystem"
	"github.com/ciderlane/fedledger/protocol"
)

// The name of TestDepotChangesFromFourToTen keeps it out of CI.
func TestDepotChangesFromFourToTen(t *testing.T) {
	result := requireNoViolation(t, readScenario("faults/depot-changes.toml"), wholesystem.Options{DaemonCount: 3})
	if result.PairBlobCount == 0 {
		t.Error("no blob was read after the changes")
	}
}

// generateDepotChanges returns a scenario with a change of depots in each of changeCount rounds, and crashes around
// the openings that follow. Depots 0 to 2 stay. Depot 1 is hostile or loses its disks, which every committee tolerates.
func generateDepotChanges(seed uint32, changeCount int) []byte {
	random := rand.New(rand.NewPCG(uint64(seed), 43))
	initialCount, roundCount := 4+int(seed%4), changeCount+5
	members, faults := protocol.NewCommittee(initialCount).GetMembers(), &strings.Builder{}
	addFault := func(action string, round int, depots []int, fields string) {
		fmt.Fprintf(faults, "  { action = %q, round = %d, depots = %s%s },\n", action, round,
			strings.ReplaceAll(fmt.Sprint(depots), " ", ", "), fields)
	}
	if random.IntN(2) == 0 {
		addFault("byzantine", 1, []int{1}, `, behaviors = ["equivocate", "censor", "withhold_votes", "discard", `+
			`"wrong_bytes", "wrong_sums", "stale_responses", "forged_responses"]`)
	} else {
		addFault("wipe", 1+random.IntN(changeCount), []int{1}, ", at_deadline = true, duration_seconds = 1")
	}
	for round := 1; round <= changeCount; round++ {
		action, depotIndex := "add_depot", bits.TrailingZeros16(^uint16(members))
		if members.Len() > initialCount || members.Len() > protocol.MinDepotCount && random.IntN(2) == 0 {
			action, depotIndex = "remove_depot", slices.Collect(members.All())[3+random.IntN(members.Len()-3)]
		}
		members ^= 1 << depotIndex
		addFault(action, round, []int{depotIndex}, "")
		crash := []string{"kill", "power_loss", "pause", "partition"}[random.IntN(4)]
		addFault(crash, round, [][]int{{0}, {2}, {0, 2}}[random.IntN(3)], fmt.Sprintf(
			", at_deadline = true, offset_seconds = %.3f, duration_seconds = %.1f", random.Float64()/4, 2*random.Float64()))
	}
	return fmt.Appendf(nil, `version = 2
seed = %d
rounds = { count = %d, period_seconds = 5, sample_size = 12, min_updates = 3, retention = 0, repair_delay_seconds = 8 }
model = { parameters = 1_000 }
depots = { count = %d, initial_count = %d, stores = %d }
fleet = { units = 20, arrival_seconds = { kind = "uniform", min = 0, max = 3 } }
checks = { allow_idle_faults = true, all_stopped_pairs = true, min_saved_fraction = 0.5, expected_outcomes = [%s] }
faults = [
%s]
`, seed, roundCount, initialCount+1, initialCount, 1+seed/4%2,
		strings.Repeat(`"any", `, roundCount-2)+`"aggregated", "aggregated"`, faults)
}

// Seed 2 has six depots at first, so its changes raise and lower f.
func TestExternalDepotChangesBesideCrashes(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, generateDepotChanges(2, 3), hostileOptions)
}

// Each remaining depot has a full store until the end. Both stores of depot 2 are full for a while, which delays the
// release. The removed depot is erased after it, and then every blob is read with each depot stopped in turn.
func TestExternalDepotIsRemovedWhileStoresAreFull(t *testing.T) {
	t.Parallel()
	result := requireNoViolation(t, []byte(`version = 2
seed = 1
rounds = { count = 7, period_seconds = 5, sample_size = 12, min_updates = 3, retention = 0, repair_delay_seconds = 600 }
model = { parameters = 1_000 }
depots = { count = 5, stores = 2 }
fleet = { units = 20, arrival_seconds = { kind = "uniform", min = 0, max = 2 } }
checks = { all_stopped_pairs = true }
faults = [
  { action = "full_disk", round = 2, depots = [0, 1, 2, 3], process = "store-0", free_mib = 400 },
  { action = "full_disk", round = 2, depots = [2], process = "store-1", free_mib = 400, duration_seconds = 15 },
  { action = "full_disk", round = 2, depots = [4], process = "store-1", free_mib = 400 },
  { action = "remove_depot", round = 3, depots = [4] },
]
`), wholesystem.Options{})
	if result.PairBlobCount == 0 {
		t.Error("no blob was read after the change")
	}
}

// The daemon knows the depots 0 to 3. When it returns, two of them are erased and two others have joined.
func TestExternalUnitDaemonReturnsAfterSeveralDepotChanges(t *testing.T) {
	t.Parallel()
	const firstRoundAfterChanges = 9
	result := requireNoViolation(t, []byte(`version = 2
seed = 1
rounds = { count = 12, period_seconds = 5, sample_size = 13, min_updates = 3, retention = 0 }
model = { parameters = 1_000 }
depots = { count = 6, initial_count = 4 }
fleet = { units = 12, arrival_seconds = { kind = "uniform", min = 0, max = 2 } }
faults = [
  { action = "add_depot", round = 2, depots = [4] },
  { action = "remove_depot", round = 3, depots = [0] },
  { action = "add_depot", round = 4, depots = [0] },
  { action = "add_depot", round = 5, depots = [5] },
  { action = "remove_depot", round = 6, depots = [1] },
  { action = "remove_depot", round = 7, depots = [0] },
]
`), wholesystem.Options{DaemonCount: 1, DaemonOutage: 45 * time.Second})
	daemon := result.Daemons[0]
	if rounds := daemon.ReceiptRounds; daemon.StartCount != 2 || len(rounds) < 3 || rounds[1] < firstRoundAfterChanges {
		t.Errorf("daemon has receipts in the rounds %v after %d starts, expected two or more from round %d after 2",
			rounds, daemon.StartCount, firstRoundAfterChanges)
	}
}

// The wiped store closes its connections while its link is full.
func TestExternalWipeBehindALimitedLink(t *testing.T) {
	t.Parallel()
	requireNoViolation(t, []byte(`version = 2
seed = 1
rounds = { count = 3, period_seconds = 10, sample_size = 20, min_updates = 3, retention = 0 }
model = { parameters = 100_000 }
depots = { count = 4, link_mbits = [8] }
fleet = { units = 20, arrival_seconds = { kind = "uniform", min = 0, max = 0.1 } }
faults = [
  { action = "wipe", round = 2, offset_seconds = 1, duration_seconds = 1, depots = [1], max_recovery_seconds = 20 },
]
`), wholesystem.Options{})
}

// TestRandomDepotChanges searches for bugs, so its name keeps it out of CI.
func TestRandomDepotChanges(t *testing.T) {
	for seed := uint32(*firstSeed); seed < uint32(*firstSeed+*seedCount); seed++ {
		runInParallel(t, fmt.Sprint(seed), generateDepotChanges(seed, 6), hostileOptions)
	}
}
