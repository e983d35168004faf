package protocol

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func newNamedUnits() (units []Unit) {
	for index, name := range []string{"stop", "Peñarol [2]", `"A" \ B`, strings.Repeat("&", MaxNameSize), "\ufffd", unitSuffix, unitPrefix} {
		units = append(units, Unit{Key: PublicKey{0xab, byte(index)}, Name: name})
	}
	return units
}

func TestFormatFileAgreesWithPackageJSON(t *testing.T) {
	units := newNamedUnits()
	for unitCount := range len(units) + 1 {
		network := &Network{Genesis: Genesis{Units: units[:unitCount]}}
		expected, _ := json.MarshalIndent(network, "", " ")
		actual, err := network.FormatFile()
		if err != nil || string(actual) != string(expected)+"\n" {
			t.Fatalf("file is %s with error %v, expected %s", actual, err, expected)
		}
		parsed, err := decodeGenesisFile(iotest.HalfReader(bytes.NewReader(actual)))
		if err != nil || !slices.Equal(parsed.Genesis.Units, units[:unitCount]) {
			t.Fatalf("units are %v with error %v, expected %v", parsed.Genesis.Units, err, units[:unitCount])
		}
	}
}

func FuzzDecodeUnitsAgreesWithPackageJSON(f *testing.F) {
	start := unitPrefix + PublicKey{1}.String() + unitSeparator
	for _, name := range []string{`"a"`, `"\u0026"`, "\"\xff\"", "\"\t\"", `"`, `"a"b"`, `"a\"`, `null`, `"a", "name": "b"`} {
		for _, remainder := range []string{"", "]", "{}]", ",{}]"} {
			f.Add(start + name + unitSuffix + remainder)
		}
	}
	f.Fuzz(func(t *testing.T, elements string) {
		actual, err := decodeGenesisFile(strings.NewReader(`{"genesis":{"units":[` + elements + "}}"))
		// After a space, the first unit lacks the layout of FormatFile, so package json decodes all.
		expected, expectedErr := decodeGenesisFile(strings.NewReader(`{"genesis":{"units":[ ` + elements + "}}"))
		if (err == nil) != (expectedErr == nil) || err == nil && !slices.Equal(actual.Genesis.Units, expected.Genesis.Units) {
			t.Fatalf("units are %v with error %v, expected %v with error %v", actual.Genesis.Units, err, expected.Genesis.Units, expectedErr)
		}
	})
}
