// Package evaluator judges the release candidates of a network on the validation data of one depot, and submits
// its verdicts to the ledger. It is a light client, and sends nothing else that depends on the data.
//
// A failure never becomes a verdict. The evaluator tries again in each round, until the candidate is decided.
package evaluator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Evaluator is one daemon. The caller sets the exported fields, and holds the lock of Directory.
type Evaluator struct {
	Client    *client.Client
	Key       *protocol.PrivateKey
	Directory string
	// Validations also serves the tasks that have one of its tasks as their source.
	Validations map[protocol.TaskName]*Validation
	// MaxLossRatio is that of release.JudgeCandidate, and Timeout limits each call of a trainer command.
	MaxLossRatio float64
	Timeout      time.Duration
	Logger       *slog.Logger

	// jobs holds the latest job of each task. Tasks run concurrently, so a trainer that hangs delays no other.
	jobs map[protocol.TaskName]*job
	// failures maps a task name to the error of its latest attempt, if that failed.
	failures sync.Map
}

// job is an attempt to judge one candidate.
type job struct {
	candidate protocol.RoundModel
	cancel    context.CancelFunc
	done      chan struct{}
	// verdict belongs to the job's goroutine until done is closed. A later attempt only submits it again.
	verdict *protocol.SignedEvaluation
}

func (j *job) stopJob() {
	j.cancel()
	<-j.done
}

// CheckReadiness returns the failures of the latest attempts.
func (e *Evaluator) CheckReadiness() (err error) {
	for name, failure := range e.failures.Range {
		err = errors.Join(err, fmt.Errorf("task %s: %w", name, failure.(error)))
	}
	return err
}

// Run follows the ledger until ctx is done, or until the ledger fails its verification.
func (e *Evaluator) Run(ctx context.Context) error {
	e.jobs = map[protocol.TaskName]*job{}
	defer func() {
		for _, last := range e.jobs {
			last.stopJob()
		}
	}()
	for roundNumber := uint64(0); ctx.Err() == nil; {
		result, err := e.Client.WaitForRound(ctx, roundNumber)
		if err != nil && ctx.Err() == nil {
			return err
		} else if err != nil {
			break
		}
		if err := e.startJobs(ctx, result.View); err != nil && notify.WaitForDuration(ctx, time.Second) == nil {
			e.Logger.Warn("loading the tasks failed", "error", err)
			continue
		}
		roundNumber = result.View.GetNetworkRound().Number
	}
	return nil
}

func (e *Evaluator) startJobs(ctx context.Context, networkView *client.View) error {
	directory, err := e.Client.ListTasks(ctx, networkView)
	if err != nil {
		return err
	}
	for _, spec := range directory.Tasks {
		if spec.Status == protocol.TaskRemoved {
			if last := e.jobs[spec.Name]; last != nil {
				last.stopJob()
			}
			e.failures.Delete(spec.Name)
			continue
		}
		view, err := e.Client.SelectTask(spec.Name).LoadView(ctx, networkView)
		if err != nil {
			return err
		}
		config, err := e.Client.GetConfig(ctx, view.GetState().Config)
		if err != nil {
			return err
		}
		validation := e.Validations[directory.FindTrainerTask(spec.Name, slices.Collect(maps.Keys(e.Validations)))]
		e.startJob(ctx, &review{Evaluator: e, validation: validation, view: view, config: config})
	}
	return nil
}

// startJob ends the job of a decided candidate, and starts one if the ledger awaits a verdict of e.Key. Until one has
// succeeded, jobs also run without a candidate, so that a wrong configuration shows hours before it costs a release.
func (e *Evaluator) startJob(ctx context.Context, r *review) {
	state := r.view.GetState()
	previous, next := e.jobs[state.Task], &job{candidate: state.Release.Candidate.Model, done: make(chan struct{})}
	if previous != nil && previous.candidate != next.candidate {
		previous.stopJob()
	} else if previous != nil {
		select {
		case <-previous.done:
			next.verdict = previous.verdict
		default:
			return
		}
	}
	depotIndex, isListed := r.config.Parameters.GetEvaluatorKeys(&r.view.Roster).FindDepot(e.Key.GetPublicKey())
	isDue := isListed && state.Release.HasCandidate() && state.Release.Review.Missing.Contains(depotIndex)
	if _, hasFailed := e.failures.Load(state.Task); !isListed && r.validation == nil {
		e.failures.Delete(state.Task)
		return
	} else if !isDue && previous != nil && !hasFailed {
		return
	}
	jobContext, cancel := context.WithCancel(ctx)
	next.cancel, e.jobs[state.Task] = cancel, next
	go func() {
		defer close(next.done)
		defer cancel()
		var err error
		if next.verdict == nil || !isDue {
			next.verdict, err = r.judgeCandidate(jobContext, isDue)
		}
		if next.verdict != nil {
			err = e.Client.SubmitEvaluation(jobContext, next.verdict)
		}
		// The stores refuse a verdict that they have already committed.
		if err == nil || ctx.Err() != nil || protocol.GetErrorCode(err) == protocol.CodeDuplicateUpdate {
			e.failures.Delete(state.Task)
			return
		} else if jobContext.Err() != nil {
			err = fmt.Errorf("the candidate changed before the evaluation had finished: %w", err)
		}
		e.failures.Store(state.Task, err)
		e.Logger.Error("no verdict", "task", state.Task, "error", err)
	}()
}
