package chain

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/round"
	"github.com/ciderlane/fedledger/protocol"
)

// task is the state of one task after a block. Snapshots share it, so a builder changes only the result of editTask.
type task struct {
	// state has only the fields of State.SetTaskFields. hash is its hash, except for the default task.
	state protocol.State
	hash  protocol.Hash
	// sample, manifest, model and isAbandoned belong to state.Round. model is set once it is certified.
	sample      []protocol.PublicKey
	manifest    *protocol.Manifest
	model       *protocol.ModelHashes
	isAbandoned bool
	voidPages   *voidPage
}

// editTask returns the builder's own copy of the task with index.
func (b *blockBuilder) editTask(index int) *task {
	if !isEdited(&b.next, b.chain.snapshot, index) {
		b.next.tasks[index] = new(*b.next.tasks[index])
	}
	return b.next.tasks[index]
}

func isEdited(next, parent *Snapshot, index int) bool {
	return index >= len(parent.tasks) || next.tasks[index] != parent.tasks[index]
}

// findTask returns the index of the task with name, or -1.
func (s *Snapshot) findTask(name protocol.TaskName) int {
	return slices.IndexFunc(s.tasks, func(task *task) bool { return task.state.Task == name })
}

func (s *Snapshot) hasEnded(index int) bool {
	return s.governed.Current.Tasks.Tasks[index].HasEnded(&s.tasks[index].state)
}

// isOverdue reports whether the network has opened a later round than the one that task aggregates.
func (t *task) isOverdue(networkRound *protocol.Round) bool {
	return t.manifest != nil && t.state.Round.Number < networkRound.Number
}

// GetRoot returns the snapshot of which s is a view, or s if that is the root.
func (s *Snapshot) GetRoot() *Snapshot {
	if s.root != nil {
		return s.root
	}
	return s
}

// SelectTask returns the view of the task with name, or nil if there is none. s may be any view.
func (s *Snapshot) SelectTask(name protocol.TaskName) *Snapshot {
	if index := s.findTask(name); index >= 0 {
		return s.GetRoot().buildView(index)
	}
	return nil
}

func (s *Snapshot) buildView(index int) *Snapshot {
	if index == 0 && s.State.DefaultRound.Phase == "" {
		return s
	}
	view, task := *s, s.tasks[index]
	view.root, view.taskIndex = s, index
	view.Sample, view.Manifest, view.CertifiedModel = task.sample, task.manifest, task.model
	view.State.SetTaskFields(&task.state)
	view.setGovernance(s.governed.SelectTask(index))
	return &view
}

// ListTasks returns the view of each task in the order of the directory, including the removed ones.
func (s *Snapshot) ListTasks() (views []*Snapshot) {
	for index := range s.tasks {
		views = append(views, s.GetRoot().buildView(index))
	}
	return views
}

// ListTaskNames returns the names of ListTasks.
func (s *Snapshot) ListTaskNames() (names []protocol.TaskName) {
	for _, task := range s.tasks {
		names = append(names, task.state.Task)
	}
	return names
}

// GetTaskSpec returns the element of the directory in force for the task of s.
func (s *Snapshot) GetTaskSpec() *protocol.TaskSpec {
	return &s.governed.Current.Tasks.Tasks[s.taskIndex]
}

// ListAddedTasks returns the config and the model of each task that starts when the next round opens.
func (s *Snapshot) ListAddedTasks() (added []*protocol.AddTask) {
	for index, specs := len(s.tasks), s.governed.Next.Tasks.Tasks; index < len(specs); index++ {
		added = append(added, &protocol.AddTask{Config: *s.governed.GetTask(index).Config,
			Model: specs[index].Initial.Model})
	}
	return added
}

// SelectTask returns the effect of the block on the task with name, or nil if there is none. r is that of the root.
// HasOpenedRound tells whether the task has a new round number.
func (r *Result) SelectTask(name protocol.TaskName) *Result {
	selected := *r
	if selected.Snapshot = r.Snapshot.SelectTask(name); selected.Snapshot == nil {
		return nil
	}
	selected.Updates = round.SelectUpdates(r.Updates, name)
	selected.HasOpenedRound = r.HasOpenedRound && selected.Snapshot.State.Round.Number == r.Snapshot.State.Round.Number
	selected.selectLists()
	return &selected
}

// selectLists sets Manifest and Summaries to those of the task of r.Snapshot.
func (r *Result) selectLists() {
	r.Manifest, r.Summaries = nil, nil
	for _, manifest := range r.Manifests {
		if manifest.Task == r.Snapshot.State.Task {
			r.Manifest = manifest
		}
	}
	for index := range r.AllSummaries {
		if r.AllSummaries[index].Task == r.Snapshot.State.Task {
			r.Summaries = append(r.Summaries, r.AllSummaries[index])
		}
	}
}

