package protocol

import "sort"

// UnitPageCount is the number of values of the first byte of a key.
const UnitPageCount = 256

// UnitPageIndex is the ledger object that stands for a large UnitRegistry from version 3, so that a
// change of one unit does not store all others again.
type UnitPageIndex struct {
	_ struct{} `cbor:",toarray"`
	// Pages holds, at index i, the hash of the UnitRegistry of the units whose key starts with byte i.
	Pages [UnitPageCount]Hash `json:"pages"`
}

// IsUnitPageIndex reports whether data, the object that State.Units names, is a UnitPageIndex.
func IsUnitPageIndex(data []byte) bool { return len(data) > 0 && data[0] == cborArrayType+1 }

// IsPaged reports whether a state of version names r by a UnitPageIndex.
func (r *UnitRegistry) IsPaged(version uint64) bool {
	return version >= Version3 && len(r.Active)+len(r.Revoked) > MaxUnpagedUnitCount
}

// GetPage returns the units whose key starts with the byte pageIndex. It shares the memory of r.
func (r *UnitRegistry) GetPage(pageIndex int) *UnitRegistry {
	selectUnits := func(units []Unit) []Unit {
		start := sort.Search(len(units), func(index int) bool { return int(units[index].Key[0]) >= pageIndex })
		end := sort.Search(len(units), func(index int) bool { return int(units[index].Key[0]) > pageIndex })
		return units[start:max(start, end)]
	}
	return &UnitRegistry{Active: selectUnits(r.Active), Revoked: selectUnits(r.Revoked)}
}

// JoinUnitPages returns the registry that consists of pages.
func JoinUnitPages(pages *[UnitPageCount]*UnitRegistry) *UnitRegistry {
	var activeCount, revokedCount int
	for _, page := range pages {
		activeCount, revokedCount = activeCount+len(page.Active), revokedCount+len(page.Revoked)
	}
	joined := &UnitRegistry{Active: make([]Unit, 0, activeCount), Revoked: make([]Unit, 0, revokedCount)}
	for _, page := range pages {
		joined.Active, joined.Revoked = append(joined.Active, page.Active...), append(joined.Revoked, page.Revoked...)
	}
	return joined
}
