package client

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/ciderlane/fedledger/protocol"
)

// Task is a Client whose views, summaries, manifests, blobs and models are those of one task. All tasks of a Client
// share its verified head, connections and stored state, and the methods of the Client itself read the task
// "default". A Task is safe for concurrent use.
type Task struct {
	*Client
	name protocol.TaskName
	// view is the result of LoadView with the greatest height, and syncedView that of the latest sync. Both may be nil.
	view, syncedView atomic.Pointer[View]
	// replacement is the last result of GetDelayedReplacement, or nil.
	replacement atomic.Pointer[loadedReplacement]
}

// SelectTask returns the task with name. It sends no request, so an unknown name fails the first read.
func (c *Client) SelectTask(name protocol.TaskName) *Task { return &Task{Client: c, name: name} }

// GetName returns the argument of SelectTask.
func (t *Task) GetName() protocol.TaskName { return t.name }

// NewObjectSource returns GetObject as the source for the functions of package protocol that load objects.
func (c *Client) NewObjectSource(ctx context.Context) protocol.ObjectSource {
	return func(hash protocol.Hash) ([]byte, error) { return c.GetObject(ctx, hash) }
}

// ListTasks returns every task that the network of view has had.
func (c *Client) ListTasks(ctx context.Context, view *View) (*protocol.TaskDirectory, error) {
	state := &view.Head.Last.State
	return state.LoadTaskDirectory(c.eligibility.newSource(state, c.NewObjectSource(ctx)))
}

// LoadView returns view, which may be that of any task, with the state and the last summary of t. An error for an
// unknown task has the code protocol.CodeNotFound.
func (t *Task) LoadView(ctx context.Context, view *View) (*View, error) {
	previous, network := t.view.Load(), view.getNetworkView()
	if previous != nil && previous.getNetworkView() == network {
		return previous, nil
	}
	if t.name != protocol.DefaultTask || network.GetState().HasTasks() {
		state, err := t.loadState(ctx, network.GetState())
		if err != nil {
			return nil, err
		}
		view = new(*network)
		view.network, view.taskState = network, state
		if view.LastSummary, err = t.loadLastSummary(ctx, state, network, previous); err != nil {
			return nil, err
		}
	} else {
		view = network
	}
	for (previous == nil || previous.GetHeight() <= view.GetHeight()) && !t.view.CompareAndSwap(previous, view) {
		previous = t.view.Load()
	}
	return view, nil
}

// loadState returns the view of t in state, which a header commits to.
func (t *Task) loadState(ctx context.Context, state *protocol.State) (*protocol.State, error) {
	return state.LoadTask(t.name, func(hash protocol.Hash) ([]byte, error) {
		if hash == state.Tasks.Directory {
			return t.eligibility.newSource(state, t.NewObjectSource(ctx))(hash)
		}
		return t.GetObject(ctx, hash)
	})
}

// loadLastSummary downloads the last summary of state unless one of views, which may be nil, has it.
func (t *Task) loadLastSummary(ctx context.Context, state *protocol.State, views ...*View) (*protocol.Summary, error) {
	for _, view := range views {
		if view != nil && view.GetState().LastSummary == state.LastSummary {
			return view.LastSummary, nil
		}
	}
	if state.SummaryCount == 0 {
		return nil, nil
	}
	return GetTypedObject[protocol.Summary](ctx, t.Client, state.LastSummary)
}

// CheckRound fails with protocol.CodeNotFound if t, which has view, was removed before round.
func (t *Task) CheckRound(ctx context.Context, view *View, round uint64) error {
	if view.GetRound().Phase != protocol.PhaseIdle {
		return nil
	}
	directory, err := t.ListTasks(ctx, view)
	if err != nil {
		return err
	}
	index, err := directory.FindTask(t.name)
	if err != nil {
		return err
	}
	return directory.Tasks[index].CheckRound(view.GetState(), round)
}

// GetView returns the latest view that a method of t has loaded, or nil.
func (t *Task) GetView() *View { return t.view.Load() }

// requireView returns the view of t at the latest head, after a Sync if there is none.
func (t *Task) requireView(ctx context.Context) (*View, error) {
	view, err := t.Client.requireView(ctx)
	if err != nil {
		return nil, err
	}
	return t.LoadView(ctx, view)
}

// Sync is Client.Sync for t. Previous is the view of the previous sync of t.
func (t *Task) Sync(ctx context.Context) (*SyncResult, error) {
	return t.convertSync(ctx, t.Client.Sync)
}

// SyncAll is Client.SyncAll for t.
func (t *Task) SyncAll(ctx context.Context) (*SyncResult, error) {
	return t.convertSync(ctx, t.Client.SyncAll)
}

// WaitForRound is Client.WaitForRound for t. afterRound counts the rounds of the network, so the result has a lower
// round number while t still aggregates an earlier round.
func (t *Task) WaitForRound(ctx context.Context, afterRound uint64) (*SyncResult, error) {
	return t.convertSync(ctx, func(ctx context.Context) (*SyncResult, error) {
		return t.Client.WaitForRound(ctx, afterRound)
	})
}

