package chain

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

func haveSameUnits(first, second *protocol.UnitRegistry) bool {
	return first == second || slices.Equal(first.Active, second.Active) && slices.Equal(first.Revoked, second.Revoked)
}

// addUnitObjects adds the objects of next.Units that parent lacks, and sets the fields of next that name them.
func (b *blockBuilder) addUnitObjects(next, parent *Snapshot) {
	if !next.Units.IsPaged(next.State.Version) {
		next.State.Units, next.unitPages = b.addObject(next.Units), nil
		return
	}
	next.unitPages = &protocol.UnitPageIndex{}
	for pageIndex := range protocol.UnitPageCount {
		if page := next.Units.GetPage(pageIndex); parent.unitPages != nil && haveSameUnits(page, parent.Units.GetPage(pageIndex)) {
			next.unitPages.Pages[pageIndex] = parent.unitPages.Pages[pageIndex]
		} else {
			next.unitPages.Pages[pageIndex] = b.addObject(page)
		}
	}
	next.State.Units = b.addObject(next.unitPages)
}

// loadUnits returns the registry that hash names, and its index if it is paged. It takes the pages
// that loaded, unless nil, already has from there.
func loadUnits(source ObjectSource, hash protocol.Hash, loaded *Snapshot) (*protocol.UnitRegistry, *protocol.UnitPageIndex, error) {
	data, err := source(hash)
	getData := func(protocol.Hash) ([]byte, error) { return data, err }
	if !protocol.IsUnitPageIndex(data) {
		units, err := LoadObject[protocol.UnitRegistry](getData, hash)
		return units, nil, err
	}
	index, err := LoadObject[protocol.UnitPageIndex](getData, hash)
	if err != nil {
		return nil, nil, err
	}
	// Colluding validators can sign any pages, so their total size has the limit of one object.
	remainingSize := protocol.MaxObjectSize
	limitedSource := func(pageHash protocol.Hash) ([]byte, error) {
		page, err := source(pageHash)
		remainingSize -= len(page)
		if remainingSize < 0 {
			return nil, protocol.Errorf(protocol.CodeTooLarge, "pages of the unit registry exceed %d bytes", protocol.MaxObjectSize)
		}
		return page, err
	}
	var pages [protocol.UnitPageCount]*protocol.UnitRegistry
	for pageIndex, pageHash := range index.Pages {
		if loaded != nil && loaded.unitPages != nil && loaded.unitPages.Pages[pageIndex] == pageHash {
			pages[pageIndex] = loaded.Units.GetPage(pageIndex)
		} else if pages[pageIndex], err = LoadObject[protocol.UnitRegistry](limitedSource, pageHash); err != nil {
			return nil, nil, err
		}
	}
	return protocol.JoinUnitPages(&pages), index, nil
}
