package client

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// source is a store or a mirror.
type source struct {
	target transport.Target
	// depotIndex is -1 for a mirror.
	depotIndex int
}

// getGroup identifies the depot of a store, or a mirror. Comparisons count groups.
func (s source) getGroup() source {
	if s.depotIndex < 0 {
		return s
	}
	return source{depotIndex: s.depotIndex}
}

// GetOwner implements hedge.OwnedSource.
func (s source) GetOwner() any { return s.getGroup() }

func (s source) hasGroupOf(other source) bool { return s.getGroup() == other.getGroup() }

func countGroups(sources []source) int {
	groups := map[source]bool{}
	for _, source := range sources {
		groups[source.getGroup()] = true
	}
	return len(groups)
}

// penalty records the recent failures of a store, a depot or a mirror.
type penalty struct {
	// hasServedInvalidData ranks a source after all others, because an outage gives an honest one
	// any failureCount.
	hasServedInvalidData bool
	failureCount         int
	// The source comes last until endTime, and failureCount is forgotten at resetTime.
	endTime, resetTime time.Time
}

// sourceSet orders the sources of a client. The order is stable while nothing fails, so that
// consecutive requests reuse one connection.
type sourceSet struct {
	mirrors []source
	// depotOrder holds every slot, also the vacant ones.
	depotOrder []int
	// readKey spreads the readers of a depot over its stores.
	readKey protocol.PublicKey
	// bypassEnd is the time until which a unit reads from the depots instead of mirrors. It may be nil.
	bypassEnd atomic.Pointer[time.Time]

	mutex     sync.Mutex
	roster    *protocol.Roster
	penalties map[source]penalty
}

func newSourceSet(roster *protocol.Roster, options *Options) (*sourceSet, error) {
	s := &sourceSet{roster: roster, penalties: map[source]penalty{}, readKey: protocol.PublicKey(protocol.HashValue(rand.Uint64()))}
	for _, depotIndex := range options.PreferredDepots {
		if depotIndex < 0 || depotIndex >= protocol.MaxDepotCount { // A vacant slot may get a depot later.
			return nil, fmt.Errorf("preferred depot is %d, expected 0 to %d", depotIndex, protocol.MaxDepotCount-1)
		}
	}
	for _, depotIndex := range slices.Concat(options.PreferredDepots, rand.Perm(protocol.MaxDepotCount)) {
		if !slices.Contains(s.depotOrder, depotIndex) {
			s.depotOrder = append(s.depotOrder, depotIndex)
		}
	}
	for _, mirror := range options.Mirrors {
		target, err := parseMirror(mirror, options.MirrorTransports)
		if err != nil {
			return nil, fmt.Errorf("%w %q: %w", ErrInvalidMirror, mirror, err)
		}
		if source := (source{target: target, depotIndex: -1}); !slices.Contains(s.mirrors, source) {
			s.mirrors = append(s.mirrors, source)
		}
	}
	return s, nil
}

func parseMirror(mirror string, transports map[string]http.RoundTripper) (transport.Target, error) {
	if scheme, location, isURL := strings.Cut(mirror, "://"); isURL && transports[scheme] != nil {
		host, path, _ := strings.Cut(strings.TrimRight(location, "/"), "/")
		if host == "" || strings.ContainsAny(host, ":@?# ") {
			return transport.Target{}, fmt.Errorf("the URL has the name %q, expected %s://NAME[/PATH]", host, scheme)
		}
		return transport.Target{URL: (&url.URL{Scheme: scheme, Host: host, Path: path}).String()}, nil
	}
	directory, isFileURL := strings.CutPrefix(mirror, "file://")
	if !isFileURL && strings.Contains(mirror, "://") {
		return transport.ParseMirrorTarget(mirror)
	}
	var err error
	if isFileURL {
		if directory, err = url.PathUnescape(directory); err != nil {
			return transport.Target{}, err
		}
	}
	if information, err := os.Stat(directory); err != nil || !information.IsDir() {
		return transport.Target{}, fmt.Errorf("%q is neither an http or https URL nor an existing directory", directory)
	}
	directory, err = filepath.Abs(directory)
	return transport.Target{URL: (&url.URL{Scheme: "file", Path: directory}).String()}, err
}

func (s *sourceSet) setRoster(roster *protocol.Roster) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.roster = roster
}