// sealTasks hashes the objects of the tasks that differ from those of parent, and completes the state with them.
func (b *blockBuilder) sealTasks(parent *Snapshot) {
	next, hasChanged := &b.next, false
	for index := range next.tasks {
		if isEdited(next, parent, index) {
			b.sealTask(parent, index)
			hasChanged = true
		}
	}
	if parent.governed != nil && next.governed.Next.Tasks != parent.governed.Next.Tasks {
		b.addDirectoryObjects(len(parent.governed.Next.Tasks.Tasks))
	}
	if set := &next.State.Tasks; hasChanged && next.State.HasTasks() {
		var states protocol.TaskStates
		set.Overdue, set.ReleaseTags = nil, nil
		for index, task := range next.tasks {
			if index > 0 {
				states.States = append(states.States, task.hash)
			}
			if task.isOverdue(&next.State.Round) {
				set.Overdue = append(set.Overdue, uint16(index))
			}
			if next.governed.Current.Tasks.Tasks[index].Status != protocol.TaskRemoved {
				set.ReleaseTags = append(set.ReleaseTags, task.state.ComputeReleaseTag())
			}
		}
		set.States = b.addChangedObject(&states, set.States)
	}
	network, own := next.State.Round, &next.tasks[0].state
	next.State.SetTaskFields(own)
	if own.Round.Number != network.Number {
		next.State.Round = protocol.Round{
			Number: network.Number, OpenHeight: network.OpenHeight, OpenTime: network.OpenTime,
			Deadline: network.Deadline, Seed: network.Seed,
			BaseModel: own.Round.BaseModel, ReplayStart: own.Round.ReplayStart,
		}
	}
	if next.State.Round.Phase = network.Phase; next.State.Round != own.Round {
		next.State.DefaultRound = own.Round
	}
	next.exposeDefaultTask()
}

// exposeDefaultTask sets the fields of the root that describe the default task in the network's round.
func (s *Snapshot) exposeDefaultTask() {
	s.Sample, s.Manifest, s.CertifiedModel = nil, nil, s.tasks[0].model
	if task := s.tasks[0]; !task.isOverdue(&s.State.Round) {
		s.Sample, s.Manifest = task.sample, task.manifest
	}
}

// sealTask copies the governed fields of the edited task with index to its state.
func (b *blockBuilder) sealTask(parent *Snapshot, index int) {
	task, governed := b.next.tasks[index], b.next.governed.GetTask(index)
	state := &task.state
	state.Retention = governed.Retention
	if index >= len(parent.tasks) || governed.Config != parent.governed.GetTask(index).Config {
		state.Config = b.addObject(governed.Config)
	}
	delayed := &governed.Delayed
	if delayed.Replacement != nil && delayed.Delay.Replacement != state.Delay.Replacement {
		b.addObject(delayed.Replacement)
		b.addObject(delayed.Config)
	}
	state.Delay = delayed.Delay
	var nextConfig protocol.Hash
	if governed.NextConfig != governed.Config {
		nextConfig = b.addObject(governed.NextConfig)
	}
	if task.isOverdue(&b.next.State.Round) {
		state.PendingChanges = b.addChangedObject(&governed.PendingChanges, state.PendingChanges)
	} else {
		state.PendingChanges = protocol.Hash{}
	}
	if index > 0 {
		if state.NextConfig = nextConfig; nextConfig == state.Config {
			state.NextConfig = protocol.Hash{}
		}
		task.hash = b.addChangedObject(state, task.hash)
	}
}

// addDirectoryObjects adds the directory of the next round, and the objects of its tasks from firstIndex.
func (b *blockBuilder) addDirectoryObjects(firstIndex int) {
	governed := b.next.governed
	b.addObject(governed.Next.Tasks)
	for index := firstIndex; index < len(governed.Next.Tasks.Tasks); index++ {
		b.addObject(governed.GetTask(index).Initial)
		if keys := governed.GetTask(index).Keys; len(keys) > 0 {
			protocol.HashUnitList(keys, b.addObject)
		}
	}
}

// addChangedObject returns the hash of value, and adds it as an object unless that is previousHash.
func (b *blockBuilder) addChangedObject(value any, previousHash protocol.Hash) protocol.Hash {
	if protocol.HashValue(value) == previousHash {
		return previousHash
	}
	return b.addObject(value)
}
