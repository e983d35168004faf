package devnet

import (
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

func TestDefaultSettingsKeepRealThreshold(t *testing.T) {
	settings := NewSettings()
	if err := settings.Complete(); err != nil || settings.MinUpdates != 500 || settings.SampleSize != 850 {
		t.Errorf("Complete returned %v with min_updates %d and sample size %d", err, settings.MinUpdates, settings.SampleSize)
	}
	if slow, fast := settings.chooseRoundPeriod(2), settings.chooseRoundPeriod(32); slow <= fast || slow > 13*time.Second {
		t.Errorf("period is %v on 2 cores and %v on 32, expected at most 13 s on 2 and less on 32", slow, fast)
	}
}

func TestCompleteNamesInvalidSetting(t *testing.T) {
	for expected, change := range map[string]func(*Settings){
		"--dropout":        func(s *Settings) { s.DropoutFraction = 1 },
		"--min-updates":    func(s *Settings) { s.SimulatedUnitCount, s.MinUpdates = 0, 500 },
		"--unit-processes": func(s *Settings) { s.UnitProcessCount = -1 },
		"--model":          func(s *Settings) { s.ModelFile = t.TempDir() },
		"round_period":     func(s *Settings) { s.RoundPeriod = time.Millisecond },
		"l2_bound":         func(s *Settings) { s.L2Bound = -1 },
	} {
		settings := NewSettings()
		change(&settings)
		if err := settings.Complete(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Complete returned %v, expected an error with %q", err, expected)
		}
	}
}

func TestEqualSettingsGiveEqualGenesis(t *testing.T) {
	buildNetworkID := func(settings Settings) string {
		plan, err := settings.buildPlan(NewLoopbackLayout(minPort, protocol.DefaultDepotCount, storesPerDepot))
		if err != nil {
			t.Fatal(err)
		}
		network, err := plan.BuildNetwork()
		if err != nil {
			t.Fatal(err)
		}
		return network.ID.String()
	}
	settings := []Settings{NewSettings(), NewSettings()}
	for index := range settings {
		if err := settings[index].Complete(); err != nil {
			t.Fatal(err)
		}
	}
	first, repeated, second := buildNetworkID(settings[0]), buildNetworkID(settings[0]), buildNetworkID(settings[1])
	if first != repeated || first == second {
		t.Errorf("network IDs are %s and %s for one devnet, and %s for another", first, repeated, second)
	}
}
