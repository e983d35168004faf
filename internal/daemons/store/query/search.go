package query

import (
	"encoding/hex"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/protocol"
)

// SearchResult holds everything that a text names.
type SearchResult struct {
	// Round and Height are set if the text is the number of an existing round or block. Height is also
	// set for the hash of a block.
	Round  *uint64  `json:"round,omitempty"`
	Height *uint64  `json:"height,omitempty"`
	Depots []string `json:"depots,omitempty"`
	// ModelRounds holds the rounds that produced a matching model file, and ModelHeights the blocks
	// that installed one.
	ModelRounds  []uint64 `json:"model_rounds,omitempty"`
	ModelHeights []uint64 `json:"model_heights,omitempty"`
	// ManifestRounds holds the rounds of the matching manifests, and ProposalHeights the blocks of the matching proposals.
	ManifestRounds  []uint64      `json:"manifest_rounds,omitempty"`
	ProposalHeights []uint64      `json:"proposal_heights,omitempty"`
	Updates         []UpdateMatch `json:"updates,omitempty"`
	// UnsearchedRound is the latest round whose blocks and updates the search has not reached, or 0.
	UnsearchedRound uint64 `json:"unsearched_round,omitzero"`
	// IsIncomplete is true if hashes were not searched in blocks that the store has yet to fetch.
	IsIncomplete bool `json:"incomplete,omitzero"`
	// Units holds the units with exactly that name, and then the other matches, by name.
	Units Page[EnrolledUnit] `json:"units"`
}

// UpdateMatch is a committed update whose hash starts with a search text.
type UpdateMatch struct {
	Round uint64        `json:"round"`
	Unit  protocol.Unit `json:"unit"`
}

var (
	// numberPattern allows the thousands separators that the explorer shows.
	numberPattern = regexp.MustCompile(`^(round|block|height|depot)?[\s#]*([0-9][0-9,]*)$`)
	hashPattern   = regexp.MustCompile(`^(?:0x|sha256:)?([0-9a-f]{6,64})$`)
)

// Search interprets text as the number of a round, block or depot, as words of a depot or stop name,
// and as at least six digits of a unit key or a hash. It searches the blocks and updates from
// lastRound backward, and only if nothing else matches. The empty text matches every unit.
func (l *Ledger) Search(text string, offset, lastRound uint64) (*SearchResult, error) {
	if len(text) > protocol.MaxNameSize {
		return nil, protocol.Errorf(protocol.CodeInvalidValue, "search text has %d bytes, expected at most %d", len(text), protocol.MaxNameSize)
	}
	text = strings.TrimSpace(text)
	var prefix hashPrefix
	if match := hashPattern.FindStringSubmatch(strings.ToLower(text)); match != nil {
		prefix = hashPrefix(match[1])
	}
	pattern := newNamePattern(text)
	result := &SearchResult{Units: buildPage(l.matchUnits(pattern, prefix), offset, func(unit *protocol.Unit) EnrolledUnit {
		return l.getEnrolledUnit(unit.Key)
	})}
	for _, depot := range l.snapshot.Roster.All() {
		if text != "" && pattern.matchName(depot.Name, normalizeName("depot "+depot.Name)) {
			result.Depots = append(result.Depots, depot.Name)
		}
	}
	l.matchNumber(result, strings.ToLower(text))
	if prefix == "" {
		return result, nil
	}
	err := l.matchModels(result, prefix)
	if err == nil {
		err = l.matchManifestsAndProposals(result, prefix)
	}
	matchCount := result.Units.Total + len(result.ModelRounds) + len(result.ModelHeights) + len(result.ManifestRounds) + len(result.ProposalHeights)
	if err == nil && result.Height == nil && result.Round == nil && matchCount == 0 {
		err = l.matchUpdates(result, prefix, lastRound)
	}
	result.IsIncomplete = errors.Is(err, ledgerdb.ErrIncomplete)
	if result.IsIncomplete {
		return result, nil
	}
	return result, err
}

func (l *Ledger) matchNumber(result *SearchResult, text string) {
	match := numberPattern.FindStringSubmatch(text)
	if match == nil {
		return
	}
	kind := match[1]
	number, _ := strconv.ParseUint(strings.ReplaceAll(match[2], ",", ""), 10, 64) // An overflow gives the largest value, which matches nothing.
	if (kind == "" || kind == "round") && number >= 1 && number <= l.snapshot.State.Round.Number {
		result.Round = &number
	}
	if (kind == "" || kind == "block" || kind == "height") && number <= l.snapshot.Header.Height {
		result.Height = &number
	}
	if kind == "depot" && number < protocol.MaxDepotCount && l.snapshot.GetCommittee().Contains(int(number)) && len(result.Depots) == 0 {
		result.Depots = []string{l.snapshot.Roster[number].Name}
	}
}

func (l *Ledger) matchUnits(pattern *namePattern, prefix hashPrefix) []*protocol.Unit {
	var exactMatches, partialMatches []*protocol.Unit
	for _, unit := range l.getNameIndex().units {
		if len(pattern.words) > 0 && unit.normalizedName == pattern.normalizedText {
			exactMatches = append(exactMatches, unit.Unit)
		} else if pattern.matchName(unit.Name, unit.normalizedName) || prefix.matchBytes(unit.Key[:]) {
			partialMatches = append(partialMatches, unit.Unit)
		}
	}
	return slices.Concat(exactMatches, partialMatches)
}

