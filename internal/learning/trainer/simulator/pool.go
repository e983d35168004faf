package simulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/learning/trainer/command"
	"github.com/ciderlane/fedledger/internal/platform/parallel"
)

// Pool runs the trainers of any number of stops and simulations, a limited number at a time.
type Pool struct {
	config PoolConfig
	slots  *semaphore.Weighted
	// canEvaluate and canPredict hold the tasks that a trainer command has declared.
	canEvaluate, canPredict atomic.Bool
	// callCount counts the finished calls of trainers.
	callCount atomic.Int64
	// warnings holds the text of each warning that has been printed.
	warnings sync.Map

	mutex sync.Mutex
	// idleWorkers is a stack, so that a small simulation starts few programs.
	idleWorkers []*worker
	// verboseCallCount is that of the next worker, and hasFailed tells that a call has failed.
	verboseCallCount int
	hasFailed        bool
}

// PoolConfig describes a Pool.
type PoolConfig struct {
	// Command is the shell command of the trainer. If it is empty, each Stop.Trainer runs.
	Command string
	// FrozenBaseDirectory holds the frozen base of the model. The pool owns it, unless it is empty.
	FrozenBaseDirectory string
	// JobCount is the number of trainers that run at a time.
	JobCount int
	// Output receives what the command prints in a call that fails, and in the first two calls of
	// one program. The second starts it again if it stays running.
	Output io.Writer
	// IsVerbose sends everything that it prints to Output.
	IsVerbose bool
}

// worker is one trainer command, with its work directory and the file of its output.
type worker struct {
	*command.Trainer
	directory        string
	log              *os.File
	verboseCallCount int
}

// NewPool starts no program yet. The caller must call Close.
func NewPool(config PoolConfig) *Pool {
	return &Pool{config: config, slots: semaphore.NewWeighted(int64(config.JobCount)), verboseCallCount: 2}
}

// Close ends all programs. No other call may be in progress.
func (p *Pool) Close() (err error) {
	for _, idle := range p.idleWorkers {
		idle.Close()
		err = errors.Join(err, idle.log.Close(), os.RemoveAll(idle.directory))
	}
	return errors.Join(err, os.RemoveAll(p.config.FrozenBaseDirectory))
}

// warnOnce prints err, which may be nil, unless an earlier call has.
func (p *Pool) warnOnce(err error) {
	if err == nil || p.config.Output == nil {
		return
	}
	if _, isPrinted := p.warnings.LoadOrStore(err.Error(), nil); !isPrinted {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		_, _ = fmt.Fprintln(p.config.Output, "warning: not published:", err) // Diagnostics have no fallback.
	}
}

func (p *Pool) hasCommand() bool { return p.config.Command != "" }

func (p *Pool) acquireWorker() (_ *worker, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.idleWorkers); count > 0 {
		idle := p.idleWorkers[count-1]
		p.idleWorkers = p.idleWorkers[:count-1]
		return idle, nil
	}
	w := &worker{verboseCallCount: p.verboseCallCount}
	p.verboseCallCount = 0
	if w.directory, err = os.MkdirTemp("", "fedledger-trainer-"); err != nil {
		return nil, err
	}
	if w.log, err = os.OpenFile(filepath.Join(w.directory, "output.log"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return nil, errors.Join(err, os.RemoveAll(w.directory))
	}
	w.Trainer, err = command.New(command.Config{
		Arguments: []string{"/bin/sh", "-c", p.config.Command}, WorkDirectory: w.directory, Stderr: w.log,
		FrozenBaseDirectory: p.config.FrozenBaseDirectory, MayStayRunning: true,
	})
	return w, err
}

func (p *Pool) returnWorker(w *worker, hasFailed bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idleWorkers = append(p.idleWorkers, w)
	if w.CanEvaluate() {
		p.canEvaluate.Store(true)
	}
	if w.CanPredict() {
		p.canPredict.Store(true)
	}
	// One failure ends the simulation, and the other programs would repeat its message.
	w.verboseCallCount--
	if !p.hasFailed && (hasFailed || p.config.IsVerbose || w.verboseCallCount >= 0) {
		_, _ = io.Copy(p.config.Output, io.NewSectionReader(w.log, 0, math.MaxInt64)) // Diagnostics have no fallback.
	}
	p.hasFailed = p.hasFailed || hasFailed
	return w.log.Truncate(0)
}

// runTrainer passes the trainer of stop to runTask. A trainer command reads source. Every input of
// every trainer in a simulation goes through here, and then through the code of a unit.
func (p *Pool) runTrainer(ctx context.Context, stop *Stop, source privacy.Source, runTask func(trainer.Trainer) error) error {
	if err := p.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.slots.Release(1)
	defer p.callCount.Add(1)
	if !p.hasCommand() {
		return runTask(stop.Trainer)
	}
	w, err := p.acquireWorker()
	if err != nil {
		return err
	}
	if err = w.SetData(source, stop.Name); err == nil {
		err = runTask(w.Trainer)
	}
	return cmp.Or(p.returnWorker(w, err != nil && !errors.Is(err, trainer.ErrNoData)), err)
}

// RunParallel returns the results of runJob for the indexes below jobCount, of which limit run at a time.
func RunParallel[T any](ctx context.Context, jobCount, limit int, runJob func(ctx context.Context, index int) (T, error)) ([]T, error) {
	results := make([]T, jobCount)
	return results, parallel.ForEach(ctx, jobCount, limit, func(ctx context.Context, index int) (err error) {
		if err = ctx.Err(); err == nil {
			results[index], err = runJob(ctx, index)
		}
		return err
	})
}
