package query

import (
	"reflect"
	"strings"

	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// nameChangedParameters puts the names of the changed parameters into the descriptions of records, which
// belong to the proposals of block. parent is the state before block.
func nameChangedParameters(db *ledgerdb.DB, parent *protocol.State, block *protocol.Block, records []governance.ProposalRecord) (err error) {
	var previous *protocol.Parameters
	for _, entry := range block.Entries {
		if entry.Proposal == nil {
			continue
		}
		record, next := &records[0], entry.Proposal.Proposal.Action.ChangeParameters
		records = records[1:]
		if next == nil {
			continue
		}
		if previous == nil {
			if previous, err = loadNextParameters(db, parent); err != nil {
				return err
			}
		}
		if names := listChangedParameters(previous, next); len(names) > 0 {
			record.Description = "change " + strings.Join(names, ", ")
		}
		previous = next
	}
	return nil
}

func loadNextParameters(db *ledgerdb.DB, state *protocol.State) (*protocol.Parameters, error) {
	record, err := ledgerdb.LoadObject[protocol.Governance](db, state.Governance)
	if err != nil {
		return nil, err
	}
	config, err := ledgerdb.LoadObject[protocol.Config](db, record.NextConfig)
	if err != nil {
		return nil, err
	}
	return &config.Parameters, nil
}

// listChangedParameters returns the JSON names of the fields that differ, without the suffix of their unit.
func listChangedParameters(previous, next *protocol.Parameters) (names []string) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[protocol.Parameters]()) {
		getValue := func(parameters *protocol.Parameters) any {
			return reflect.ValueOf(parameters).Elem().FieldByIndex(field.Index).Interface()
		}
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && !reflect.DeepEqual(getValue(previous), getValue(next)) {
			names = append(names, strings.TrimSuffix(name, "_ms"))
		}
	}
	return names
}
