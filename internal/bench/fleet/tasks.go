package fleet

import (
	"context"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

// unitTask is the state that a unit has once for each task.
type unitTask struct {
	task   *client.Task
	scorer training.Scorer
	// candidateRound is the round of the last downloaded candidate.
	candidateRound uint64
	// lastCopy is the last downloaded copy. Only its hash remains once the pool has it.
	lastCopy client.ModelFile
	// partial belongs to the latest download of a training copy.
	partial client.PartialDownload
}

// selectTask makes the task with name the current one of u, and returns its view at the head of view.
func (u *simulatedUnit) selectTask(ctx context.Context, name protocol.TaskName, view *client.View,
) (taskView *client.View, err error) {
	u.unitTask = nil
	for _, known := range u.tasks {
		if known.task.GetName() == name {
			u.unitTask = known
		}
	}
	if u.unitTask == nil {
		u.unitTask = &unitTask{task: u.client.SelectTask(name)}
		if workload := u.simulator.config.Workload; workload == "" || workload == WorkloadTrain {
			u.scorer = training.Scorer{Client: u.client, Trainer: u.trainer, LoadCopy: u.simulator.getModelCopy}
		}
		u.tasks = append(u.tasks, u.unitTask)
	}
	err = client.RetryWhileUnavailable(ctx, func() (err error) {
		taskView, err = u.task.LoadView(ctx, view)
		return err
	})
	return taskView, err
}

// isSampled tells, without a request of the unit, whether the round of view samples it.
func (u *simulatedUnit) isSampled(view *client.View) bool {
	_, isSampled, _ := view.GetState().FindSampledTask(u.key.GetPublicKey(), u.simulator.getTaskObject)
	return isSampled
}

// getTaskObject is a protocol.ObjectSource that downloads each object once. It fails only after the run.
func (s *simulator) getTaskObject(hash protocol.Hash) (data []byte, err error) {
	if cached, isCached := s.taskObjects.Load(hash); isCached {
		return cached.([]byte), nil
	}
	if err = client.RetryWhileUnavailable(s.ctx, func() (err error) {
		data, err = s.watcher.GetObject(s.ctx, hash)
		return err
	}); err == nil {
		s.taskObjects.Store(hash, data)
	}
	return data, err
}
