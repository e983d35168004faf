package mirror

import (
	"context"
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// View is the state after the last durable block.
type View struct {
	Snapshot *chain.Snapshot
	// Updates holds the updates of the current round in commit order. Within a round, a
	// later view only appends.
	Updates []chain.Update

	updatesByTask map[protocol.TaskName][]chain.Update
	replaced      chan struct{}
}

type updateID struct {
	round uint64
	unit  protocol.PublicKey
}

func getUpdateID(certificate *protocol.AvailabilityCertificate) updateID {
	return updateID{round: certificate.Envelope.Envelope.Round, unit: certificate.Envelope.Envelope.Unit}
}

// GetSnapshot returns the snapshot of the current view.
func (m *Mirror) GetSnapshot() *chain.Snapshot { return m.view.Load().Snapshot }

// Watch returns the current view, and a channel that is closed when it is replaced. While
// the mirror catches up, consecutive views may be several rounds apart.
func (m *Mirror) Watch() (*View, <-chan struct{}) {
	view := m.view.Load()
	return view, view.replaced
}

// Subscribe calls onBlock, in order, for every block after the returned view. The view that
// includes the block is published first. onBlock must not block or call Subscribe.
// The results that stand for a skip to a snapshot have no Block, Manifest or Summaries.
func (m *Mirror) Subscribe(onBlock func(*chain.Result)) *View {
	m.publishMutex.Lock()
	defer m.publishMutex.Unlock()
	m.subscribers = append(m.subscribers, onBlock)
	return m.view.Load()
}

// WaitForSnapshot returns the first observed snapshot that satisfies isReady.
func (m *Mirror) WaitForSnapshot(ctx context.Context, isReady func(*chain.Snapshot) bool) (*chain.Snapshot, error) {
	for {
		view, replaced := m.Watch()
		if isReady(view.Snapshot) {
			return view.Snapshot, nil
		}
		if err := notify.WaitForChannel(ctx, replaced); err != nil {
			return nil, err
		}
	}
}

// FindUpdate returns the committed update of unit if round is the current round, else nil.
func (m *Mirror) FindUpdate(round uint64, unit protocol.PublicKey) *chain.Update {
	m.updatesMutex.RLock()
	defer m.updatesMutex.RUnlock()
	return m.updates[updateID{round: round, unit: unit}]
}

func (m *Mirror) logUnsupportedUpgrade(snapshot *chain.Snapshot) {
	if err := snapshot.Governance.Upgrade.CheckSupport(); err != nil {
		m.options.Logger.Error("this store needs a newer release", "error", err)
	}
}

func (m *Mirror) restoreView() {
	m.logUnsupportedUpgrade(m.chain.GetSnapshot())
	updates := slices.Clone(m.chain.ListUpdates())
	for index := range updates {
		m.updates[getUpdateID(updates[index].Certificate)] = &updates[index]
	}
	view := &View{Snapshot: m.chain.GetSnapshot(), replaced: make(chan struct{})}
	view.appendUpdates(updates)
	m.view.Store(view)
}

// publishView announces durable blocks.
func (m *Mirror) publishView(results []*chain.Result) {
	m.publishMutex.Lock()
	defer m.publishMutex.Unlock()
	previous := m.view.Load()
	view := &View{Updates: previous.Updates, updatesByTask: previous.updatesByTask, replaced: make(chan struct{})}
	m.updatesMutex.Lock()
	for _, result := range results {
		view.Snapshot = result.Snapshot
		view.appendUpdates(result.Updates)
		for index := range result.Updates {
			id := getUpdateID(result.Updates[index].Certificate)
			m.updates[id] = &result.Updates[index]
			m.wakeUpdateWaiter(id)
		}
		if result.HasOpenedRound {
			view.Updates, view.updatesByTask = nil, nil
			clear(m.updates)
		}
	}
	m.compareClocks(view.Snapshot)
	m.view.Store(view)
	m.updatesMutex.Unlock()
	close(previous.replaced)
	if view.Snapshot.Governance.Upgrade != previous.Snapshot.Governance.Upgrade {
		m.logUnsupportedUpgrade(view.Snapshot)
	}
	for _, result := range results {
		for _, onBlock := range m.subscribers {
			onBlock(result)
		}
	}
}
