package unit

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// TaskConfig holds the trainer, the data and the outputs of one task.
type TaskConfig struct {
	// Trainer may be nil in Config.Tasks. The task then keeps its files, and does not run.
	Trainer trainer.Trainer
	// Source is that of Trainer, or nil if its data is no sensor file. With a source, the unit masks its loss, and
	// keeps a forecast at ForecastPath if Trainer is a trainer.Forecaster. Only "default" has a default ForecastPath.
	Source       privacy.Source
	ForecastPath string
	// ModelPath is the safetensors file that holds the released model. By default its
	// weights are those of the 8-bit copy, which units have scored.
	ModelPath string
	// IsModelExact installs the float32 model whose hash is on the ledger, which is four
	// times the download.
	IsModelExact bool
	// PinnedRound keeps the exact model after that round at ModelPath. Round 0 is the genesis.
	PinnedRound *uint64
}

// task trains, scores and installs the model of one task. An experiment, which has the trainer of its source task
// instead of a TaskConfig, has no ModelPath and no ForecastPath, so it cannot change what the stop serves.
type task struct {
	*Daemon
	name protocol.TaskName
	// config, logger, files and client hide those of Daemon. config has the TaskConfig of this task.
	config Config
	logger *slog.Logger
	files  *directory
	client *client.Task
	// baseDirectory is the one in which the trainer finds frozen bases.
	baseDirectory string
	scorer        training.Scorer
	copies        training.CopyCache
	state         state

	// lastState is the copy of state that other goroutines save.
	lastState      state
	lastStateMutex sync.Mutex
	// modelFileMutex is held while ModelPath is replaced, and is locked before lastStateMutex.
	modelFileMutex   sync.Mutex
	forecastSettings atomic.Pointer[trainerSettings]
	forecastRequests chan struct{}

	// releaseTag is that of the last background work, and dueRound the round of the next.
	releaseTag uint16
	dueRound   uint64
	// delayGovernance is State.Governance while the task waits for its round of a delay, and otherwise zero.
	delayGovernance protocol.Hash
	// downloadRounds holds the round in which the unit downloads each model of releaseTag. It is nil for "default".
	downloadRounds map[protocol.Hash]uint64
	// downloadDuration is that of the base model of the current round.
	downloadDuration time.Duration
	// downloadSize is the number of bytes received during downloadDuration.
	downloadSize int
	// modelConfig caches the configuration of a model, because the client caches only one.
	modelConfig              *protocol.Config
	installRetry, scoreRetry installRetry
	override                 releaseOverride
	// abandonedOverrideRound is that of an override whose model the unit could not install.
	abandonedOverrideRound uint64
	// lostModel is the hash of a damaged model file that no download can restore.
	lostModel protocol.Hash
	// partialDownload is the download that a sampled round preempted last.
	partialDownload client.PartialDownload
	// unsavedFiles holds, by hash, the verified downloads that are still needed and are not on the disk.
	unsavedFiles map[protocol.Hash][]byte
}

// GetTaskDirectory returns the directory with the state of the task with name, for the unit in directory.
func GetTaskDirectory(directory string, name protocol.TaskName) string {
	if name == protocol.DefaultTask {
		return directory
	}
	return filepath.Join(directory, "tasks", string(name))
}

// GetDefaultModelPath returns the default ModelPath. The tasks of a unit thereby share their frozen bases.
func GetDefaultModelPath(directory string, name protocol.TaskName) string {
	if name == protocol.DefaultTask {
		return filepath.Join(directory, modelFileName)
	}
	return filepath.Join(directory, "model-"+string(name)+".safetensors")
}

func findTask(tasks []*task, name protocol.TaskName) *task {
	if index := slices.IndexFunc(tasks, func(t *task) bool { return t.name == name }); index >= 0 {
		return tasks[index]
	}
	return nil
}

func (d *Daemon) getTaskLogger(name protocol.TaskName) *slog.Logger {
	if name == protocol.DefaultTask {
		return d.logger
	}
	return d.logger.With("task", name)
}

func (d *Daemon) getCurrentRound() uint64 { return d.client.GetView().GetRound().Number }

// isSampled reports whether any task samples the unit in the round of view.
func (d *Daemon) isSampled(ctx context.Context, view *client.View) bool {
	_, isSampled, _ := d.client.FindSampledTask(ctx, view) // The next round repeats a failed request.
	return isSampled
}

func (d *Daemon) openConfiguredTasks() error {
	configs := map[protocol.TaskName]TaskConfig{protocol.DefaultTask: d.config.TaskConfig}
	maps.Copy(configs, d.config.Tasks)
	for _, name := range slices.Sorted(maps.Keys(configs)) {
		config := configs[name]
		config.ModelPath = cmp.Or(config.ModelPath, GetDefaultModelPath(d.config.Directory, name))
		t, err := d.openTask(name, config, d.config.FS.PathDir(config.ModelPath))
		if err != nil {
			return err
		}
		d.addPermissions(config.ModelPath, modelPermissions)
		d.configuredTasks = append(d.configuredTasks, t)
	}
	d.defaultTask, d.runningTasks = d.configuredTasks[0], d.configuredTasks[:1]
	return nil
}

