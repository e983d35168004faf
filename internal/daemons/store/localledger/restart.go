package localledger

import (
	"context"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
)

// RestartOnChange runs task with the latest snapshot, and cancels and replaces it whenever
// getKey changes. The replacement does not wait for the cancelled task to return.
func RestartOnChange[K comparable](ctx context.Context, ledger *Ledger, getKey func(*chain.Snapshot) K,
	task func(context.Context, *chain.Snapshot),
) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for ctx.Err() == nil {
		snapshot := ledger.GetSnapshot()
		taskContext, cancel := context.WithCancel(ctx)
		tasks.Go(func() { task(taskContext, snapshot) })
		_, _ = ledger.WaitForSnapshot(ctx, func(next *chain.Snapshot) bool { return getKey(next) != getKey(snapshot) }) // Fails only with ctx.
		cancel()
	}
}

// GetRoundNumber is the key of a task that restarts in every round.
func GetRoundNumber(snapshot *chain.Snapshot) uint64 { return snapshot.State.Round.Number }
