package localledger

import (
	"context"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/ledgersync"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// deliverLocalBlocks applies blocks of a damaged copy as those of any other source.
func (l *Ledger) deliverLocalBlocks(ctx context.Context, blocks []*protocol.CommittedBlock) error {
	ctx, origin := l.newSource(ctx, transport.Target{URL: "damaged copy of the ledger database"})
	defer origin.disconnect(nil)
	for _, block := range blocks {
		if err := l.deliverItem(ctx, origin, httpapi.FeedItem{Block: block}, len(protocol.Encode(block))); err != nil {
			return err
		}
	}
	return origin.waitUntilApplied(ctx)
}

// executeWrite runs a write of the syncer, and continues from the new last block if there is one.
func (l *Ledger) executeWrite(write ledgersync.Write) error {
	if hasAdvanced, err := write(); err != nil || !hasAdvanced {
		return err
	}
	if err := l.loadChain(); err != nil {
		return err
	}
	l.publishSkippedView()
	l.skips.Broadcast()
	return l.publishHead()
}

// publishSkippedView announces the chain as if one block had opened its round and another had
// committed all its updates.
func (l *Ledger) publishSkippedView() {
	previous, snapshot := l.view.Load(), l.chain.GetSnapshot()
	updates := l.chain.ListUpdates()
	isNewRound := snapshot.State.Round.Number != previous.Snapshot.State.Round.Number
	if !isNewRound {
		updates = updates[len(previous.Updates):]
	}
	l.publishView([]*chain.Result{{Snapshot: snapshot, HasOpenedRound: isNewRound}, {Snapshot: snapshot, Updates: updates}})
}
