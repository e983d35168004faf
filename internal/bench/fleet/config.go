package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/protocol"
)

// Workload selects how simulated units produce updates.
type Workload string

// Workloads.
const (
	// WorkloadTrain runs a trainer, by default the built-in one on synthetic stops.
	WorkloadTrain Workload = "train"
	// WorkloadRandom sends distinct random updates with nearly the most entropy that the bound
	// allows, and works with any schema.
	WorkloadRandom Workload = "random"
)

// Dropout holds the fraction of the sampled units that go offline at each stage of a round.
// The fractions add up.
type Dropout struct {
	BeforeDownload float64 `toml:"before_download" json:"before_download"`
	AfterDownload  float64 `toml:"after_download" json:"after_download"`
	MidUpload      float64 `toml:"mid_upload" json:"mid_upload"`
	BeforeReceipt  float64 `toml:"before_receipt" json:"before_receipt"`
}

// Config describes the units of one process. All draws are functions of Seed, the unit index and
// the round, so they do not depend on how the units are spread over processes.
type Config struct {
	Network *protocol.Network
	Seed    uint64
	// The process simulates the units with indexes FirstUnit to FirstUnit+UnitCount-1.
	FirstUnit, UnitCount int
	// Workload is WorkloadTrain by default.
	Workload Workload
	// NewTrainer optionally replaces the trainer of WorkloadTrain.
	NewTrainer func(unitIndex int) trainer.Trainer

	// KeepsCopies makes a unit download a patch from its last 8-bit copy, as a real unit does.
	KeepsCopies bool
	// PastCopies, unless empty, replaces KeepsCopies. It holds a copy for each age from one round up,
	// and each download starts from that of a unit that was sampled with probability SampleFraction,
	// for Tenure rounds at a time.
	PastCopies     []PastCopy
	SampleFraction float64
	Tenure         uint32

	// ArrivalSeconds delays the download after a unit has learned of a round, and
	// TrainingSeconds delays the upload after the download.
	ArrivalSeconds, TrainingSeconds Distribution
	// LinkMbits is the rate of a unit's link in each direction. Zero is unlimited.
	LinkMbits Distribution
	// LinkClasses, unless empty, replaces LinkMbits.
	LinkClasses   []LinkClass
	Interruptions Interruptions
	// FinishBeforeDeadlineFraction of the sampled units start their upload
	// FinishBeforeDeadlineSeconds before the deadline.
	FinishBeforeDeadlineFraction float64
	FinishBeforeDeadlineSeconds  Distribution
	// DepotWeights holds the relative share of the units that prefer each depot. If it is
	// empty, the units are spread evenly.
	DepotWeights []float64
	Dropout      Dropout
	// The units with an index below OutOfBoundCount submit updates that exceed the L2 bound.
	OutOfBoundCount int
	// CheckInFraction of the units check in once per round, as a real unit does. The others connect
	// only in the rounds in which they are sampled.
	CheckInFraction float64
	// IsOffline optionally keeps a unit out of the round that follows afterRound, without an event. It may block.
	IsOffline func(unitIndex int, afterRound uint64) bool

	// SourceAddresses spreads the units over local addresses, and so over port ranges.
	SourceAddresses []netip.Addr
	// DialContext optionally replaces the dialer, and then SourceAddresses has no effect.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// NewDialer optionally replaces DialContext for the units, with one of SourceAddresses.
	NewDialer func(source netip.Addr) dialFunc
	// Predecessor optionally supplies the first view, as if the fleet had been running beside it.
	Predecessor *client.Client
	// LastRound is the last round in which the units take part. Zero is no limit.
	LastRound uint64

	// OnReady is called once all units hold a verified checkpoint.
	OnReady func()
	// OnEvent and Observer are called concurrently.
	OnEvent  func(Event)
	Observer func(unitIndex int, event client.Event)
	Logger   *slog.Logger
}

// Validate checks the fields that describe behavior, without Network.
func (c *Config) Validate() error {
	dropout := c.Dropout
	errs := []error{
		c.ArrivalSeconds.validate("arrival_seconds"),
		c.TrainingSeconds.validate("training_seconds"),
		c.LinkMbits.validate("link_mbits"),
		c.FinishBeforeDeadlineSeconds.validate("finish_before_deadline_seconds"),
		checkFractions("finish_before_deadline_fraction", c.FinishBeforeDeadlineFraction),
		checkFractions("check_in_fraction", c.CheckInFraction),
		checkFractions("dropout", dropout.BeforeDownload, dropout.AfterDownload, dropout.MidUpload, dropout.BeforeReceipt),
		checkFractions("interruptions", c.Interruptions.Reset, c.Interruptions.HalfOpen),
	}
	for _, class := range c.LinkClasses {
		errs = append(errs, class.validate())
	}
	if len(c.LinkClasses) > 0 && c.LinkMbits != (Distribution{}) {
		errs = append(errs, errors.New("link_mbits and links are mutually exclusive"))
	}
	if c.FirstUnit < 0 || c.UnitCount < 0 || c.UnitCount > protocol.MaxUnitCount {
		errs = append(errs, fmt.Errorf("first unit is %d and unit count is %d, expected 0 to %d", c.FirstUnit, c.UnitCount, protocol.MaxUnitCount))
	}
	if !slices.Contains([]Workload{"", WorkloadTrain, WorkloadRandom}, c.Workload) {
		errs = append(errs, fmt.Errorf("workload is %q, expected %q or %q", c.Workload, WorkloadTrain, WorkloadRandom))
	}
	if weights := c.DepotWeights; len(weights) > 0 && (len(weights) != c.countDepots() || !(slices.Min(weights) >= 0 && slices.Max(weights) > 0)) {
		errs = append(errs, fmt.Errorf("depot_weights is %v, expected %d non-negative numbers that are not all zero", weights, c.countDepots()))
	}
	return errors.Join(errs...)
}

func checkFractions(name string, fractions ...float64) error {
	if !(slices.Min(fractions) >= 0 && computeSum(fractions) <= 1+1e-9) {
		return fmt.Errorf("%s is %v, expected a total of 0 to 1", name, fractions)
	}
	return nil
}

func computeSum(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// countDepots returns the number of depots of Network. Without one, DepotWeights may imply any valid number.
func (c *Config) countDepots() int {
	switch {
	case c.Network != nil:
		return c.Network.Genesis.Depots.GetCommittee().Len()
	case len(c.DepotWeights) >= protocol.MinDepotCount:
		return len(c.DepotWeights)
	}
	return protocol.DefaultDepotCount
}