// openTask reads the state of a task. attachClient must follow.
func (d *Daemon) openTask(name protocol.TaskName, config TaskConfig, baseDirectory string) (*task, error) {
	t := &task{
		Daemon: d, name: name, config: d.config, logger: d.getTaskLogger(name), baseDirectory: baseDirectory,
		files:            &directory{fs: d.config.FS, path: GetTaskDirectory(d.config.Directory, name)},
		forecastRequests: make(chan struct{}, 1), unsavedFiles: map[protocol.Hash][]byte{},
	}
	t.config.TaskConfig = config
	if err := errors.Join(d.makeModelDirectory(baseDirectory), vfs.MakeDirectory(d.config.FS, t.files.path)); err != nil {
		return nil, err
	}
	stored, damageErr, err := t.files.readState()
	if damageErr != nil {
		d.reportDamage(damageErr)
	}
	t.state, t.lastState = stored, stored
	genesis := &d.config.Network.Genesis.Config.Parameters
	t.forecastSettings.Store(new(cmp.Or(stored.Trainer, trainerSettings{genesis.TimeZone, genesis.TrainerConfig})))
	return t, err
}

func (t *task) attachClient() {
	t.client = t.Daemon.client.SelectTask(t.name)
	t.scorer = training.Scorer{Client: t.Daemon.client, Trainer: t.config.Trainer, LoadCopy: t.loadCopy}
	t.copies = training.CopyCache{Task: t.client, Storage: copyFile{t, lastCopyFileName}}
}

// startWorkers starts what a configured task does without the network.
func (t *task) startWorkers(ctx context.Context, workers *sync.WaitGroup) {
	if source, hasLog := t.config.Source.(*privacy.LogSource); hasLog && source.IsEnrolled == nil {
		source.IsEnrolled = t.isEnrolled.Load // Tasks may share source, whose first task has started no worker yet.
	}
	couldPredict := t.state.CanPredict
	workers.Go(func() { t.writeForecasts(ctx, couldPredict) })
	workers.Go(func() { t.watchModelFile(ctx) })
}

// loadView returns the view of t at the latest head. That of "default" needs no request.
func (t *task) loadView(ctx context.Context) (*client.View, error) {
	return t.client.LoadView(ctx, t.Daemon.client.GetView())
}

// updateRunningTasks follows a change of the task directory in view.
func (d *Daemon) updateRunningTasks(ctx context.Context, view *client.View) error {
	if view.GetState().Tasks.Directory == d.taskDirectoryHash {
		return nil
	}
	directory, err := d.client.ListTasks(ctx, view)
	if err != nil {
		return err
	}
	running := []*task{d.defaultTask}
	for _, spec := range directory.Tasks[1:] {
		if spec.Status == protocol.TaskRemoved {
			d.deleteTaskFiles(spec.Name)
			continue
		}
		provider := findTask(d.configuredTasks, directory.FindTrainerTask(spec.Name, slices.Collect(maps.Keys(d.config.Tasks))))
		if provider == nil || provider.config.Trainer == nil {
			continue
		} else if isEligible, err := d.client.IsEligible(ctx, view, &spec); err != nil {
			return err
		} else if !isEligible {
			continue
		}
		t := cmp.Or(findTask(d.configuredTasks, spec.Name), findTask(d.runningTasks, spec.Name))
		if t == nil {
			config := TaskConfig{Trainer: provider.config.Trainer, Source: provider.config.Source}
			if t, err = d.openTask(spec.Name, config, provider.baseDirectory); err != nil {
				return err
			}
			t.attachClient()
		}
		running = append(running, t)
	}
	d.runningTasks, d.taskDirectoryHash = running, view.GetState().Tasks.Directory
	return nil
}

// deleteTaskFiles deletes the files of a removed task. While it is configured, the stop may still serve its model, so
// that stays with its record and backup.
func (d *Daemon) deleteTaskFiles(name protocol.TaskName) {
	paths := []string{GetTaskDirectory(d.config.Directory, name), GetDefaultModelPath(d.config.Directory, name)}
	if t := findTask(d.configuredTasks, name); t != nil {
		paths = []string{t.files.GetPath(copyDirectoryName), t.files.GetPath(lastCopyFileName)}
	}
	for _, path := range paths {
		if slices.ContainsFunc(d.configuredTasks, func(t *task) bool { return t.config.ModelPath == path }) {
			continue
		} else if err := d.config.FS.RemoveAll(path); err != nil {
			d.logger.Warn("deleting the files of a removed task failed", "task", name, "error", err)
		}
	}
}
