package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

// formatPseudonym returns the name on the ledger of a private stop that is enrolled with key. A
// swap keeps it, so it identifies the stop across its units.
func formatPseudonym(key protocol.PublicKey) string { return "unit-" + key.String()[:20] }

// hideStopNames replaces the names of units with pseudonyms if parameters keep them private.
func hideStopNames(units []protocol.Unit, parameters *protocol.Parameters) {
	for index := range units {
		if parameters.HasPrivateStopNames {
			units[index].Name = formatPseudonym(units[index].Key)
		}
	}
}

// checkStopNames refuses an action that would publish a private name.
func checkStopNames(action *protocol.Action, parameters *protocol.Parameters) error {
	if action.EnrollUnits == nil || !parameters.HasPrivateStopNames {
		return nil
	}
	for _, unit := range action.EnrollUnits.Units {
		if unit.Name != formatPseudonym(unit.Key) {
			return fmt.Errorf("the proposal would publish the stop name of unit %s, but stop names are private; create it again", unit.Key)
		}
	}
	return nil
}

// stopNames maps pseudonyms to the names in an enrollment file.
type stopNames map[string]string

const stopNamesUsage = "enrollment CSV `FILE` with the private names of the stops; it is not sent anywhere"

// readStopNames returns no names for an empty path.
func readStopNames(path string) (stopNames, error) {
	names := stopNames{}
	if path == "" {
		return names, nil
	}
	units, err := readUnitList(path, true)
	for _, unit := range units {
		names[formatPseudonym(unit.Key)] = unit.Name
	}
	return names, err
}

// getName returns the name of the stop of unit, or else its name on the ledger.
func (n stopNames) getName(unit protocol.Unit) string {
	return cmp.Or(n[formatPseudonym(unit.Key)], n[unit.Name], unit.Name)
}

type stopNamesValue bool

func (*stopNamesValue) Type() string { return "visibility" }

func (v *stopNamesValue) String() string {
	if *v {
		return "private"
	}
	return "public"
}

func (v *stopNamesValue) Set(text string) error {
	if *v = text == "private"; v.String() != text {
		return errors.New("expected private or public")
	}
	return nil
}
