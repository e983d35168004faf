package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/bench/history"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// observer is the client that measures publication, and the auditor.
type observer struct {
	*Deployment
	network *protocol.Network
	log     *eventLog
	output  io.Writer
	// reader and auditor have separate connections, so an audit does not delay a download.
	reader, auditor *client.Client
	// proposalCount is the sequence number of the last proposal.
	proposalCount uint64
	// missedCount counts the missed rounds whose update was saved.
	missedCount uint64
	// unitKeys is empty until the first missed round.
	unitKeys []protocol.PublicKey
}

// RunObserver records and audits every round of the run, and prints its progress to output.
func (d *Deployment) RunObserver(ctx context.Context, output io.Writer) (err error) {
	observer := &observer{Deployment: d, output: output}
	if _, observer.network, err = d.buildNetwork(); err != nil {
		return err
	}
	for _, reader := range []**client.Client{&observer.reader, &observer.auditor} {
		if *reader, err = d.openClient(observer.network, client.Options{}); err != nil {
			return err
		}
		defer (*reader).Close()
	}
	return d.runWithEventLog(observerName, nil, func(log *eventLog) error {
		observer.log = log
		return d.runWithRecorder(observerName, func(recorder *history.Recorder) error {
			return observer.recordHistory(ctx, recorder, observer.run)
		})
	})
}

func (o *observer) run(ctx context.Context) error {
	network := *o.network
	network.Genesis.Units = nil // The report verifies only receipts with it.
	o.log.record(Event{Network: &network})
	fmt.Fprintf(o.output, "observing network %s\n", o.network.ID)
	o.measureLinks(ctx)
	finishedRounds := make(chan *RoundEvent, o.countRounds())
	group, ctx := errgroup.WithContext(ctx)
	evaluating, stopEvaluators := context.WithCancel(ctx)
	for depotIndex := range o.Rounds.EvaluatorCount {
		group.Go(func() error { return o.runEvaluator(evaluating, depotIndex) })
	}
	group.Go(func() error {
		defer stopEvaluators()
		defer close(finishedRounds)
		return o.followSchedule(ctx, o.reader, scheduleHandlers{
			onSetup: func(view *client.View) error { return o.endSetup(ctx, view) },
			onFinish: func(ordinal int, summary *protocol.Summary) error {
				event, err := o.fetchRound(ctx, summary)
				if err != nil {
					return err
				}
				event.Ordinal = ordinal
				if summary.TimeOffset > 0 && slices.ContainsFunc(event.listTasks(), func(task *devnet.FinishedRound) bool {
					return task.Summary.Reason == protocol.ReasonTooFewUpdates
				}) {
					if event.OffsetDuringRound, err = o.measureOffsetDuringRound(ctx, summary); err != nil {
						return err
					}
				}
				o.log.record(Event{Round: event})
				fmt.Fprintf(o.output, "round %d is %s with %d updates\n", summary.Round, summary.Outcome, summary.CommittedCount)
				finishedRounds <- event
				return nil
			},
		})
	})
	group.Go(func() error {
		for round := range finishedRounds {
			o.auditRound(ctx, round)
		}
		if _, err := o.runAudit(ctx, audit.Options{IsLedgerOnly: true}); err != nil && ctx.Err() == nil {
			o.log.recordViolation("audit of the whole ledger: %v", err)
		}
		return ctx.Err()
	})
	return group.Wait()
}

// measureOffsetDuringRound compares the parents of the opening and the cutoff block, because an offset
// affects only the times of later blocks.
func (o *observer) measureOffsetDuringRound(ctx context.Context, summary *protocol.Summary) (offset protocol.Milliseconds, err error) {
	err = client.RetryWhileUnavailable(ctx, func() error {
		beforeOpening, err := o.reader.GetHeader(ctx, summary.OpenHeight-1)
		if err != nil {
			return err
		}
		beforeCutoff, err := o.reader.GetHeader(ctx, summary.Height-1)
		if err == nil {
			offset = beforeCutoff.State.TimeOffset - beforeOpening.State.TimeOffset
		}
		return err
	})
	return offset, err
}

