package mirror

import (
	"context"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// deliverLocalBlocks applies blocks of a damaged copy as those of any other source.
func (m *Mirror) deliverLocalBlocks(ctx context.Context, blocks []*protocol.CommittedBlock) error {
	ctx, origin := m.newSource(ctx, transport.Target{URL: "damaged copy of the ledger database"})
	defer origin.disconnect(nil)
	for _, block := range blocks {
		if err := m.deliverItem(ctx, origin, httpapi.FeedItem{Block: block}, len(protocol.Encode(block))); err != nil {
			return err
		}
	}
	return origin.waitUntilApplied(ctx)
}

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
