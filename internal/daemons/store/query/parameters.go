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
	previous := map[protocol.TaskName]*protocol.Parameters{}
	for _, entry := range block.Entries {
		if entry.Proposal == nil {
			continue
		}
		record, next := &records[0], entry.Proposal.Proposal.Action.ChangeParameters
		records = records[1:]
		if next == nil {
			continue
		}
		task := entry.Proposal.Proposal.Task
		if previous[task] == nil {
			if previous[task], err = loadNextParameters(db, parent, task); err != nil {
				return err
			}
		}
		if names := listChangedParameters(previous[task], next); len(names) > 0 {
			record.Description = "change " + strings.Join(names, ", ") + formatIf(task != protocol.DefaultTask, " of task "+task.String())
		}
		previous[task] = next
	}
	return nil
}

func loadNextParameters(db *ledgerdb.DB, state *protocol.State, task protocol.TaskName) (*protocol.Parameters, error) {
	state, err := state.LoadTask(task, db.GetObject)
	if err != nil {
		return nil, err
	}
	record, err := ledgerdb.LoadObject[protocol.Governance](db, state.Governance)
	if err != nil {
		return nil, err
	}
	config, err := ledgerdb.LoadObject[protocol.Config](db, state.GetNextConfig(record))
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
