package governance

import (
	"cmp"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// Task is the governed part of one task.
type Task struct {
	Config, NextConfig *protocol.Config
	Retention          protocol.Retention
	protocol.PendingChanges
	Delayed Delayed
	// Keys is the list that TaskSpec.Units names.
	Keys []protocol.PublicKey
	// Initial is the config that TaskSpec.Initial names. LoadState does not set it.
	Initial *protocol.Config
}

// GetTask returns the task with index in Next.Tasks. The caller must not modify it.
func (s *State) GetTask(index int) *Task { return &s.tasks[index] }

// SelectTask returns s with the configs, the retention and the pending changes of the task with index in Next.Tasks.
// PreviewProposal keeps the selection.
func (s *State) SelectTask(index int) *State {
	selected, task := *s, &s.tasks[index]
	selected.taskIndex, selected.Current.Config, selected.Next.Config = index, task.Config, task.NextConfig
	selected.Retention, selected.PendingModel, selected.ReleaseActions = task.Retention, task.Model, task.ReleaseActions
	return &selected
}

// storeTask is the inverse of SelectTask. It modifies s, a private copy.
func (s *State) storeTask() {
	s.tasks = slices.Clone(s.tasks)
	task := &s.tasks[s.taskIndex]
	task.Config, task.NextConfig, task.Retention = s.Current.Config, s.Next.Config, s.Retention
	task.Model, task.ReleaseActions = s.PendingModel, s.ReleaseActions
}

// WithRetention returns s with another retention for the task with index.
func (s *State) WithRetention(index int, retention protocol.Retention) *State {
	changed := s.SelectTask(index)
	changed.Retention = retention
	changed.storeTask()
	return changed.SelectTask(s.taskIndex)
}

// LoadState returns the governed state after a block that opens a round, and the view of each task. roster and units
// are those of state. Colluding validators can sign any object, so it checks what could otherwise cause a panic.
func LoadState(state *protocol.State, roster *protocol.Roster, units *protocol.UnitRegistry,
	source protocol.ObjectSource,
) (*State, []*protocol.State, error) {
	source = protocol.CacheObjects(source) // Each view needs the directory and the TaskStates.
	record, recordErr := protocol.LoadObject[protocol.Governance](source, state.Governance)
	directory, err := state.LoadTaskDirectory(source)
	if err = cmp.Or(recordErr, err); err != nil {
		return nil, nil, err
	}
	if len(directory.Tasks) == 0 || len(directory.Tasks) > protocol.MaxTaskDirectoryLength ||
		directory.Tasks[0].Name != protocol.DefaultTask || len(directory.ListLiveTasks()) > protocol.MaxTaskCount {
		return nil, nil, protocol.Errorf(protocol.CodeInvalidBlock, "task directory %s is invalid",
			state.Tasks.Directory)
	}
	settings := Settings{Roster: roster, Units: units, Tasks: directory}
	loaded := &State{Current: settings, Next: settings, Record: record, tasks: make([]Task, len(directory.Tasks))}
	views := make([]*protocol.State, len(directory.Tasks))
	for index := range directory.Tasks {
		spec, task := &directory.Tasks[index], &loaded.tasks[index]
		view, err := state.LoadTask(spec.Name, source)
		if err != nil {
			return nil, nil, err
		} else if view.Task != spec.Name {
			return nil, nil, protocol.Errorf(protocol.CodeInvalidBlock, "state of task %s names task %.64q",
				spec.Name, view.Task)
		}
		views[index], task.Retention = view, view.Retention
		committee := roster.GetCommittee()
		if spec.HasEnded(view) { // It keeps the write_quorum of its last round.
			committee = protocol.AnyCommittee
		}
		if task.Config, err = loadConfig(source, view.Config, committee); err != nil {
			return nil, nil, err
		}
		if task.NextConfig = task.Config; view.GetNextConfig(record) != view.Config {
			task.NextConfig, err = loadConfig(source, view.GetNextConfig(record), committee)
		}
		if err == nil {
			task.Delayed, err = loadDelayed(source, view.Delay)
		}
		err = cmp.Or(err, loadOptional(source, view.PendingChanges, &task.PendingChanges))
		if err == nil && spec.Status != protocol.TaskRemoved {
			err = loadOptional(source, spec.Units, &task.Keys)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return loaded.SelectTask(0), views, loaded.checkLoadedDepotChange()
}

func loadConfig(source protocol.ObjectSource, hash protocol.Hash, committee protocol.Committee,
) (*protocol.Config, error) {
	config, err := protocol.LoadObject[protocol.Config](source, hash)
	if err != nil {
		return nil, err
	}
	return config, config.Validate(committee)
}

// loadOptional sets *value to the object with hash, unless hash is zero.
func loadOptional[T any](source protocol.ObjectSource, hash protocol.Hash, value *T) error {
	if hash == (protocol.Hash{}) {
		return nil
	}
	loaded, err := protocol.LoadObject[T](source, hash)
	if err == nil {
		*value = *loaded
	}
	return err
}

// openTasks modifies s, a private copy for the round that opens. A task that keeps its round also keeps its
// pending changes.
func (s *State) openTasks(keepsRound func(taskIndex int) bool) {
	s.tasks = slices.Clone(s.tasks)
	for index := range s.tasks {
		if task := &s.tasks[index]; !keepsRound(index) {
			if index > 0 {
				task.NextConfig = task.NextConfig.WithNetworkParameters(&s.tasks[0].Config.Parameters)
			}
			task.Config, task.PendingChanges = task.NextConfig, protocol.PendingChanges{}
		}
	}
}

// findProposalTask returns the index of the task whose fields proposal may change.
func (s *State) findProposalTask(proposal *protocol.Proposal) (int, error) {
	action := &proposal.Action
	if !action.IsPerTask() && proposal.Task != protocol.DefaultTask {
		return 0, protocol.Errorf(protocol.CodeInvalidValue, "proposal names task %.64q, but concerns the network",
			proposal.Task)
	} else if action.AddTask != nil {
		return 0, nil
	}
	index, err := s.Next.Tasks.FindTask(proposal.Task)
	switch {
	case err != nil:
		return 0, protocol.Errorf(protocol.CodeInvalidValue, "%v", err)
	case index >= len(s.Current.Tasks.Tasks):
		return 0, protocol.Errorf(protocol.CodeRoundNotOpen, "task %s starts when the next round opens", proposal.Task)
	case s.Next.Tasks.Tasks[index].Status == protocol.TaskRemoved && action.SetRetention == nil &&
		action.AbandonRound == nil:
		return 0, protocol.Errorf(protocol.CodeInvalidValue, "task %s is removed", proposal.Task)
	default:
		return index, nil
	}
}

func (s *State) setNextTasks(tasks []protocol.TaskSpec) {
	s.Next.Tasks = &protocol.TaskDirectory{Tasks: tasks}
	s.Record.NextTasks = protocol.HashValue(s.Next.Tasks)
}

// addTask requires that the default task is selected.
func (s *State) addTask(name protocol.TaskName, action *protocol.AddTask) (err error) {
	directory, config := s.Next.Tasks, action.Config.WithNetworkParameters(&s.Next.Config.Parameters)
	if parsed, err := protocol.ParseTaskName(name.String()); err != nil {
		return err
	} else if _, err := directory.FindTask(parsed); err == nil {
		return protocol.Errorf(protocol.CodeInvalidValue, "task name %s is in use, or was that of a removed task", name)
	}
	switch {
	case len(directory.ListLiveTasks()) >= protocol.MaxTaskCount:
		return protocol.Errorf(protocol.CodeInvalidValue, "the network already has %d tasks; remove one first",
			protocol.MaxTaskCount)
	case len(directory.Tasks) >= protocol.MaxTaskDirectoryLength:
		return protocol.Errorf(protocol.CodeInvalidValue, "the network has had %d tasks, which is the limit",
			len(directory.Tasks))
	case len(action.Units) > protocol.MaxTaskListLength:
		return protocol.Errorf(protocol.CodeInvalidValue, "task lists %d units, limit is %d", len(action.Units),
			protocol.MaxTaskListLength)
	case len(action.Units) > 0 && action.BucketCount > 0:
		return protocol.Errorf(protocol.CodeInvalidValue,
			"task has a fraction and a list of units, expected at most one")
	}
	if err := cmp.Or(config.Validate(s.Next.Roster.GetCommittee()), s.checkSource(action),
		s.checkUnitList(action.Units), config.Parameters.CheckEvaluators(nil, s.Next.Roster)); err != nil {
		return err
	}
	spec := protocol.TaskSpec{
		Name: name, Status: protocol.TaskActive, Source: action.Source, BucketCount: action.BucketCount,
		UnitCount: uint32(len(action.Units)),
		Initial:   protocol.RoundModel{Model: action.Model, Config: protocol.HashValue(config)},
	}
	if spec.FirstBucket, err = allocateBuckets(directory, action.BucketCount); err != nil {
		return err
	}
	if spec.UnitCount > 0 {
		spec.Units, spec.UnitPages = protocol.HashUnitList(action.Units, protocol.HashValue)
	}
	s.setNextTasks(append(slices.Clip(directory.Tasks), spec))
	s.tasks = append(slices.Clip(s.tasks), Task{Config: config, NextConfig: config, Initial: config,
		Retention: s.Retention, Keys: action.Units})
	return nil
}

func (s *State) checkSource(action *protocol.AddTask) error {
	if action.Source == nil {
		return nil
	}
	index, err := s.Next.Tasks.FindTask(*action.Source)
	if err != nil {
		return protocol.Errorf(protocol.CodeInvalidValue, "source task: %v", err)
	}
	return protocol.CheckHash("schema of the task, which must be that of its source,",
		action.Config.Schema.HashWithoutEncodings(), s.tasks[index].NextConfig.Schema.HashWithoutEncodings())
}

// checkUnitList accepts revoked keys, so that one swap by a delegate does not invalidate the proposal.
func (s *State) checkUnitList(keys []protocol.PublicKey) error {
	for index, key := range keys {
		if index > 0 && keys[index-1].Compare(key) >= 0 {
			return protocol.Errorf(protocol.CodeInvalidValue, "unit %s is repeated or not sorted by key", key)
		} else if _, err := s.FindUnit(key); protocol.GetErrorCode(err) == protocol.CodeUnknownUnit {
			return err
		}
	}
	return nil
}

// allocateBuckets returns the start of the lowest range of bucketCount buckets that no live task has.
func allocateBuckets(directory *protocol.TaskDirectory, bucketCount uint32) (start uint32, _ error) {
	used := slices.DeleteFunc(slices.Clone(directory.Tasks), func(spec protocol.TaskSpec) bool {
		return spec.BucketCount == 0 || spec.Status == protocol.TaskRemoved
	})
	slices.SortFunc(used, func(a, b protocol.TaskSpec) int { return cmp.Compare(a.FirstBucket, b.FirstBucket) })
	var largestCount uint32
	for _, spec := range append(used, protocol.TaskSpec{FirstBucket: protocol.BucketCount}) {
		if largestCount = max(largestCount, spec.FirstBucket-start); bucketCount <= largestCount {
			return start, nil
		}
		start = spec.FirstBucket + spec.BucketCount
	}
	return 0, protocol.Errorf(protocol.CodeInvalidValue,
		"task has the fraction %.5f of the units, but the largest free fraction is %.5f",
		float64(bucketCount)/protocol.BucketCount, float64(largestCount)/protocol.BucketCount)
}

func (s *State) setTaskStatus(status protocol.TaskStatus) error {
	tasks := slices.Clone(s.Next.Tasks.Tasks)
	switch spec := &tasks[s.taskIndex]; {
	case status != protocol.TaskActive && status != protocol.TaskPaused && status != protocol.TaskRemoved:
		return protocol.Errorf(protocol.CodeInvalidValue, "task status is %.64q, expected active, paused or removed",
			status)
	case status == spec.Status && !s.tasks[s.taskIndex].Delayed.Delay.IsStart(): // A pause cancels that start.
		return protocol.Errorf(protocol.CodeInvalidValue, "task %s is already %s", spec.Name, status)
	case status == protocol.TaskRemoved && s.taskIndex == 0:
		return protocol.Errorf(protocol.CodeInvalidValue, "task %s can be paused, but not removed", spec.Name)
	}
	tasks[s.taskIndex].Status = status
	s.setNextTasks(tasks)
	return nil
}

// ListDraws returns, in drawing order, the draws of the active tasks of the next round. getSampleSize returns 0 to
// omit the task with taskIndex.
func (s *State) ListDraws(getSampleSize func(taskIndex int, task *Task) uint32) (draws []round.Draw) {
	for index := range s.tasks {
		spec, task := &s.Next.Tasks.Tasks[index], &s.tasks[index]
		if spec.Status != protocol.TaskActive {
			continue
		} else if size := getSampleSize(index, task); size > 0 {
			draws = append(draws, round.Draw{TaskIndex: uint16(index), Spec: spec, Keys: task.Keys, SampleSize: size})
		}
	}
	round.SortDraws(draws)
	return draws
}

// checkCapacity refuses a change from previous that requests more units, unless every sample can then be filled. The
// default task alone may request more units than there are, as in the earlier versions.
func (s *State) checkCapacity(previous *State) error {
	getNextSize := func(_ int, task *Task) uint32 { return task.NextConfig.Parameters.SampleSize }
	countRequested := func(draws []round.Draw) (count uint32) {
		for _, draw := range draws {
			count += draw.SampleSize
		}
		return count
	}
	draws := s.ListDraws(getNextSize)
	isDefaultAlone := len(draws) == 1 && draws[0].TaskIndex == 0
	if isDefaultAlone || countRequested(draws) <= countRequested(previous.ListDraws(getNextSize)) {
		return nil
	}
	return round.CheckCapacity(s.Next.Units.Active, draws)
}
