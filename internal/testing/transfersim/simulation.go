// Package transfersim simulates the transfers of one round in virtual time. Seven stores and the
// sampled units run the state machines of package flow, and exchange segments over links with
// queues. FindWorstStrategy searches for what two hostile depots can do to them.
//
// The model has no packet loss, CPU, disk or consensus: a certificate commits after a fixed delay.
// A run depends only on its Config.
package transfersim

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/protocol"
)

// Config describes one round.
type Config struct {
	Seed uint64
	// UnitCount units download ContentSize bytes, and the first UploadCount then upload as many.
	UnitCount, UploadCount, ContentSize int
	Period, RoundTrip                   time.Duration
	// DepotRates and the range of the units' rates are in bytes per second.
	DepotRates               [testcommittee.DepotCount]float64
	MinUnitRate, MaxUnitRate float64
	// A unit waits up to MaxArrivalDelay before its download, and up to MaxTrainingTime after it.
	MaxArrivalDelay, MaxTrainingTime time.Duration
	// In the mean, each store stops for StallFraction of the time, as under a busy hypervisor or after
	// lost packets. The durations are log-uniform from minStallDuration to maxStallDuration.
	StallFraction float64
	// FaultyDepots follow Strategy, or are down if it is nil. Half of the units ask one of them first.
	FaultyDepots protocol.DepotSet
	Strategy     *Strategy
}

// Result holds the figures of a round.
type Result struct {
	SavedCount int
	// TransferTime ends with the last receipt.
	TransferTime time.Duration
	// Tail is the time from the 99th percentile of the receipts to the last.
	Tail time.Duration
	// DelayP99 is from the end of training to the receipt, less one upload at the unit's rate.
	DelayP99 time.Duration
	// MeanExtraSize and MaxExtraSize are the bytes of a unit beyond its download and upload.
	MeanExtraSize, MaxExtraSize int
	// ReplicaFactor is the bytes that honest stores have sent to holders, as a multiple of four per update.
	ReplicaFactor float64
}

// commitDelay is the time from a certificate to its receipt.
const commitDelay = 300 * time.Millisecond

type simulation struct {
	Config
	startTime, now time.Time
	events         eventQueue
	eventCount     int
	stores         [testcommittee.DepotCount]*store
	// delays and receiptTimes have an element for each receipt.
	delays       []time.Duration
	receiptTimes []time.Time
	// replicaCount is the number of segments that honest stores have sent to holders.
	replicaCount int
}

// Run simulates the round until its last receipt or its deadline.
func Run(config Config) Result {
	s := &simulation{Config: config, startTime: time.Unix(0, 0), now: time.Unix(0, 0)}
	for depotIndex := range s.stores {
		s.stores[depotIndex] = newStore(s, depotIndex)
	}
	random, units := rand.New(rand.NewPCG(config.Seed, 0)), make([]*unit, config.UnitCount)
	for index := range units {
		units[index] = startUnit(s, random, index < config.UploadCount)
	}
	if config.StallFraction > 0 {
		for _, stalled := range s.stores {
			s.scheduleStall(random, &stalled.host)
		}
	}
	for len(s.delays) < config.UploadCount && s.now.Sub(s.startTime) < config.Period {
		next := heap.Pop(&s.events).(event)
		s.now = s.startTime.Add(next.time)
		next.run()
	}
	result := Result{SavedCount: len(s.delays), TransferTime: s.now.Sub(s.startTime), DelayP99: config.Period}
	result.ReplicaFactor = float64(s.replicaCount) / float64(holderCount*config.UploadCount*s.countSegments())
	if slices.Sort(s.delays); config.UploadCount*99/100 < len(s.delays) {
		result.DelayP99 = s.delays[config.UploadCount*99/100]
		result.Tail = s.now.Sub(s.receiptTimes[config.UploadCount*99/100])
	}
	for _, unit := range units[:config.UploadCount] {
		extraSize := max(0, unit.segmentCount-2*s.countSegments()) * protocol.SegmentSize
		result.MeanExtraSize, result.MaxExtraSize = result.MeanExtraSize+extraSize/config.UploadCount, max(result.MaxExtraSize, extraSize)
	}
	return result
}

func (s *simulation) countSegments() int { return protocol.CountSegments(s.ContentSize) }

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{time: s.now.Sub(s.startTime) + max(0, delay), sequence: s.eventCount, run: run})
}

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

// eventQueue implements heap.Interface.
type eventQueue []event

func (q *eventQueue) Len() int       { return len(*q) }
func (q *eventQueue) Swap(i, j int)  { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }

func (q *eventQueue) Less(i, j int) bool {
	a, b := &(*q)[i], &(*q)[j]
	return a.time < b.time || a.time == b.time && a.sequence < b.sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
