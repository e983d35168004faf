package query

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// SearchResult holds everything that a text names.
type SearchResult struct {
	// Round and Height are set if the text is the number of an existing round or block.
	Round  *uint64 `json:"round,omitempty"`
	Height *uint64 `json:"height,omitempty"`
	// Units holds the units with exactly that name, and then the other matches, by key.
	Units Page[EnrolledUnit] `json:"units"`
}

// Search interprets text as a round number, a height, a prefix of a unit key and a part of a
// stop name, ignoring case. The empty text matches every unit.
func (l *Ledger) Search(text string, offset uint64) (*SearchResult, error) {
	if len(text) > protocol.MaxNameSize {
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "search text has %d bytes, expected at most %d", len(text), protocol.MaxNameSize)
	}
	text = strings.ToLower(strings.TrimSpace(text))
	result := &SearchResult{Units: buildPage(l.matchUnits(text), offset, func(unit *protocol.Unit) EnrolledUnit {
		return l.getEnrolledUnit(unit.Key)
	})}
	// The explorer shows numbers with thousands separators.
	if number, err := strconv.ParseUint(strings.ReplaceAll(text, ",", ""), 10, 64); err == nil {
		if number >= 1 && number <= l.snapshot.State.Round.Number {
			result.Round = &number
		}
		if number <= l.snapshot.Header.Height {
			result.Height = &number
		}
	}
	return result, nil
}

func (l *Ledger) matchUnits(text string) []*protocol.Unit {
	var exactMatches, partialMatches []*protocol.Unit
	registry := l.snapshot.GetNextSettings().Units
	for _, units := range [][]protocol.Unit{registry.Active, registry.Revoked} {
		for index := range units {
			unit := &units[index]
			if name := strings.ToLower(unit.Name); name == text {
				exactMatches = append(exactMatches, unit)
			} else if strings.Contains(name, text) || hasKeyPrefix(unit.Key, text) {
				partialMatches = append(partialMatches, unit)
			}
		}
	}
	return slices.Concat(exactMatches, partialMatches)
}

func hasKeyPrefix(key protocol.PublicKey, prefix string) bool {
	var buffer [2 * len(key)]byte
	return len(prefix) >= minKeyPrefixLength && bytes.HasPrefix(hex.AppendEncode(buffer[:0], key[:]), []byte(prefix))
}