// endSetup replaces the parameters of the setup round of view, and abandons it.
func (o *observer) endSetup(ctx context.Context, view *client.View) error {
	roundNumber, genesis := view.GetRound().Number, &o.network.Genesis.Config
	if view.GetState().Config != protocol.HashValue(genesis) {
		return o.runMissedRound(ctx, view)
	}
	for _, proposal := range o.listSetupProposals(roundNumber, o.network.Genesis.Model) {
		if err := o.submitProposal(ctx, genesis, roundNumber, proposal); err != nil {
			return err
		}
	}
	return nil
}

// listSetupProposals returns the proposals that end the setup round with roundNumber, whose base is model.
func (s *Scenario) listSetupProposals(roundNumber uint64, model protocol.ModelHashes) []protocol.Proposal {
	next := s.buildConfig()
	if s.Catchup.MissedCount > 0 {
		next = s.buildMissedRoundConfig()
	}
	proposals := []protocol.Proposal{{Action: protocol.Action{ChangeParameters: &next.Parameters}}}
	if s.Rounds.Retention != protocol.RetainForever { // The shorter period would multiply the counts of the genesis.
		proposals = append(proposals, protocol.Proposal{Action: protocol.Action{SetRetention: new(s.buildRetention())}})
	}
	abandonment := protocol.Proposal{Action: protocol.Action{AbandonRound: &protocol.AbandonRound{Round: roundNumber}}}
	return append(append(proposals, s.listTaskProposals(model)...), abandonment)
}

// submitProposal submits the action of unsigned, and waits while the stores lack the previous proposal.
func (o *observer) submitProposal(ctx context.Context, base *protocol.Config, expiryRound uint64, unsigned protocol.Proposal) error {
	o.proposalCount++
	unsigned.Version, unsigned.Sequence, unsigned.ExpiryRound = o.ProtocolVersion, o.proposalCount, expiryRound
	unsigned.SetBase(base)
	proposal := o.buildKeyPlan().SignProposal(o.network.ID, unsigned)
	for {
		err := o.reader.SubmitProposal(ctx, proposal)
		switch code := protocol.GetErrorCode(err); {
		case code == protocol.CodeProposalReplayed:
			return nil // It committed before enough depots had accepted it.
		case code != protocol.CodeProposalOutOfOrder && !errors.Is(err, client.ErrUnavailable):
			return err
		}
		if err := notify.WaitForDuration(ctx, proposalRetryDelay); err != nil {
			return err
		}
	}
}

// auditRound audits round after the audit delay, and records the result.
func (o *observer) auditRound(ctx context.Context, round *RoundEvent) {
	delay := (o.Rounds.Period * Seconds(o.Rounds.AuditDelayFraction)).ToDuration()
	if round.Ordinal == o.Rounds.Count {
		delay = o.getDrainDuration()
	}
	if notify.WaitForDuration(ctx, min(delay, time.Until(round.Summary.GetWallTime().ToTime().Add(delay)))) != nil {
		return
	}
	event, startTime := &AuditEvent{Round: round.Summary.Round}, time.Now()
	for index, task := range round.listTasks() {
		if task.Summary.Round == 0 { // The task was absent or removed.
			continue
		}
		var content audit.ContentStatus
		report, err := o.runAudit(ctx, audit.Options{
			Task: o.listTaskNames()[index], FirstRound: event.Round, LastRound: event.Round,
			OnRound: func(report audit.RoundReport) { content = report.Content },
		})
		if err == nil && task.Summary.Outcome == protocol.OutcomeAggregated && content != audit.ContentVerified {
			err = errors.New("it did not recompute the model")
		}
		if err != nil {
			if ctx.Err() == nil { // Otherwise the report says that the run is incomplete.
				o.log.recordViolation("audit of round %d of task %s: %v", event.Round, task.Summary.Task, err)
			}
			return
		}
		event.BlobBytes += report.BlobBytes
	}
	event.Duration = measureSeconds(startTime, time.Now())
	o.log.record(Event{Audit: event})
}

func (o *observer) runAudit(ctx context.Context, options audit.Options) (report *audit.Report, err error) {
	// Lost content stays unavailable, and must end as a violation in the report.
	retrying, cancel := context.WithTimeout(ctx, auditRetryTimeout+3*o.Rounds.Period.ToDuration())
	defer cancel()
	err = client.RetryWhileUnavailable(retrying, func() (err error) {
		report, err = audit.Run(ctx, o.auditor, options)
		return err
	})
	return report, err
}
