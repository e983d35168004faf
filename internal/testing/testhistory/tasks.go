package testhistory

import (
	"math/rand/v2"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// AddTask commits the task with name, which starts from zeros with a model of elementCount parameters.
func (h *History) AddTask(name protocol.TaskName, sampleSize, elementCount int, bucketCount uint32) {
	config := testchain.NewConfig(sampleSize)
	config.Schema.Tensors[0].Shape = []uint32{uint32(elementCount)}
	action := protocol.AddTask{Config: *config, Model: h.AddZeroModel(&config.Schema), BucketCount: bucketCount}
	h.AppendNext(h.SignAddTask(name, action))
}

// ListTaskSummaries returns every summary of task by index.
func (h *History) ListTaskSummaries(task protocol.TaskName) (summaries []protocol.Summary) {
	for _, result := range h.Results {
		if selected := result.SelectTask(task); selected != nil {
			summaries = append(summaries, selected.Summaries...)
		}
	}
	return summaries
}

// FirstDelaySeed is the lowest seed whose NewRandomTaskHistory has delayed replacements and tasks.
const FirstDelaySeed = 100

// NewRandomTaskHistory returns roundCount rounds in which random proposals add and govern tasks, and in which tasks
// are void, overdue and idle. It starts in version 4 if seed is odd.
func NewRandomTaskHistory(seed uint64, roundCount int) *History {
	random := rand.New(rand.NewPCG(seed, 1))
	h := New(testchain.Options{Version: protocol.Version5 - seed%2, UnitCount: 40, Config: testchain.NewConfig(4)})
	if seed%2 == 1 {
		h.AppendUpgrade()
	}
	h.AppendRounds(1)
	h.AddTask("second", 3, 500, protocol.BucketCount/3)
	h.DrawsDelays = seed >= FirstDelaySeed
	var delayedTasks []protocol.TaskName
	for range roundCount {
		for range random.IntN(4) {
			entry := h.DrawTaskProposal(random, func(config *protocol.Config) protocol.ModelHashes {
				return h.AddZeroModel(&config.Schema)
			})
			if h.Chain.CheckEntry(&entry, h.Chain.GetSnapshot().Header.Time+1) == nil {
				h.AppendNext(entry)
			}
		}
		if names := h.Chain.GetSnapshot().ListTaskNames(); random.IntN(2) == 0 {
			delayedTasks = []protocol.TaskName{names[random.IntN(len(names))]}[:random.IntN(2)]
		}
		round := Round{
			IsEmpty: random.IntN(8) == 0, DelayedTasks: delayedTasks, Score: protocol.Score(random.IntN(3) * 13),
			PublicationDelay: protocol.Milliseconds(random.IntN(6) / 5 * 30_000), UpdatesPerBlock: 10,
		}
		if random.IntN(3) == 0 {
			round.UpdateCount = 1 + random.IntN(3)
		}
		h.AppendRound(round)
	}
	return h
}

// AppendOverdueRollbacks commits a rollback of task, which is open, in each of two rounds of the network while the task
// awaits one model. The second replaces the first.
func (h *History) AppendOverdueRollbacks(name protocol.TaskName) {
	task := h.SelectTask(name)
	view := task.GetView()
	target := protocol.RollBack{Model: view.GetTaskSpec().Initial.Model, Schema: view.Config.Schema.HashWithoutEncodings()}
	for range 2 {
		h.AppendNext(task.SignProposal(protocol.Action{RollBackModel: &target}))
		h.AppendRound(Round{DelayedTasks: []protocol.TaskName{name}})
	}
	h.AppendRounds(1)
}
