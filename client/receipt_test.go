package client

import (
	"errors"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// A concurrent sync may learn of a validator change after a receipt was verified without it.
func TestCheckpointOfRetiredValidatorsIsNotStored(t *testing.T) {
	ledger := newTestLedger()
	retiredKeys := slices.Clone(ledger.ValidatorKeys)
	ledger.AppendNext(ledger.SignDepotReplacement(0, "successor"))
	change := ledger.AppendCutoff().Snapshot
	transition, head := ledger.GetTransition(change.Header.Height), ledger.GetHead(change.Header.Height+1)
	c := testutil.RequireValue(Open(ledger.Network, Options{}))
	c.publishView(&View{Head: *head, Checkpoint: head.Checkpoint, Transitions: []protocol.Transition{*transition}, Roster: *change.Roster})

	storedSize := change.Header.Height + 1
	ledger.AppendNext()
	signed := ledger.SignCheckpoint(storedSize + 1)
	signed.Signatures = testchain.SignMessage(retiredKeys, 0b11111, signed.Checkpoint.BuildMessage(ledger.Network.ID))
	proof := testutil.RequireValue(checkpoint.ProveConsistency(storedSize, storedSize+1, &ledger.Log))
	err := c.adoptCheckpoint(t.Context(), source{}, nil, &Statement{Checkpoint: *signed}, proof)
	if actual := c.GetView().Checkpoint.Checkpoint.Size; !errors.Is(err, ErrVerification) || actual != storedSize {
		t.Fatalf("error is %v and the stored size is %d, expected a verification failure and size %d", err, actual, storedSize)
	}
}
