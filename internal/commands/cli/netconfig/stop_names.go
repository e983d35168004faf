package netconfig

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/protocol"
)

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

// StopNames maps pseudonyms to the names in an enrollment file.
type StopNames map[string]string

const StopNamesUsage = "enrollment CSV `FILE` with the private names of the stops; it is not sent anywhere"

// ReadStopNames returns no names for an empty path.
func ReadStopNames(path string) (StopNames, error) {
	names := StopNames{}
	if path == "" {
		return names, nil
	}
	units, err := ReadUnitList(path, true)
	for _, unit := range units {
		names[FormatPseudonym(unit.Key)] = unit.Name
	}
	return names, err
}

// GetName returns the name of the stop of unit, or else its name on the ledger.
func (n StopNames) GetName(unit protocol.Unit) string {
	return cmp.Or(n[FormatPseudonym(unit.Key)], n[unit.Name], unit.Name)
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
