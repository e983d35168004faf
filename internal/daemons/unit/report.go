package unit

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/version"
	"github.com/ciderlane/fedledger/protocol"
)

// reporter decides when the unit tells the stores its release and last failure: after a start, when
// it begins to fail or fails for another cause, when its architectures change, and periodically. See journal/unit-reports.md.
type reporter struct {
	lastFailure protocol.UnitFailure
	extension   protocol.UnitReportExtension
	// isFailing is true if lastRound, the latest sampled round with an outcome, failed.
	isFailing           bool
	lastRound, dueRound uint64
	// retryRounds is zero unless the last report was undeliverable, as to stores of release 0.1.
	retryRounds uint64
	// registry is the hash of the unit registry at the last attempt.
	registry protocol.Hash
	// missingSensorKey is the string that the latest forecast has found. Its goroutine writes it.
	missingSensorKey atomic.Value
}

// classifyFailure returns the cause of err, with which a sampled round ended.
func classifyFailure(err error) protocol.FailureCause {
	_, isFileError := errors.AsType[*fs.PathError](err)
	switch {
	case errors.Is(err, errMonthlyLimit):
		return protocol.CauseQuota
	case errors.Is(err, trainer.ErrNoData):
		return protocol.CauseData
	case errors.Is(err, errTrainer), errors.Is(err, update.ErrZeroUpdate):
		return protocol.CauseTrainer
	case isFileError:
		return protocol.CauseDisk
	case errors.Is(err, errNoFrozenBase):
		return protocol.CauseBase
	default:
		return protocol.CauseLink
	}
}

func (r *reporter) recordOutcome(round uint64, err error) {
	if errors.Is(err, context.Canceled) || errors.Is(err, client.ErrPreempted) || errors.Is(err, errNotActive) || errors.Is(err, client.ErrRefused) ||
		errors.Is(err, errNotConfigured) {
		return // The unit has no fault.
	}
	if round < r.lastRound {
		return // The outcome of an earlier round arrived late.
	}
	if r.lastRound = round; err != nil {
		cause := classifyFailure(err)
		if isNew := !r.isFailing || cause != r.lastFailure.Cause; isNew && r.retryRounds == 0 {
			r.dueRound = 0
		}
		r.lastFailure = protocol.UnitFailure{Round: round, Cause: cause}
	}
	r.isFailing = err != nil
}

// scheduleNextReport draws the interval, so that units that started together do not report together.
func (r *reporter) scheduleNextReport(round uint64, isDelivered bool) {
	if isDelivered {
		r.dueRound, r.retryRounds = round+protocol.UnitReportInterval-rand.Uint64N(protocol.UnitReportInterval/4), 0
		return
	}
	r.retryRounds = min(max(1, 2*r.retryRounds), protocol.UnitReportInterval)
	r.dueRound = round + r.retryRounds
}

func (d *Daemon) sendDueReport(ctx context.Context) {
	round := d.client.GetView().GetRound().Number
	var extension protocol.UnitReportExtension
	var architectures []protocol.Architecture
	var names []string
	trainerSets := map[protocol.Architecture]uint32{}
	for _, t := range d.configuredTasks {
		if t.config.Trainer == nil {
			continue
		}
		t.recordDeclaredTasks()
		for _, architecture := range t.state.Architectures {
			if !slices.Contains(architectures, architecture) {
				architectures = append(architectures, architecture)
			}
			trainerSets[architecture] |= 1 << len(names)
		}
		names = append(names, string(t.name))
	}
	copy(extension.Architectures[:], architectures)
	extension.MissingSensorKey, _ = d.reporter.missingSensorKey.Load().(string)
	if d.client.GetView().GetState().Version >= protocol.Version5 {
		extension.MonthlyByteLimit, extension.Tasks = d.config.MonthlyByteLimit, strings.Join(names[1:], " ")
	}
	for index := 0; index < len(extension.Architectures) && extension.Tasks != ""; index++ {
		extension.TrainerSets[index] = trainerSets[extension.Architectures[index]]
	}
	if extension != d.reporter.extension {
		d.reporter.extension, d.reporter.dueRound = extension, 0
		for _, t := range d.configuredTasks {
			t.installRetry = installRetry{}
		}
	}
	// Stores refuse the reports of a unit that is not enrolled yet.
	registry := d.client.GetView().GetState().Units
	if round < d.reporter.dueRound && (d.reporter.retryRounds == 0 || registry == d.reporter.registry) {
		return
	}
	d.reporter.registry = registry
	submitReport := func(extension protocol.UnitReportExtension) error {
		return d.client.SubmitUnitReport(ctx, protocol.SignUnitReport(d.config.Network.ID, d.config.Key, protocol.UnitReport{
			Round: round, Software: protocol.Software{Release: version.Get(), LatestVersion: protocol.LatestVersion}, LastFailure: d.reporter.lastFailure,
			UnitReportExtension: extension,
		}))
	}
	err := submitReport(extension)
	if errors.Is(err, client.ErrReportFormat) && extension.MissingSensorKey != "" {
		extension.MissingSensorKey = ""
		err = submitReport(extension)
	}
	if errors.Is(err, client.ErrReportFormat) && extension != (protocol.UnitReportExtension{}) {
		err = submitReport(protocol.UnitReportExtension{})
	}
	if err == nil {
		d.isEnrolled.Store(true)
	}
	d.reporter.scheduleNextReport(round, err == nil)
	d.logger.Debug("unit report ended", "round", round, "next_round", d.reporter.dueRound, "error", err)
}

// checkPendingUpgrade warns of an upgrade that will stop this release. Every swap changes the governance
// object, so an idle unit, which would need a further connection, reads it only once per report interval.
func (d *Daemon) checkPendingUpgrade(ctx context.Context) {
	view := d.client.GetView()
	hash, round := view.GetState().Governance, view.GetRound()
	isDue := d.checkedGovernanceRound == 0 || round.Number >= d.checkedGovernanceRound+protocol.UnitReportInterval ||
		d.isSampled(ctx, view)
	if hash == d.checkedGovernance || !isDue {
		return
	}
	record, err := client.GetTypedObject[protocol.Governance](ctx, d.client, hash)
	if err != nil {
		return // The next round repeats the request.
	}
	d.checkedGovernance, d.checkedGovernanceRound = hash, round.Number
	if err := record.Upgrade.CheckSupport(); err != nil {
		d.logger.Warn("this unit needs a newer release", "error", err)
	}
}