// hashPrefix holds lower-case hexadecimal digits. The empty prefix matches nothing.
type hashPrefix string

// matchBytes compares the digits that both p and data have.
func (p hashPrefix) matchBytes(data []byte) bool {
	const digits = "0123456789abcdef"
	for index := range min(len(p), 2*len(data)) {
		if p[index] != digits[data[index/2]>>(4-index%2*4)&0xf] {
			return false
		}
	}
	return p != ""
}

func (p hashPrefix) matchModel(model *protocol.ModelHashes) bool {
	hashes := listModelFiles(model)
	return slices.ContainsFunc(hashes[:], func(hash protocol.Hash) bool { return p.matchBytes(hash[:]) })
}

func (l *Ledger) matchModels(result *SearchResult, prefix hashPrefix) error {
	indexed, err := l.getHistory()
	if err != nil {
		return err
	}
	for _, installed := range indexed.installedModels {
		if prefix.matchModel(&installed.model) {
			result.ModelHeights = append(result.ModelHeights, installed.height)
		}
	}
	for index := 0; index < len(indexed.roundModels) && len(result.ModelRounds) < pageLength; index++ {
		model := &indexed.roundModels[index]
		if !slices.ContainsFunc(model.prefixes[:], func(start [8]byte) bool { return prefix.matchBytes(start[:]) }) {
			continue
		}
		summary, err := l.summaries.FindSummary(model.round)
		if err != nil {
			return err
		}
		if prefix.matchModel(&summary.Model) {
			result.ModelRounds = append(result.ModelRounds, model.round)
		}
	}
	return nil
}

func (l *Ledger) matchManifestsAndProposals(result *SearchResult, prefix hashPrefix) error {
	indexed, err := l.getHistory()
	if err != nil {
		return err
	}
	for index := 0; index < len(indexed.events) && len(result.ProposalHeights) < pageLength; index++ {
		if record := indexed.events[index].record; record != nil && prefix.matchBytes(record.Hash[:]) {
			result.ProposalHeights = append(result.ProposalHeights, record.Height)
		}
	}
	for index := 0; index < len(indexed.manifests) && len(result.ManifestRounds) < pageLength; index++ {
		if manifest := &indexed.manifests[index]; prefix.matchBytes(manifest.prefix[:]) {
			summary, err := l.summaries.FindSummary(manifest.round)
			if err != nil {
				return err
			}
			if prefix.matchBytes(summary.Manifest[:]) {
				result.ManifestRounds = append(result.ManifestRounds, manifest.round)
			}
		}
	}
	if current := &l.snapshot.State.Round; current.Phase == protocol.PhaseAggregating && prefix.matchBytes(current.Manifest[:]) {
		result.ManifestRounds = append(result.ManifestRounds, current.Number)
	}
	return nil
}

// matchBlocks searches the hashes of the blocks of a round, which are the leaves of the log.
func (l *Ledger) matchBlocks(result *SearchResult, prefix hashPrefix, openHeight, lastHeight uint64) error {
	firstHeight := openHeight + 1
	if openHeight <= 1 { // Blocks 0 and 1 precede every round.
		firstHeight = 0
	}
	var indexes []int64
	for height := firstHeight; height <= lastHeight; height++ {
		indexes = append(indexes, tlog.StoredHashIndex(0, int64(height)))
	}
	hashes, err := l.db.ReadHashes(indexes)
	if position := slices.IndexFunc(hashes, func(hash tlog.Hash) bool { return prefix.matchBytes(hash[:]) }); err == nil && position >= 0 {
		result.Height = new(firstHeight + uint64(position))
	}
	return err
}

// matchUpdates scans blocks and manifests backward from round, until one matches or maxScannedUpdates is reached.
func (l *Ledger) matchUpdates(result *SearchResult, prefix hashPrefix, round uint64) error {
	current := l.snapshot.State.Round.Number
	pattern, _ := hex.DecodeString(string(prefix[:len(prefix)&^1])) // hashPattern has checked the digits.
	round = min(round, current)
	for scannedCount := 0; round > 0 && scannedCount < maxScannedUpdates && len(result.Updates) == 0 && result.Height == nil; round-- {
		if round == current {
			if err := l.matchBlocks(result, prefix, l.snapshot.State.Round.OpenHeight, l.snapshot.Header.Height); err != nil {
				return err
			}
		} else {
			summary, err := l.summaries.FindSummary(round)
			if err != nil {
				return err
			}
			if err := l.matchBlocks(result, prefix, summary.OpenHeight, summary.Height); err != nil {
				return err
			}
			round, scannedCount = summary.FirstRound, scannedCount+max(minScanCost, int(summary.CommittedCount), blockScanCost*int(summary.Height-summary.OpenHeight))
			if summary.CommittedCount == 0 {
				continue
			}
			if isFound, err := l.db.SearchObject(summary.Manifest, pattern); err != nil {
				return err
			} else if !isFound {
				continue
			}
		}
		_, manifest, err := l.loadRound(round)
		if err != nil {
			return err
		}
		for _, update := range manifest.Updates {
			if prefix.matchBytes(update.Blob[:]) && len(result.Updates) < pageLength {
				result.Updates = append(result.Updates, UpdateMatch{Round: round, Unit: l.getUnit(update.Unit)})
			}
		}
	}
	if result.Height == nil {
		result.UnsearchedRound = round
	}
	return nil
}
