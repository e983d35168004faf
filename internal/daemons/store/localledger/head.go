package localledger

import (
	"context"
	"errors"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/ledgerdb"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Head is the largest checkpoint with five signatures, encoded once for all readers.
type Head struct {
	// Value is nil until the local ledger has a checkpoint.
	Value *protocol.Head
	// Encoded is the encoding of Value, and Note its checkpoint as a C2SP signed note.
	Encoded, Note []byte

	// Each channel is closed by the first later head that differs in that respect, so a
	// waiter wakes only for the change that it needs.
	replaced, phaseChanged, roundChanged chan struct{}
}

func newEmptyHead() *Head {
	return &Head{replaced: make(chan struct{}), phaseChanged: make(chan struct{}), roundChanged: make(chan struct{})}
}

// GetSize returns the size of the checkpoint, or zero if there is none.
func (h *Head) GetSize() uint64 {
	if h.Value == nil {
		return 0
	}
	return h.Value.Checkpoint.Checkpoint.Size
}

// GetState returns the state after the last block, or the zero state if there is none.
func (h *Head) GetState() *protocol.State {
	if h.Value == nil {
		return &protocol.State{}
	}
	return &h.Value.Last.State
}

// GetHead returns the current head, which is never nil.
func (l *Ledger) GetHead() *Head { return l.head.Load() }

// publishHead announces the checkpoint of the database if it is new.
func (l *Ledger) publishHead() error {
	db, previous := l.options.DB, l.GetHead()
	signed := db.GetCheckpoint()
	if signed == nil || signed.Checkpoint.Size <= previous.GetSize() {
		return nil
	}
	value, err := db.BuildHead(signed)
	if errors.Is(err, ledgerdb.ErrIncomplete) { // The first checkpoint after the rebuild replaces this one.
		return nil
	} else if err != nil {
		return err
	}
	signers := db.GetValidatorHistory().GetSigners(value.Last.Header.Height)
	head := *previous
	head.Value, head.Encoded = value, protocol.Encode(value)
	head.Note = checkpoint.FormatNote(l.options.Network.ID, signed, &signers.Keys)
	round, previousRound := &head.GetState().Round, &previous.GetState().Round
	changes := []*chan struct{}{&head.replaced}
	if round.Number != previousRound.Number {
		changes = append(changes, &head.phaseChanged, &head.roundChanged)
	} else if round.Phase != previousRound.Phase {
		changes = append(changes, &head.phaseChanged)
	}
	for _, channel := range changes {
		defer close(*channel) // Runs after the new head is visible.
		*channel = make(chan struct{})
	}
	l.head.Store(&head)
	return nil
}

// WaitForRound returns the first head with a round number above afterRound, or the current
// head when ctx is done.
func (l *Ledger) WaitForRound(ctx context.Context, afterRound uint64) *Head {
	for {
		head := l.GetHead()
		if head.GetState().Round.Number > afterRound {
			return head
		}
		if notify.WaitForChannel(ctx, head.roundChanged) != nil {
			return l.GetHead()
		}
	}
}

// WaitForUpdate waits for a head that decides the update of unit in round. The location is
// nil if the head proves that the round closed without it. If ctx ends first, the error has
// protocol.CodeNotYetAvailable.
func (l *Ledger) WaitForUpdate(ctx context.Context, round uint64, unit protocol.PublicKey) (*Head, *ledgerdb.UpdateLocation, error) {
	id := updateID{round: round, unit: unit}
	committed := l.addUpdateWaiter(id)
	defer l.removeUpdateWaiter(id)
	for {
		// The head is read first, so the database is at least as recent.
		head := l.GetHead()
		location, err := l.options.DB.FindUpdate(round, unit)
		headChanged := head.phaseChanged
		switch {
		case err == nil && location.Height < head.GetSize():
			return head, &location, nil
		case err == nil:
			committed, headChanged = nil, head.replaced
		case protocol.GetErrorCode(err) != protocol.CodeNotFound:
			return nil, nil, err
		case head.Value != nil && head.GetState().Round.IsClosed(round):
			return head, nil, nil
		}
		select {
		case <-committed:
		case <-headChanged:
		case <-ctx.Done():
			return nil, nil, protocol.Errorf(protocol.CodeNotYetAvailable,
				"checkpoint of size %d has neither an update of unit %s in round %d nor the cutoff", head.GetSize(), unit, round)
		}
	}
}

// updateWaiter is shared by the requests that wait for one update.
type updateWaiter struct {
	committed      chan struct{}
	referenceCount int
}

func (l *Ledger) addUpdateWaiter(id updateID) <-chan struct{} {
	l.updatesMutex.Lock()
	defer l.updatesMutex.Unlock()
	waiter := l.updateWaiters[id]
	if waiter == nil {
		waiter = &updateWaiter{committed: make(chan struct{})}
		l.updateWaiters[id] = waiter
	}
	waiter.referenceCount++
	return waiter.committed
}

func (l *Ledger) removeUpdateWaiter(id updateID) {
	l.updatesMutex.Lock()
	defer l.updatesMutex.Unlock()
	waiter := l.updateWaiters[id]
	waiter.referenceCount--
	if waiter.referenceCount == 0 {
		delete(l.updateWaiters, id)
	}
}

// wakeUpdateWaiter requires updatesMutex. The chain commits each update once.
func (l *Ledger) wakeUpdateWaiter(id updateID) {
	if waiter := l.updateWaiters[id]; waiter != nil {
		close(waiter.committed)
	}
}
