package query

import (
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Phases shows where the time of a round went. See journal/round-phases.md.
type Phases struct {
	// Download, Training and Upload are the claims of the units that completed their upload at this store.
	Download Quantiles `json:"download,omitzero"`
	Training Quantiles `json:"training,omitzero"`
	Upload   Quantiles `json:"upload,omitzero"`
	// The other fields are ledger time since the opening. Commit describes the blocks of all updates.
	Commit      Quantiles             `json:"commit,omitzero"`
	Cutoff      protocol.Milliseconds `json:"cutoff_ms,omitzero"`
	Publication protocol.Milliseconds `json:"publication_ms,omitzero"`
}

// Quantiles describes one duration for each of Count units.
type Quantiles struct {
	Count int                   `json:"count"`
	P50   protocol.Milliseconds `json:"p50_ms"`
	P90   protocol.Milliseconds `json:"p90_ms"`
	// Last is absent for claims, because one compromised unit could choose it.
	Last protocol.Milliseconds `json:"last_ms,omitzero"`
}

// computeQuantiles sorts durations, and returns their nearest-rank quantiles without Last.
func computeQuantiles(durations []protocol.Milliseconds) Quantiles {
	count := len(durations)
	if count == 0 {
		return Quantiles{}
	}
	slices.Sort(durations)
	return Quantiles{Count: count, P50: durations[(count-1)/2], P90: durations[(9*count-1)/10]}
}

type taskRound struct {
	task  protocol.TaskName
	round uint64
}

// durationLog holds the download, training and upload times of the latest rounds.
type durationLog struct {
	mutex  sync.Mutex
	rounds *lru.Cache[taskRound, [3][]protocol.Milliseconds]
}

// RecordDurations adds the durations of the update with envelope. The caller passes each unit at most once per round.
func (s *Service) RecordDurations(envelope *protocol.Envelope, durations httpapi.UnitDurations) {
	s.durations.mutex.Lock()
	defer s.durations.mutex.Unlock()
	id := taskRound{envelope.Task, envelope.Round}
	lists, _ := s.durations.rounds.Peek(id)
	for index, duration := range []time.Duration{durations.Download, durations.Training, durations.Upload} {
		lists[index] = append(lists[index], protocol.NewMilliseconds(duration))
	}
	s.durations.rounds.Add(id, lists)
}

func (d *durationLog) describeRound(id taskRound) *Phases {
	d.mutex.Lock()
	lists, _ := d.rounds.Peek(id) // Unlike Get, it lets no reader change which round is evicted next.
	for index := range lists {
		lists[index] = slices.Clone(lists[index])
	}
	d.mutex.Unlock()
	return &Phases{
		Download: computeQuantiles(lists[0]), Training: computeQuantiles(lists[1]), Upload: computeQuantiles(lists[2]),
	}
}

// describePhases describes the finished round of summary, which is not skipped. It needs no Execute.
func (l *Ledger) describePhases(summary *protocol.Summary) (*Phases, error) {
	id := taskRound{l.task, summary.Round}
	if cached, isCached := l.phases.Get(id); isCached {
		return cached, nil
	}
	_, manifest, err := l.loadRound(summary.Round)
	if err != nil {
		return nil, err
	}
	opening, err := l.db.GetHeader(summary.OpenHeight)
	if err != nil {
		return nil, err
	}
	commitTimes, err := l.listCommitTimes(manifest, opening.Time)
	if err != nil {
		return nil, err
	}
	phases := l.durations.describeRound(id)
	phases.Commit, phases.Cutoff = computeQuantiles(commitTimes), protocol.Milliseconds(manifest.CutoffTime-opening.Time)
	if len(commitTimes) > 0 {
		phases.Commit.Last = slices.Max(commitTimes)
	}
	if summary.Outcome == protocol.OutcomeAggregated {
		phases.Publication = protocol.Milliseconds(summary.Time - opening.Time)
	}
	l.phases.Add(id, phases)
	return phases, nil
}

// listCommitTimes returns the time from openTime to the block of each update of manifest.
func (l *Ledger) listCommitTimes(manifest *protocol.Manifest, openTime protocol.Timestamp,
) (times []protocol.Milliseconds, _ error) {
	updateCounts := map[uint64]int{}
	for _, update := range manifest.Updates {
		location, err := l.db.FindUpdate(manifest.Round, update.Unit)
		if err != nil {
			return nil, err
		}
		updateCounts[location.Height]++
	}
	for height, count := range updateCounts {
		header, err := l.db.GetHeader(height)
		if err != nil {
			return nil, err
		}
		times = append(times, slices.Repeat([]protocol.Milliseconds{protocol.Milliseconds(header.Time - openTime)}, count)...)
	}
	return times, nil
}

func (p *Phases) collectMetrics(sink gaugeSink) {
	addPhase := func(phase, quantile string, duration protocol.Milliseconds) {
		sink.addGauge("round_phase_seconds", "Duration of a step of the units, or time since the opening, in the last "+
			"finished round.", float64(duration)/1000, prometheus.Labels{"phase": phase, "quantile": quantile})
	}
	sink.addGauge("round_timed_units", "Units that told this store their durations in the last finished round.",
		float64(p.Upload.Count), nil)
	for phase, quantiles := range map[string]Quantiles{
		"download": p.Download, "training": p.Training, "upload": p.Upload, "commit": p.Commit,
	} {
		if quantiles.Count > 0 {
			addPhase(phase, "0.5", quantiles.P50)
			addPhase(phase, "0.9", quantiles.P90)
		}
	}
	for phase, duration := range map[string]protocol.Milliseconds{
		"commit": p.Commit.Last, "cutoff": p.Cutoff, "publication": p.Publication,
	} {
		if duration > 0 {
			addPhase(phase, "1", duration)
		}
	}
}
