package fleet

import (
	"errors"
	"fmt"
	"time"
)

// LinkClass describes the links of a part of the fleet. A rate of zero is unlimited.
type LinkClass struct {
	// Weight is the relative share of the units.
	Weight           float64      `toml:"weight"`
	UplinkMbits      Distribution `toml:"uplink_mbits"`
	DownlinkMbits    Distribution `toml:"downlink_mbits"`
	RoundTripSeconds Distribution `toml:"round_trip_seconds"`
}

func (c *LinkClass) validate() error {
	if !(c.Weight > 0 && c.Weight <= maxDrawnValue) {
		return fmt.Errorf("links.weight is %v, expected above 0 and at most %d", c.Weight, maxDrawnValue)
	}
	return errors.Join(c.UplinkMbits.validate("links.uplink_mbits"), c.DownlinkMbits.validate("links.downlink_mbits"),
		c.RoundTripSeconds.validate("links.round_trip_seconds"))
}

// Interruptions holds the fractions of the uploads whose connection fails once, at a random
// offset. The unit stays online.
type Interruptions struct {
	// Reset closes the connection, and HalfOpen leaves both ends without a notice.
	Reset    float64 `toml:"reset"`
	HalfOpen float64 `toml:"half_open"`
}

// Indexes of the fields of Interruptions.
const (
	interruptionReset = iota
	interruptionHalfOpen
)

// Link is the link of one unit. Its rates are in bytes per second, and zero is unlimited.
type Link struct {
	UplinkRate, DownlinkRate float64
	RoundTrip                time.Duration
}

// drawUnit returns what stays the same for a unit in all rounds.
func (c *Config) drawUnit(unitIndex int) (preferredDepot int, link Link) {
	const bytesPerMegabit = 1e6 / 8
	random := newRandom("unit", c.Seed, unitIndex, 0)
	preferredDepot = unitIndex % c.countDepots()
	if weights := c.DepotWeights; len(weights) > 0 {
		preferredDepot = min(drawIndex(random, weights, computeSum(weights)), c.countDepots()-1)
	}
	if len(c.LinkClasses) == 0 {
		rate := bytesPerMegabit * c.LinkMbits.drawValue(random)
		return preferredDepot, Link{UplinkRate: rate, DownlinkRate: rate}
	}
	var weights []float64
	for _, class := range c.LinkClasses {
		weights = append(weights, class.Weight)
	}
	class := &c.LinkClasses[min(drawIndex(random, weights, computeSum(weights)), len(weights)-1)]
	return preferredDepot, Link{
		UplinkRate: bytesPerMegabit * class.UplinkMbits.drawValue(random), DownlinkRate: bytesPerMegabit * class.DownlinkMbits.drawValue(random),
		RoundTrip: class.RoundTripSeconds.drawDuration(random),
	}
}

// Plan is what a sampled unit does in one round. It follows from the Config alone.
type Plan struct {
	Link           Link
	PreferredDepot int
	// DropStage is empty unless the unit drops out.
	DropStage string

	arrivalDelay, trainingDuration time.Duration
	// If isLate, the unit starts its upload no earlier than lateDuration before the deadline.
	isLate       bool
	lateDuration time.Duration
	// faultPosition is the fraction of the upload after which a dropout or interruption happens.
	interruption  int
	faultPosition float64
}

// DrawPlan returns the plan of a unit for round.
func (c *Config) DrawPlan(unitIndex int, round uint64) *Plan {
	random, dropout := newRandom("round", c.Seed, unitIndex, round), c.Dropout
	stages := []string{StageBeforeDownload, StageAfterDownload, StageMidUpload, StageBeforeReceipt, ""}
	preferredDepot, link := c.drawUnit(unitIndex)
	return &Plan{
		Link: link, PreferredDepot: preferredDepot,
		DropStage:    stages[drawIndex(random, []float64{dropout.BeforeDownload, dropout.AfterDownload, dropout.MidUpload, dropout.BeforeReceipt}, 1)],
		arrivalDelay: c.ArrivalSeconds.drawDuration(random), trainingDuration: c.TrainingSeconds.drawDuration(random),
		isLate: random.Float64() < c.FinishBeforeDeadlineFraction, lateDuration: c.FinishBeforeDeadlineSeconds.drawDuration(random),
		interruption:  drawIndex(random, []float64{c.Interruptions.Reset, c.Interruptions.HalfOpen}, 1),
		faultPosition: random.Float64(),
	}
}

// ComputeSubmitTime returns how long after the opening the upload starts, if only the unit's own link
// limits its download.
func (p *Plan) ComputeSubmitTime(downloadSize int, roundDuration time.Duration) time.Duration {
	submitTime := p.arrivalDelay + p.Link.computeDuration(downloadSize, p.Link.DownlinkRate) + p.trainingDuration
	if p.isLate {
		return max(submitTime, roundDuration-p.lateDuration)
	}
	return submitTime
}

// ComputeUploadDuration returns the time in which the link sends size bytes.
func (l Link) ComputeUploadDuration(size int) time.Duration {
	return l.computeDuration(size, l.UplinkRate)
}

func (l Link) computeDuration(size int, bytesPerSecond float64) time.Duration {
	if bytesPerSecond == 0 {
		return l.RoundTrip
	}
	return l.RoundTrip + time.Duration(min(float64(size)/bytesPerSecond, maxDrawnValue)*float64(time.Second))
}
