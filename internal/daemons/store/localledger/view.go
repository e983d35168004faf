package localledger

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
func (l *Ledger) GetSnapshot() *chain.Snapshot { return l.view.Load().Snapshot }

// Watch returns the current view, and a channel that is closed when it is replaced. While
// the local ledger catches up, consecutive views may be several rounds apart.
func (l *Ledger) Watch() (*View, <-chan struct{}) {
	view := l.view.Load()
	return view, view.replaced
}

// Subscribe calls onBlock, in order, for every block after the returned view. The view that
// includes the block is published first. onBlock must not block or call Subscribe.
// The results that stand for a skip to a snapshot have no Block, Manifest or Summaries.
func (l *Ledger) Subscribe(onBlock func(*chain.Result)) *View {
	l.publishMutex.Lock()
	defer l.publishMutex.Unlock()
	l.subscribers = append(l.subscribers, onBlock)
	return l.view.Load()
}

// WaitForSnapshot returns the first observed snapshot that satisfies isReady.
func (l *Ledger) WaitForSnapshot(ctx context.Context, isReady func(*chain.Snapshot) bool) (*chain.Snapshot, error) {
	for {
		view, replaced := l.Watch()
		if isReady(view.Snapshot) {
			return view.Snapshot, nil
		}
		if err := notify.WaitForChannel(ctx, replaced); err != nil {
			return nil, err
		}
	}
}

// FindUpdate returns the committed update of unit if round is the current round, else nil.
func (l *Ledger) FindUpdate(round uint64, unit protocol.PublicKey) *chain.Update {
	l.updatesMutex.RLock()
	defer l.updatesMutex.RUnlock()
	return l.updates[updateID{round: round, unit: unit}]
}

func (l *Ledger) logUnsupportedUpgrade(snapshot *chain.Snapshot) {
	if err := snapshot.Governance.Upgrade.CheckSupport(); err != nil {
		l.options.Logger.Error("this store needs a newer release", "error", err)
	}
}

func (l *Ledger) restoreView() {
	l.logUnsupportedUpgrade(l.chain.GetSnapshot())
	updates := slices.Clone(l.chain.ListUpdates())
	for index := range updates {
		l.updates[getUpdateID(updates[index].Certificate)] = &updates[index]
	}
	view := &View{Snapshot: l.chain.GetSnapshot(), replaced: make(chan struct{})}
	view.appendUpdates(updates)
	l.view.Store(view)
}

// publishView announces durable blocks.
func (l *Ledger) publishView(results []*chain.Result) {
	l.publishMutex.Lock()
	defer l.publishMutex.Unlock()
	previous := l.view.Load()
	view := &View{Updates: previous.Updates, updatesByTask: previous.updatesByTask, replaced: make(chan struct{})}
	l.updatesMutex.Lock()
	for _, result := range results {
		view.Snapshot = result.Snapshot
		view.appendUpdates(result.Updates)
		for index := range result.Updates {
			id := getUpdateID(result.Updates[index].Certificate)
			l.updates[id] = &result.Updates[index]
			l.wakeUpdateWaiter(id)
		}
		if result.HasOpenedRound {
			view.Updates, view.updatesByTask = nil, nil
			clear(l.updates)
		}
	}
	l.compareClocks(view.Snapshot)
	l.view.Store(view)
	l.updatesMutex.Unlock()
	close(previous.replaced)
	if view.Snapshot.Governance.Upgrade != previous.Snapshot.Governance.Upgrade {
		l.logUnsupportedUpgrade(view.Snapshot)
	}
	for _, result := range results {
		for _, onBlock := range l.subscribers {
			onBlock(result)
		}
	}
}
