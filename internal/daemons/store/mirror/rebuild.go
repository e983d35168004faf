package mirror

import (
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
)

// executeWrite runs a write of the syncer, and continues from the new last block if there is one.
func (m *Mirror) executeWrite(write ledgersync.Write) error {
	if hasAdvanced, err := write(); err != nil || !hasAdvanced {
		return err
	}
	if err := m.loadChain(); err != nil {
		return err
	}
	m.publishSkippedView()
	m.skips.Broadcast()
	return m.publishHead()
}

// publishSkippedView announces the chain as if one block had opened its round and another had
// committed all its updates.
func (m *Mirror) publishSkippedView() {
	previous, snapshot := m.view.Load(), m.chain.GetSnapshot()
	updates := m.chain.ListUpdates()
	isNewRound := snapshot.State.Round.Number != previous.Snapshot.State.Round.Number
	if !isNewRound {
		updates = updates[len(previous.Updates):]
	}
	m.publishView([]*chain.Result{{Snapshot: snapshot, HasOpenedRound: isNewRound}, {Snapshot: snapshot, Updates: updates}})
}
