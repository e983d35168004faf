package protocol

import (
	"cmp"
	"encoding/binary"
	"regexp"
	"slices"
	"time"
)

// TaskName identifies a task. Ledger values hold DefaultTask as the empty string, so those of earlier
// versions belong to it.
type TaskName string

// DefaultTask is the task of the genesis.
const DefaultTask TaskName = ""

const (
	defaultTaskText    = "default"
	taskNameCharacters = "abcdefghijklmnopqrstuvwxyz0123456789-_"
)

var taskNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,31}$`)

// ParseTaskName is the inverse of TaskName.String. A valid name needs no escaping in a path or a label.
func ParseTaskName(text string) (TaskName, error) {
	switch {
	case text == defaultTaskText:
		return DefaultTask, nil
	case !taskNamePattern.MatchString(text):
		return "", Errorf(CodeInvalidValue,
			"task name is %.64q, expected 1 to 32 lower-case letters, digits, '-' or '_', "+
				"with a letter or digit first", text)
	default:
		return TaskName(text), nil
	}
}

func (n TaskName) String() string { return cmp.Or(string(n), defaultTaskText) }

// MarshalText implements encoding.TextMarshaler.
func (n TaskName) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *TaskName) UnmarshalText(text []byte) (err error) {
	*n, err = ParseTaskName(string(text))
	return err
}

// TaskStatus tells whether rounds sample units for a task.
type TaskStatus string

// Statuses. TaskRemoved is final.
const (
	TaskActive  TaskStatus = "active"
	TaskPaused  TaskStatus = "paused"
	TaskRemoved TaskStatus = "removed"
)

// TaskSpec holds the properties of a task that no round changes.
type TaskSpec struct {
	_      struct{}   `cbor:",toarray"`
	Name   TaskName   `json:"name"`
	Status TaskStatus `json:"status"`
	// Source, unless nil, is the task whose trainer and data a unit uses if it has none for Name.
	Source *TaskName `json:"source"`
	// Unless BucketCount is zero, the eligible units are those with so many buckets from FirstBucket.
	FirstBucket uint32 `json:"first_bucket"`
	BucketCount uint32 `json:"bucket_count"`
	// Unless UnitCount is zero, Units is the hash of the ascending array of the eligible keys. UnitPages is that of
	// a UnitPageIndex whose pages are such arrays, so that a unit downloads only its own page.
	UnitCount uint32 `json:"unit_count"`
	Units     Hash   `json:"units"`
	UnitPages Hash   `json:"unit_pages"`
	// Initial is the model of round 0. It is zero for DefaultTask, whose model is in the genesis.
	Initial RoundModel `json:"initial"`
}

// HasEnded reports whether the task, which has view, is removed and has recorded its last round.
func (t *TaskSpec) HasEnded(view *State) bool {
	return t.Status == TaskRemoved && view.Round.Phase == PhaseIdle
}

// CheckRound fails with CodeNotFound if the task, which has view, has ended before round, which it then never has.
func (t *TaskSpec) CheckRound(view *State, round uint64) error {
	if t.HasEnded(view) && round >= view.Round.Number {
		return Errorf(CodeNotFound, "task %s was removed after round %d, and has no later round", t.Name,
			view.Round.Number-1)
	}
	return nil
}

// TaskDirectory is the ledger object that lists every task that a network has had. The index of a task never
// changes, and is 0 for DefaultTask.
type TaskDirectory struct {
	_     struct{}   `cbor:",toarray"`
	Tasks []TaskSpec `json:"tasks"`
}

// NewTaskDirectory returns the directory of a network whose State.HasTasks is false.
func NewTaskDirectory() *TaskDirectory {
	return &TaskDirectory{Tasks: []TaskSpec{{Status: TaskActive}}}
}

// FindTask returns the index of the task with name, or an error with code CodeNotFound.
func (d *TaskDirectory) FindTask(name TaskName) (index int, err error) {
	index = slices.IndexFunc(d.Tasks, func(task TaskSpec) bool { return task.Name == name })
	if index < 0 {
		err = Errorf(CodeNotFound, "the network has no task %.64q; its tasks are %v", name, d.ListLiveTasks())
	}
	return index, err
}

// FindTrainerTask returns the task whose trainer and data a unit uses for the task with name: the first in its chain of
// sources that is one of configuredNames, or else the last, which may be DefaultTask.
func (d *TaskDirectory) FindTrainerTask(name TaskName, configuredNames []TaskName) TaskName {
	for _, task := range slices.Backward(d.Tasks) { // A source precedes its tasks.
		if task.Name == name && task.Source != nil && !slices.Contains(configuredNames, name) {
			name = *task.Source
		}
	}
	return name
}

// ListLiveTasks returns the names of the tasks that are not removed.
func (d *TaskDirectory) ListLiveTasks() (names []TaskName) {
	for index := range d.Tasks {
		if d.Tasks[index].Status != TaskRemoved {
			names = append(names, d.Tasks[index].Name)
		}
	}
	return names
}

// TaskStates is the ledger object whose element i-1 is the hash of the State of task i. That State has only the
// fields of State.SetTaskFields.
type TaskStates struct {
	_      struct{} `cbor:",toarray"`
	States []Hash   `json:"states"`
}

// TaskSet is the part of a State that describes all tasks. It is small, because every notice holds it.
type TaskSet struct {
	_ struct{} `cbor:",toarray"`
	// Directory and States are the hashes of the TaskDirectory and the TaskStates.
	Directory Hash `json:"directory"`
	States    Hash `json:"states"`
	// Sample belongs to Round.Seed, and NextSample to State.NextSeed.
	Sample     TaskSample `json:"sample"`
	NextSample TaskSample `json:"next_sample"`
	// Overdue holds the indexes of the tasks that still aggregate an earlier round. Their samples do not train.
	Overdue []uint16 `json:"overdue"`
	// ReleaseTags holds State.ComputeReleaseTag of each of TaskDirectory.ListLiveTasks.
	ReleaseTags []uint16 `json:"release_tags"`
}

// HasTasks reports whether a proposal has ever added or paused a task.
func (s *State) HasTasks() bool { return s.Tasks.Directory != Hash{} }

// SetTaskFields copies the fields that each task has for itself from task to s.
func (s *State) SetTaskFields(task *State) {
	s.Task, s.Round, s.DefaultRound = task.Task, cmp.Or(task.DefaultRound, task.Round), Round{}
	s.Config, s.NextConfig, s.PendingChanges = task.Config, task.NextConfig, task.PendingChanges
	s.SummaryCount, s.LastSummary, s.VoidRanges = task.SummaryCount, task.LastSummary, task.VoidRanges
	s.Retention, s.RetentionPeriod, s.Release = task.Retention, task.RetentionPeriod, task.Release
	s.BlobsRetainedFrom, s.VoidBlobsRetainedFrom = task.BlobsRetainedFrom, task.VoidBlobsRetainedFrom
	s.ModelsRetainedFrom, s.IdleRounds, s.Delay = task.ModelsRetainedFrom, task.IdleRounds, task.Delay
}

// LoadTaskDirectory returns the directory of s. It does not call source unless s has tasks.
func (s *State) LoadTaskDirectory(source ObjectSource) (*TaskDirectory, error) {
	if !s.HasTasks() {
		return NewTaskDirectory(), nil
	}
	return LoadObject[TaskDirectory](source, s.Tasks.Directory)
}

// LoadTask returns the view of the task with name: s, which a header commits to, with the fields of that task.
// It does not call source for DefaultTask.
func (s *State) LoadTask(name TaskName, source ObjectSource) (*State, error) {
	view, task := new(*s), s
	if name != DefaultTask {
		directory, err := s.LoadTaskDirectory(source)
		if err != nil {
			return nil, err
		}
		index, err := directory.FindTask(name)
		if err != nil {
			return nil, err
		}
		states, err := LoadObject[TaskStates](source, s.Tasks.States)
		if err != nil {
			return nil, err
		} else if index == 0 || index > len(states.States) {
			return nil, Errorf(CodeInvalidBlock, "task %s has index %d, expected 1 to %d", name, index,
				len(states.States))
		}
		if task, err = LoadObject[State](source, states.States[index-1]); err != nil {
			return nil, err
		}
	}
	view.SetTaskFields(task)
	return view, nil
}

// GetNextConfig returns the hash of the Config of the next round of the task whose view is s.
func (s *State) GetNextConfig(record *Governance) Hash {
	if s.Task == DefaultTask {
		return record.NextConfig
	}
	return cmp.Or(s.NextConfig, s.Config)
}

// ComputeReleaseTag returns 16 bits of the hash of the released model and the candidate, plus OverrideRound and 16 bits
// of Delay.Replacement.
func (s *State) ComputeReleaseTag() uint16 {
	hash, order := HashValue([]RoundModel{s.Release.Released, s.Release.Candidate.Model}), binary.BigEndian
	return order.Uint16(hash[:]) + uint16(s.Release.OverrideRound) + order.Uint16(s.Delay.Replacement[:])
}

// GetReleaseTag returns ComputeReleaseTag of the task with name, or 0 if it is unknown or removed. A unit that is
// not sampled needs LoadTask only after a change of the tag. directory is that of s.
func (s *State) GetReleaseTag(directory *TaskDirectory, name TaskName) uint16 {
	if name == DefaultTask {
		return s.ComputeReleaseTag()
	} else if index := slices.Index(directory.ListLiveTasks(), name); index >= 0 && index < len(s.Tasks.ReleaseTags) {
		return s.Tasks.ReleaseTags[index]
	}
	return 0
}

// ReleaseActions holds the proposals of a task's round that affect the release rule. Of two proposals of one kind,
// the later counts.
type ReleaseActions struct {
	_    struct{}     `cbor:",toarray"`
	Hold *HoldRelease `json:"hold"`
	// Forced is also the target of a rollback that discards the released round.
	Forced *RoundModel `json:"forced"`
	// ExplicitlyForced is the last ForceRelease action. From version 4, a rollback can restore it as Forced.
	ExplicitlyForced *RoundModel `json:"explicitly_forced"`
	// RollBack is nil if a replacement has followed it.
	RollBack   *RollBack `json:"roll_back"`
	IsReplaced bool      `json:"replaced"`
}

// PendingChanges is the ledger object with the proposals that await the end of an overdue round. It keeps every
// block that opens a round a starting point.
type PendingChanges struct {
	_ struct{} `cbor:",toarray"`
	// Model, unless nil, is the base model of the next round.
	Model          *ModelHashes   `json:"model"`
	ReleaseActions ReleaseActions `json:"release_actions"`
}

// AddTask starts the task Proposal.Task. It has at most one of BucketCount and Units; otherwise all units are eligible.
type AddTask struct {
	_      struct{}    `cbor:",toarray"`
	Config Config      `json:"config"`
	Model  ModelHashes `json:"model"`
	// Source becomes TaskSpec.Source. It has the schema of Config.
	Source *TaskName `json:"source"`
	// BucketCount requests that fraction of the BucketCount buckets. The chain allocates the lowest free range.
	BucketCount uint32 `json:"bucket_count"`
	// Units is strictly ascending.
	Units []PublicKey `json:"units"`
}

// SetTaskStatus pauses, resumes or removes the task Proposal.Task.
type SetTaskStatus struct {
	_      struct{}   `cbor:",toarray"`
	Status TaskStatus `json:"status"`
}

// IsPerTask reports whether a concerns the task Proposal.Task instead of the network.
func (a *Action) IsPerTask() bool {
	return a.IsChangingConfig() || a.SetEncoding != nil || a.RollBackModel != nil || a.HoldRelease != nil ||
		a.ForceRelease != nil || a.SetRetention != nil || a.AbandonRound != nil || a.AddTask != nil ||
		a.SetTaskStatus != nil || a.CancelReplacement != nil
}

// WithNetworkParameters returns c with those parameters of network that all tasks share. It returns c itself if they
// are equal. No other parameter constrains them, so the result is valid if both arguments are.
func (c *Config) WithNetworkParameters(network *Parameters) *Config {
	merged := *c
	p := &merged.Parameters
	p.RoundPeriod, p.MinRoundDuration = network.RoundPeriod, network.MinRoundDuration
	p.WriteQuorum, p.MinBlockInterval = network.WriteQuorum, network.MinBlockInterval
	p.ViewTimeout, p.MaxClockSkew = network.ViewTimeout, network.MaxClockSkew
	p.RepairDelay, p.AggregationTimeout = network.RepairDelay, network.AggregationTimeout
	p.TimeZone, p.HasPrivateStopNames = network.TimeZone, network.HasPrivateStopNames
	if HashValue(p) == HashValue(&c.Parameters) {
		return c
	}
	return &merged
}

// GetAggregationTimeout returns the time after the cutoff from which the next round opens without the tasks that
// await a model. The default leaves a quarter of the time after which the other tasks would lose a round number.
func (p *Parameters) GetAggregationTimeout() Milliseconds {
	return cmp.Or(p.AggregationTimeout, max(NewMilliseconds(5*time.Second), (p.RoundPeriod-p.MinRoundDuration)*3/4))
}
