package engine

import (
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// entryKey is equal for entries of which at most one can commit.
type entryKey struct {
	round    uint64
	unit     protocol.PublicKey
	task     protocol.TaskName
	proposal protocol.Hash
}

func computeEntryKey(entry *protocol.Entry) entryKey {
	switch {
	case entry.Update != nil:
		envelope := &entry.Update.Envelope.Envelope
		return entryKey{round: envelope.Round, unit: envelope.Unit}
	case entry.Model != nil:
		return entryKey{round: entry.Model.Statement.Round, task: entry.Model.Statement.Task}
	case entry.Evaluation != nil:
		return entryKey{proposal: protocol.HashValue(&entry.Evaluation.Evaluation)}
	default:
		return entryKey{proposal: protocol.HashValue(&entry.Proposal.Proposal)}
	}
}

type pendingEntry struct {
	entry protocol.Entry
	key   entryKey
	// source is the index of the depot that submitted or forwarded the entry.
	source      int
	arrivalTime time.Duration
	// size is that of the encoded entry.
	size int
}

// pool holds the valid entries that are not committed, in order of arrival. No depot can
// displace the entries of another.
type pool struct {
	// urgent holds model certificates and governance proposals, which precede updates
	// and do not wait for min_block_interval.
	urgent   []pendingEntry
	updates  []pendingEntry
	keys     map[entryKey]bool
	arrivals arrivalStatistics
	// overdueKeys holds the entries that a peer has forwarded. Its short timer runs, so they wait for no batch.
	overdueKeys map[entryKey]bool
	// proposalCounts is indexed by source.
	proposalCounts [protocol.MaxDepotCount]int
	// size is the sum of the sizes of the entries.
	size int
}

func newPool() pool { return pool{keys: map[entryKey]bool{}, overdueKeys: map[entryKey]bool{}} }

func (p *pool) getEntryCount() int { return len(p.keys) }

func (p *pool) canAdd(pending *pendingEntry) bool {
	return !p.keys[pending.key] && (pending.entry.Proposal == nil || p.proposalCounts[pending.source] < maxPendingProposals)
}

func (p *pool) addEntry(pending pendingEntry) {
	p.keys[pending.key], p.size = true, p.size+pending.size
	if pending.entry.Update != nil {
		p.updates = append(p.updates, pending)
		p.arrivals.recordArrival(pending.key.round, pending.arrivalTime)
		return
	}
	p.urgent = append(p.urgent, pending)
	if pending.entry.Proposal != nil {
		p.proposalCounts[pending.source]++
	}
}

func (p *pool) markOverdue(entries []protocol.Entry) {
	for _, entry := range entries {
		if entry.Update != nil && p.keys[computeEntryKey(&entry)] {
			p.overdueKeys[computeEntryKey(&entry)] = true
		}
	}
}

func (p *pool) removeEntries(isObsolete func(*protocol.Entry) bool) {
	removeEntry := func(pending pendingEntry) bool {
		if !isObsolete(&pending.entry) {
			return false
		}
		p.size -= pending.size
		delete(p.keys, pending.key)
		delete(p.overdueKeys, pending.key)
		if pending.entry.Proposal != nil {
			p.proposalCounts[pending.source]--
		}
		return true
	}
	p.urgent = slices.DeleteFunc(p.urgent, removeEntry)
	p.updates = slices.DeleteFunc(p.updates, removeEntry)
}

// listEntries returns the first maxCount of the urgent entries that arrived no later than
// urgentLimit and the updates that arrived no later than updateLimit.
func (p *pool) listEntries(maxCount int, urgentLimit, updateLimit time.Duration) (entries []protocol.Entry) {
	appendEntries := func(queue []pendingEntry, arrivalLimit time.Duration) {
		for index := 0; index < len(queue) && len(entries) < maxCount && queue[index].arrivalTime <= arrivalLimit; index++ {
			entries = append(entries, queue[index].entry)
		}
	}
	appendEntries(p.urgent, urgentLimit)
	appendEntries(p.updates, updateLimit)
	return entries
}

// Submit adds the entries that the next block could hold, and ignores the others. source
// is the index of the depot that sent them.
func (e *Engine) Submit(now consensus.Instant, source int, entries []protocol.Entry) {
	e.setTime(now)
	for index := range entries {
		entry := &entries[index]
		if entry.Validate() != nil {
			continue
		}
		pending := pendingEntry{entry: *entry, key: computeEntryKey(entry), source: source, arrivalTime: now.Monotonic}
		if e.pool.canAdd(&pending) && e.chain.CheckEntry(entry, e.getNextBlockTime()) == nil &&
			e.config.VerifyEntry(e.snapshot.NetworkID, e.snapshot.StoreKeys, entry) == nil {
			pending.size = len(protocol.Encode(entry))
			e.pool.addEntry(pending)
		}
	}
}

// IsUpdatePending reports whether the pool holds an update of the unit and round of envelope.
func (e *Engine) IsUpdatePending(envelope *protocol.Envelope) bool {
	return e.pool.keys[entryKey{round: envelope.Round, unit: envelope.Unit}]
}
