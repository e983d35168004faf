package testhistory

import (
	"math"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

// NewMetricsHistory returns a history whose default task has 16 metrics in rounds 1 and 2, and then 2. Round 2 has an
// excluded update, round 3 is void, and numbers are skipped after round 4. The task "other" has the same 2 metrics, and
// is overdue once.
func NewMetricsHistory() *History {
	config := testchain.NewConfig(9)
	config.Parameters.Metrics = testchain.NewMetricSpecs(protocol.MaxMetricCount)
	h := New(testchain.Options{UnitCount: 30, Config: config})
	h.AppendRounds(1)
	changed := *config
	changed.Parameters.Metrics = testchain.NewMetricSpecs(2)
	h.AppendRound(Round{
		Proposals: []protocol.Action{{ChangeParameters: &changed.Parameters}},
		EditBlob: func(position int, _ protocol.PublicKey, blob []byte) {
			if position == 1 {
				copy(blob, []byte{math.MaxUint8, math.MaxUint8, math.MaxInt8})
			}
		},
	})
	h.AppendRound(Round{UpdateCount: 1})
	h.AppendNext(h.SignAddTask("other", protocol.AddTask{Config: changed, Model: h.AddZeroModel(&config.Schema)}))
	h.AppendRound(Round{PublicationDelay: 25_000})
	h.AppendRounds(2)
	h.AppendRound(Round{DelayedTasks: []protocol.TaskName{"other"}})
	h.AppendRounds(2)
	return h
}

// RemoveTask commits the removal of the task with name, which ends with the open round.
func (h *History) RemoveTask(name protocol.TaskName) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.AppendNext(h.SelectTask(name).SignTaskStatus(protocol.TaskRemoved))
}
