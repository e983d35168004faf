package unit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// errOutcomeUnknown reports an update that may be saved, although the unit has no receipt.
var errOutcomeUnknown = errors.New("the outcome of the update is not known yet")

// addUnresolvedRound records that the update of round, if the unit sent one, has no known outcome.
func (d *Daemon) addUnresolvedRound(round uint64) error {
	if rounds := d.defaultTask.state.UnresolvedRounds; round > 0 && !slices.Contains(rounds, round) && !d.files.hasReceipt(round) {
		d.defaultTask.state.UnresolvedRounds = slices.Concat(rounds[max(0, len(rounds)+1-maxUnresolvedCount):], []uint64{round})
	}
	return d.defaultTask.writeState()
}

// resolveOutcomes fetches the receipt or the denial of each unresolved round that is closed. It stops at
// the first failure, and moves that round to the end.
func (d *Daemon) resolveOutcomes(ctx context.Context) {
	currentRound := d.client.GetView().GetRound().Number
	for _, round := range d.defaultTask.state.UnresolvedRounds {
		if round >= currentRound {
			continue
		}
		err := d.resolveOutcome(ctx, round)
		if ctx.Err() != nil && errors.Is(err, errOutcomeUnknown) {
			return
		}
		d.defaultTask.state.UnresolvedRounds = slices.DeleteFunc(slices.Clone(d.defaultTask.state.UnresolvedRounds), func(other uint64) bool { return other == round })
		if errors.Is(err, errOutcomeUnknown) {
			if currentRound-round < maxUnresolvedRounds {
				d.defaultTask.state.UnresolvedRounds = append(d.defaultTask.state.UnresolvedRounds, round)
			}
			return
		}
	}
}

func (d *Daemon) resolveOutcome(ctx context.Context, round uint64) error {
	if d.files.hasReceipt(round) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, minOutcomeTimeout)
	defer cancel()
	receipt, err := d.client.WaitForOutcome(ctx, round, d.GetPublicKey())
	if !errors.Is(err, client.ErrRoundClosed) {
		err = d.storeReceipt(receipt, err)
	}
	name := protocol.DefaultTask
	if receipt != nil {
		name = receipt.Certificate.Envelope.Envelope.Task
	}
	d.recordOutcome(round, name, err)
	return err
}

// storeReceipt saves the result of a request for a receipt. It fails with errOutcomeUnknown.
func (d *Daemon) storeReceipt(receipt *protocol.Receipt, err error) error {
	if err == nil {
		if err = d.files.writeReceipt(receipt); err != nil {
			err = fmt.Errorf("update is saved, but its receipt could not be stored: %w", err)
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errOutcomeUnknown, err)
	}
	return nil
}
