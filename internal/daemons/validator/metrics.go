package validator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
)

const metricPrefix = "fedledger_validator_"

type metrics struct {
	height, view, leader, isVoting, peers, livePeers, pendingEntries, checkpointSize prometheus.Gauge

	committedEntries, verifiedEntries, viewChanges, equivocations prometheus.Counter
	foreignRequests, droppedMessages, malformedMessages           prometheus.Counter

	ignoredClockStep prometheus.Gauge

	writeDuration prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		height:            newGauge("height", "Height of the last committed block."),
		view:              newGauge("view", "Consensus view of the next height."),
		leader:            newGauge("leader", "Depot index of the leader of the current view."),
		isVoting:          newGauge("voting", "0 while this validator starts, recovers, abstains or observes."),
		peers:             newGauge("peers", "Other validators in the validator set."),
		livePeers:         newGauge("live_peers", "Other validators that vote and are not stale."),
		pendingEntries:    newGauge("pending_entries", "Valid entries that are not yet committed."),
		checkpointSize:    newGauge("checkpoint_size", "Size of the largest checkpoint with a quorum of signatures."),
		ignoredClockStep:  newGauge("ignored_clock_step_seconds", "Step of the wall clock that the ledger time does not include."),
		committedEntries:  newCounter("committed_entries_total", "Entries in committed blocks."),
		verifiedEntries:   newCounter("verified_entries_total", "Entries whose signatures were verified and not taken from the cache."),
		viewChanges:       newCounter("view_changes_total", "Blocks that were committed in a view after the first."),
		equivocations:     newCounter("equivocations_total", "Pairs of conflicting votes signed by one validator."),
		foreignRequests:   newCounter("foreign_requests_total", "Refused handshakes and requests of clients without a depot key."),
		droppedMessages:   newCounter("dropped_messages_total", "Messages dropped because the send queue of a peer was full."),
		malformedMessages: newCounter("malformed_messages_total", "Peer messages that could not be decoded."),
		writeDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "write_seconds", Help: "Duration of one write of the ledger or the vote log, including fsync.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
	}
}

func (m *metrics) setStatus(status *Status) {
	m.height.Set(float64(status.Height))
	m.view.Set(float64(status.View))
	m.leader.Set(float64(status.Leader))
	m.peers.Set(float64(status.PeerCount))
	m.livePeers.Set(float64(status.LivePeerCount))
	m.pendingEntries.Set(float64(status.PendingEntryCount))
	m.checkpointSize.Set(float64(status.CheckpointSize))
	m.isVoting.Set(toFlag(status.Mode == engine.ModeVoting))
}

// registerReadiness adds a gauge that, unlike the others, also changes while the engine is blocked.
func registerReadiness(registerer prometheus.Registerer, isReady func() bool) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "ready", Help: "1 if this validator votes and exchanges messages with a quorum.",
	}, func() float64 { return toFlag(isReady()) })
}

func toFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
