package netconfig

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/platform/csvtable"
	"github.com/ciderlane/fedledger/protocol"
)

// ReadUnitList reads the units of a CSV file in file order. A repeated row counts once.
func ReadUnitList(path string, isNameRequired bool) ([]protocol.Unit, error) {
	data, err := cmdutil.ReadLimitedFile(path, csvtable.MaxFileSize)
	if err != nil {
		return nil, err
	}
	units, err := ParseUnitList(data, isNameRequired)
	if err != nil {
		return nil, cmdutil.NewUsageError("%s: %w", path, err)
	}
	return units, nil
}

func ParseUnitList(data []byte, isNameRequired bool) ([]protocol.Unit, error) {
	table, err := csvtable.Open(bytes.NewReader(data), csvtable.Format{HasNoComments: true, Columns: []csvtable.Column{
		{Names: []string{"key", "public_key", "unit_key", "unit"}, IsRequired: true},
		{Names: []string{"name", "stop_name", "stop"}, IsRequired: isNameRequired},
	}})
	if err != nil {
		return nil, err
	}
	var units []protocol.Unit
	firstRows := map[protocol.PublicKey]csvtable.Row{}
	err = table.VisitRows(func(row csvtable.Row) (err error) {
		unit := protocol.Unit{Name: row.Fields[1]}
		if unit.Key, err = protocol.ParsePublicKey(row.Fields[0]); err == nil && isNameRequired {
			err = validateListedUnit(unit)
		}
		if err != nil {
			return csvtable.NewLineError(row.Line, "%v", err)
		}
		if first, isRepeated := firstRows[unit.Key]; !isRepeated {
			firstRows[unit.Key] = row
			units = append(units, unit)
		} else if isNameRequired && first.Fields[1] != unit.Name {
			return csvtable.NewLineError(row.Line, "key %s has another name on line %d", unit.Key, first.Line)
		}
		return nil
	})
	return units, err
}

// validateListedUnit also refuses a name with undecodable bytes, which would stay on the ledger.
func validateListedUnit(unit protocol.Unit) error {
	if strings.ContainsRune(unit.Name, utf8.RuneError) {
		return fmt.Errorf("name %q is not UTF-8; save the file as \"CSV UTF-8\"", unit.Name)
	}
	return unit.Validate()
}

// WriteUnitList writes a list with one unit. Concatenated lists are a list. It refuses a name
// that a spreadsheet would evaluate, because administrators edit these files in one.
func WriteUnitList(writer io.Writer, key protocol.PublicKey, name string) error {
	if strings.IndexAny(strings.TrimSpace(name), "=+-@") == 0 {
		return cmdutil.NewUsageError("--name is %q, but a spreadsheet reads a leading =, +, - or @ as a formula", name)
	}
	return csv.NewWriter(writer).WriteAll([][]string{{"key", "name"}, {key.String(), name}})
}
