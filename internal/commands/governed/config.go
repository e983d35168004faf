package governed

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/protocol"
)

// CheckTrainable refuses a change from previous to config after which every round would be void.
// A value that does not change passes, so that it cannot block the repair of another.
func CheckTrainable(config, previous *protocol.Config, unitCount int) error {
	parameters := &config.Parameters
	if parameters.MinUpdates != previous.Parameters.MinUpdates && int(parameters.MinUpdates) > unitCount {
		noun := "units"
		if unitCount == 1 {
			noun = "unit"
		}
		return fmt.Errorf("min_updates is %d, but the network has %d %s, so every round would be void; "+
			"lower --min-updates or enroll more units first",
			parameters.MinUpdates, unitCount, noun)
	}
	hasSameShape := func(a, b protocol.TensorSpec) bool { return a.Name == b.Name && slices.Equal(a.Shape, b.Shape) }
	switch text := parameters.TrainerConfig; {
	case text == previous.Parameters.TrainerConfig && slices.EqualFunc(config.Schema.Tensors, previous.Schema.Tensors, hasSameShape):
	case slices.EqualFunc(config.Schema.Tensors, crowding.NewSchema().Tensors, hasSameShape):
		if _, err := crowding.ParseOptions(text); err != nil {
			return fmt.Errorf("the built-in trainer would fail in every round: %w", err)
		}
	case strings.HasPrefix(strings.TrimSpace(text), "{"):
		if err := json.Unmarshal([]byte(text), new(any)); err != nil {
			return fmt.Errorf("trainer_config starts as JSON, but is malformed: %w", err)
		}
	}
	return nil
}

// FormatPseudonym returns the name on the ledger of a private stop that is enrolled with key. A
// swap keeps it, so it identifies the stop across its units.
func FormatPseudonym(key protocol.PublicKey) string { return "unit-" + key.String()[:20] }

// HideStopNames replaces the names of units with pseudonyms if parameters keep them private.
func HideStopNames(units []protocol.Unit, parameters *protocol.Parameters) {
	for index := range units {
		if parameters.HasPrivateStopNames {
			units[index].Name = FormatPseudonym(units[index].Key)
		}
	}
}

// CheckStopNames refuses an action that would publish a private name.
func CheckStopNames(action *protocol.Action, parameters *protocol.Parameters) error {
	if action.EnrollUnits == nil || !parameters.HasPrivateStopNames {
		return nil
	}
	for _, unit := range action.EnrollUnits.Units {
		if unit.Name != FormatPseudonym(unit.Key) {
			return fmt.Errorf("the proposal would publish the stop name of unit %s, but stop names are private; create it again", unit.Key)
		}
	}
	return nil
}
