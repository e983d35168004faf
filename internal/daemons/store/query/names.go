package query

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/ciderlane/fedledger/protocol"
)

// letterReplacer converts the letters that Unicode does not decompose.
var letterReplacer = strings.NewReplacer("ß", "ss", "æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ı", "i", "ς", "σ")

// normalizeName returns the words of name in lower case, without accents and apostrophes, separated
// by single spaces. The explorer's names.js does the same for private names.
func normalizeName(name string) string {
	return letterReplacer.Replace(strings.Join(strings.Fields(strings.Map(func(character rune) rune {
		switch {
		case unicode.IsMark(character) || strings.ContainsRune("'’‘`ʼ", character):
			return -1
		case unicode.IsLetter(character) || unicode.IsNumber(character):
			return unicode.ToLower(character)
		default:
			return ' '
		}
	}, norm.NFKD.String(name))), " "))
}

var digitsPattern = regexp.MustCompile(`[0-9]+`)

// buildSortKey precedes each number with its length, so that "stop 9" sorts before "stop 10".
func buildSortKey(normalizedName string) string {
	return digitsPattern.ReplaceAllStringFunc(normalizedName, func(digits string) string {
		digits = strings.TrimLeft(digits, "0")
		return "0" + string(rune(len(digits))) + digits
	})
}

// namePattern matches the names that contain each word of a text.
type namePattern struct {
	text, normalizedText string
	words                []string
}

func newNamePattern(text string) *namePattern {
	normalizedText := normalizeName(text)
	return &namePattern{text: text, normalizedText: normalizedText, words: strings.Fields(normalizedText)}
}

func (p *namePattern) matchName(name, normalizedName string) bool {
	if len(p.words) == 0 {
		return strings.Contains(name, p.text)
	}
	return !slices.ContainsFunc(p.words, func(word string) bool { return !strings.Contains(normalizedName, word) })
}

// nameIndex holds every unit of registry in natural name order.
type nameIndex struct {
	registry *protocol.UnitRegistry
	units    []namedUnit
	// ranks holds the index in units of each key.
	ranks map[protocol.PublicKey]int
}

type namedUnit struct {
	*protocol.Unit
	normalizedName, sortKey string
}

func (l *Ledger) getNameIndex() *nameIndex {
	registry := l.snapshot.GetNextSettings().Units
	if l.names.registry == registry {
		return &l.names
	}
	index := nameIndex{registry: registry, ranks: make(map[protocol.PublicKey]int, len(registry.Active))}
	for _, units := range [][]protocol.Unit{registry.Active, registry.Revoked} {
		for unitIndex := range units {
			name := normalizeName(units[unitIndex].Name)
			index.units = append(index.units, namedUnit{&units[unitIndex], name, buildSortKey(name)})
		}
	}
	slices.SortFunc(index.units, func(a, b namedUnit) int { return cmp.Or(strings.Compare(a.sortKey, b.sortKey), a.Key.Compare(b.Key)) })
	for rank, unit := range index.units {
		index.ranks[unit.Key] = rank
	}
	l.names = index
	return &l.names
}

// sortByName returns the enrolled units with keys in natural name order.
func (l *Ledger) sortByName(keys []protocol.PublicKey) []protocol.PublicKey {
	index, ranks := l.getNameIndex(), make([]int, len(keys))
	for keyIndex, key := range keys {
		ranks[keyIndex] = index.ranks[key]
	}
	slices.Sort(ranks)
	sorted := make([]protocol.PublicKey, len(keys))
	for keyIndex, rank := range ranks {
		sorted[keyIndex] = index.units[rank].Key
	}
	return sorted
}
