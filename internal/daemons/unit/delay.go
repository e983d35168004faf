package unit

import (
	"context"
	"encoding/binary"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// waitForDelaySlot reports whether the unit may download the model that the delay in view announces, and otherwise
// schedules that. The units start evenly over the first half of a delay, which leaves the last one the other half.
func (t *task) waitForDelaySlot(view *client.View) bool {
	delay := view.GetState().Delay
	hash := protocol.HashValue([]any{t.GetPublicKey(), t.name, delay.Replacement})
	startCount := binary.BigEndian.Uint32(hash[:]) % max(1, (delay.Rounds+1)/2)
	elapsedCount := delay.Rounds - delay.RemainingRounds
	if t.delayGovernance = (protocol.Hash{}); elapsedCount < startCount {
		t.delayGovernance = view.GetState().Governance
		t.scheduleBackgroundWork(t.getCurrentRound() + uint64(startCount-elapsedCount))
	}
	return elapsedCount >= startCount
}

// fetchDelayedBase works on the frozen base of a delayed replacement until the unit learns of the next round, in
// which a prefetch goes first.
func (t *task) fetchDelayedBase(ctx context.Context, view *client.View) error {
	if !view.GetState().Delay.HasReplacement() || !t.waitForDelaySlot(view) {
		return nil
	}
	round := view.GetNetworkRound()
	ctx, cancel := context.WithTimeout(ctx, round.GetDuration())
	defer cancel()
	t.onHead.Store(new(func(state *protocol.State) {
		if state.Round.Number > round.Number {
			cancel()
		}
	}))
	replacement, err := t.client.GetDelayedReplacement(ctx, view)
	if err == nil {
		err = t.fetchNamedBase(ctx, replacement.Model.FrozenBase, replacement.Config)
	}
	if err != nil && ctx.Err() != nil {
		t.logger.Info("download of the next model continues in the next round", "cause", err)
		t.scheduleBackgroundWork(0)
		return nil
	}
	return err
}
