package netconfig

import (
	"cmp"
	"errors"

	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/protocol"
)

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
		names[governed.FormatPseudonym(unit.Key)] = unit.Name
	}
	return names, err
}

// GetName returns the name of the stop of unit, or else its name on the ledger.
func (n StopNames) GetName(unit protocol.Unit) string {
	return cmp.Or(n[governed.FormatPseudonym(unit.Key)], n[unit.Name], unit.Name)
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