// GetCommittee returns the committee of the newest verified roster.
func (c *Client) GetCommittee() protocol.Committee {
	c.sources.mutex.Lock()
	defer c.sources.mutex.Unlock()
	return c.sources.roster.GetCommittee()
}

// listForRead returns the sources of ledger data and models.
func (s *sourceSet) listForRead() []source { return s.listForUnit(0, s.readKey) }

// listForRoster returns the stores of roster, which need not be that of the view.
func (s *sourceSet) listForRoster(roster *protocol.Roster) []source {
	return (&sourceSet{roster: roster}).listStores(s.depotOrder, 0, s.readKey)
}

// listForUnit is listForRead that prefers, within each depot, the store of unit in round.
func (s *sourceSet) listForUnit(round uint64, unit protocol.PublicKey) []source {
	if len(s.mirrors) > 0 && !s.isBypassingMirrors() {
		return s.rankSources(slices.Clone(s.mirrors))
	}
	return s.listStores(s.depotOrder, round, unit)
}

// listForUpload returns the entry store of each depot for the update of unit in round.
func (s *sourceSet) listForUpload(round uint64, unit protocol.PublicKey) []source {
	stores := s.listStores(s.depotOrder, round, unit)
	return stores[:countGroups(stores)]
}

// listStores returns one store of every depot, and then their siblings, so that a hostile
// depot gains nothing from listing many stores.
func (s *sourceSet) listStores(depotOrder []int, round uint64, unit protocol.PublicKey) []source {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	committee := s.roster.GetCommittee()
	firstStores := make([]source, 0, committee.Len())
	var siblings []source
	for _, depotIndex := range depotOrder {
		if !committee.Contains(depotIndex) {
			continue
		}
		depot := &s.roster[depotIndex]
		var stores []source
		for _, store := range s.roster.RankStores(depotIndex, round, unit) {
			stores = append(stores, source{target: transport.NewPinnedTarget(store.Address, depot.StoreKey), depotIndex: depotIndex})
		}
		stores = s.sortByPenalty(stores, func(store source) source { return store })
		firstStores, siblings = append(firstStores, stores[0]), append(siblings, stores[1:]...)
	}
	return append(s.sortByPenalty(firstStores, source.getGroup), s.sortByPenalty(siblings, source.getGroup)...)
}

// rankSources sorts sources by the penalties of their depots or mirrors.
func (s *sourceSet) rankSources(sources []source) []source {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sortByPenalty(sources, source.getGroup)
}

func (s *sourceSet) sortByPenalty(sources []source, getKey func(source) source) []source {
	if len(s.penalties) == 0 {
		return sources
	}
	now := time.Now()
	getRank := func(source source) int {
		if penalty := s.penalties[getKey(source)]; now.Before(penalty.endTime) {
			if penalty.hasServedInvalidData {
				return math.MaxInt/2 + penalty.failureCount
			}
			return 1 + penalty.failureCount
		}
		return 0
	}
	slices.SortStableFunc(sources, func(a, b source) int { return getRank(a) - getRank(b) })
	return sources
}

func (s *sourceSet) hasPenalty(store source) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.penalties[store.getGroup()].endTime)
}

// demoteSource moves a depot or mirror behind those without a penalty for duration. It may only
// have been busy, so that counts as no failure.
func (s *sourceSet) demoteSource(demoted source, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.penalties[demoted.getGroup()]; time.Now().After(current.endTime) {
		if current.endTime = time.Now().Add(duration); current.endTime.After(current.resetTime) {
			current = penalty{endTime: current.endTime, resetTime: current.endTime}
		}
		s.penalties[demoted.getGroup()] = current
	}
}

// penalizeSource moves a source and its depot to the end of the order. A success does not
// lift a penalty, because a depot that discards uploads may still serve heads.
func (s *sourceSet) penalizeSource(failed source, isInvalid bool, roundPeriod time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for key, penalty := range s.penalties {
		if now.After(penalty.resetTime) {
			delete(s.penalties, key)
		}
	}
	for _, key := range slices.Compact([]source{failed, failed.getGroup()}) {
		failureCount := s.penalties[key].failureCount
		duration := penaltyPeriods * roundPeriod << min(failureCount, maxPenaltyDoublings)
		s.penalties[key] = penalty{
			failureCount: failureCount + 1, endTime: now.Add(duration), resetTime: now.Add(2 * duration),
			hasServedInvalidData: isInvalid || s.penalties[key].hasServedInvalidData,
		}
	}
}