// convertSync returns the result of advanceView with the views and the verified summaries of t.
func (t *Task) convertSync(ctx context.Context, advanceView func(context.Context) (*SyncResult, error),
) (*SyncResult, error) {
	previous := t.syncedView.Load()
	result, err := advanceView(ctx)
	if err != nil {
		return nil, err
	}
	view, err := t.LoadView(ctx, result.View)
	if err != nil {
		return nil, err
	}
	converted := &SyncResult{View: view, Previous: previous, ComparedCount: result.ComparedCount, Failures: result.Failures}
	state, known := view.GetState(), result.Summaries
	start := max(1, state.SummaryCount) - 1
	if previous != nil {
		start = min(previous.GetState().SummaryCount, state.SummaryCount)
	}
	if start+1 == state.SummaryCount {
		known = []protocol.Summary{*view.LastSummary}
	}
	var verified summaryRange
	err = t.visitSummaries(ctx, t.sources.listForRead(), state, start, known, &verified, func([]protocol.Summary) {})
	if err == nil && previous != nil && start == previous.GetState().SummaryCount {
		err = markInvalid(protocol.CheckHash(fmt.Sprint("summary of task ", t.name, " that precedes the new ones"),
			verified.startHash, previous.GetState().LastSummary))
	}
	if err != nil {
		return nil, err
	}
	t.syncedView.Store(view)
	converted.SummaryCount, converted.Summaries = verified.endCount-verified.startCount, verified.newest
	return converted, nil
}

// ListLastSummaries returns the last count summaries of view, but at most 1,024, oldest first.
func (c *Client) ListLastSummaries(ctx context.Context, view *View, count int) ([]protocol.Summary, error) {
	var verified summaryRange
	state := view.GetState()
	start := state.SummaryCount - min(state.SummaryCount, uint64(min(count, maxResultSummaries)))
	err := c.visitSummaries(ctx, c.sources.listForRead(), state, start, nil, &verified, func([]protocol.Summary) {})
	return verified.newest, err
}

// GetModel is Client.GetModel for a file that expires under the retention of t.
func (t *Task) GetModel(ctx context.Context, file ModelFile) ([]byte, error) {
	file.task = t.name
	return t.Client.GetModel(ctx, file)
}

// DownloadModel is Client.DownloadModel for a file that expires under the retention of t.
func (t *Task) DownloadModel(ctx context.Context, file ModelFile, destination io.WriterAt) (int64, error) {
	file.task = t.name
	return t.Client.DownloadModel(ctx, file, destination)
}

// GetSummary is Task.GetSummary for the task "default".
func (c *Client) GetSummary(ctx context.Context, round uint64) (*protocol.Summary, error) {
	return c.SelectTask(protocol.DefaultTask).GetSummary(ctx, round)
}

// GetManifest is Task.GetManifest for the task "default".
func (c *Client) GetManifest(ctx context.Context, round uint64) (*protocol.Manifest, error) {
	return c.SelectTask(protocol.DefaultTask).GetManifest(ctx, round)
}

// GetRoundModel is Task.GetRoundModel for the task "default".
func (c *Client) GetRoundModel(ctx context.Context, round uint64) (protocol.RoundModel, error) {
	return c.SelectTask(protocol.DefaultTask).GetRoundModel(ctx, round)
}

// FindModelRound is Task.FindModelRound for the task of view.
func (c *Client) FindModelRound(ctx context.Context, view *View, model protocol.RoundModel) (uint64, bool, error) {
	return c.SelectTask(view.GetState().Task).FindModelRound(ctx, view, model)
}

// GetBlob is Task.GetBlob for the task "default".
func (c *Client) GetBlob(ctx context.Context, round uint64, update *protocol.CommittedUpdate, buffer []byte) error {
	return c.SelectTask(protocol.DefaultTask).GetBlob(ctx, round, update, buffer)
}

// ExplainUpdate is Task.ExplainUpdate for the task that sampled unit in round.
func (c *Client) ExplainUpdate(ctx context.Context, round uint64, unit protocol.PublicKey) (*Explanation, error) {
	view, err := c.requireView(ctx)
	if err != nil {
		return nil, err
	}
	name := protocol.DefaultTask
	if view.GetState().HasTasks() {
		state, err := c.findStateOfRound(ctx, view, round)
		if err != nil {
			return nil, err
		} else if state.Round.Number == round {
			if name, _, err = state.FindSampledTask(unit, c.NewObjectSource(ctx)); err != nil {
				return nil, err
			}
		}
	}
	return c.SelectTask(name).ExplainUpdate(ctx, round, unit)
}

// findStateOfRound returns the state of the first block of view whose round number is at least round, or else the last.
func (c *Client) findStateOfRound(ctx context.Context, view *View, round uint64) (*protocol.State, error) {
	low, high, state := uint64(0), view.GetHeight(), view.GetState()
	for low < high && state.Round.Number > round {
		middle := (low + high) / 2
		proof, err := c.GetHeader(ctx, middle)
		if err != nil {
			return nil, err
		} else if proof.State.Round.Number >= round {
			high, state = middle, &proof.State
		} else {
			low = middle + 1
		}
	}
	return state, nil
}

func (c *Client) convertExpiry(ctx context.Context, path string, err error, isClaimed bool,
	isExpired func(*protocol.State) bool,
) error {
	return c.SelectTask(protocol.DefaultTask).convertExpiry(ctx, path, err, isClaimed, isExpired)
}

// listOwnProposals is ListProposals without those for other tasks.
func (t *Task) listOwnProposals(ctx context.Context, start, end uint64) ([]ProposalRecord, error) {
	records, err := t.ListProposals(ctx, start, end)
	return slices.DeleteFunc(records, func(record ProposalRecord) bool { return record.Task != t.name }), err
}
