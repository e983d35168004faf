package localledger

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// SelectTask returns v with the snapshot and the updates of task, or nil if the ledger lacks that task. An
// overdue task has no updates there, because they belong to an earlier round.
func (v *View) SelectTask(task protocol.TaskName) *View {
	snapshot := v.Snapshot.SelectTask(task)
	if snapshot == nil {
		return nil
	}
	return &View{Snapshot: snapshot, Updates: v.updatesByTask[task], replaced: v.replaced}
}

// WatchTask is Watch for a task that an earlier view had. The ledger never forgets a task.
func (l *Ledger) WatchTask(task protocol.TaskName) (*View, <-chan struct{}) {
	view, replaced := l.Watch()
	return view.SelectTask(task), replaced
}

// appendUpdates may share the arrays of an earlier view, but writes only beyond their lengths.
func (v *View) appendUpdates(updates []chain.Update) {
	updatesByTask := map[protocol.TaskName][]chain.Update{}
	maps.Copy(updatesByTask, v.updatesByTask)
	for _, update := range updates {
		updatesByTask[update.GetTask()] = append(updatesByTask[update.GetTask()], update)
	}
	v.Updates, v.updatesByTask = append(v.Updates, updates...), updatesByTask
}

// RunForEachTask calls run concurrently for each task that the ledger has or gains, and returns when ctx and all
// calls have ended.
func RunForEachTask(ctx context.Context, ledger *Ledger, run func(context.Context, protocol.TaskName)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for startedCount := 0; ; {
		snapshot, err := ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool {
			return len(next.ListTaskNames()) > startedCount
		})
		if err != nil {
			return
		}
		for _, task := range snapshot.ListTaskNames()[startedCount:] {
			calls.Go(func() { run(ctx, task) })
			startedCount++
		}
	}
}

// RestartForEachTask is RestartOnChange for each task, whose snapshots getKey and run receive.
func RestartForEachTask[K comparable](ctx context.Context, ledger *Ledger, getKey func(*chain.Snapshot) K,
	run func(context.Context, *chain.Snapshot),
) {
	RunForEachTask(ctx, ledger, func(ctx context.Context, task protocol.TaskName) {
		RestartOnChange(ctx, ledger, func(root *chain.Snapshot) K { return getKey(root.SelectTask(task)) },
			func(ctx context.Context, root *chain.Snapshot) { run(ctx, root.SelectTask(task)) })
	})
}

// TaskMap holds one Value per task, which is zero at its first use. It is safe for concurrent use.
type TaskMap[Value any] struct{ values sync.Map }

// GetValue returns the value of task.
func (m *TaskMap[Value]) GetValue(task protocol.TaskName) *Value {
	value, isFound := m.values.Load(task)
	if !isFound {
		value, _ = m.values.LoadOrStore(task, new(Value))
	}
	return value.(*Value)
}

// All iterates over the values that have been used.
func (m *TaskMap[Value]) All(yield func(*Value) bool) {
	m.values.Range(func(_, value any) bool { return yield(value.(*Value)) })
}

// GetMaxBlobSize returns the size of the largest update of a task that has not ended.
func GetMaxBlobSize(snapshot *chain.Snapshot) (size int) {
	for _, task := range snapshot.ListTasks() {
		if !HasEnded(task) {
			size = max(size, task.Config.Schema.GetBlobSize())
		}
	}
	return size
}

// GetNextModelSize returns the size of all files of the models that the current rounds of the tasks compute.
func GetNextModelSize(snapshot *chain.Snapshot) (size uint64) {
	for _, task := range snapshot.ListTasks() {
		if task.State.Round.Phase != protocol.PhaseIdle {
			size += aggregate.GetVersionSize(task.Config)
		}
	}
	return size
}

// HasUnrecordedManifest reports whether a task has a manifest without a summary. The ledger may then be about to
// refer to any model file.
func HasUnrecordedManifest(snapshot *chain.Snapshot) bool {
	return slices.ContainsFunc(snapshot.ListTasks(), func(task *chain.Snapshot) bool { return task.Manifest != nil })
}

// HasEnded reports whether the task of snapshot is removed and has recorded its last round. Its round number then stays.
func HasEnded(task *chain.Snapshot) bool {
	return task.GetTaskSpec().Status == protocol.TaskRemoved && task.State.Round.Phase == protocol.PhaseIdle
}
