package client

import (
	"context"

	"github.com/ciderlane/fedledger/protocol"
)

// loadedReplacement is the object with hash.
type loadedReplacement struct {
	hash protocol.Hash
	*protocol.DelayedReplacement
}

// GetDelayedReplacement returns the replacement that State.Delay announces in view, a view of t, or nil. Only the first
// call for a replacement sends a request. A unit that the next round samples makes it before SelectPrefetchFile.
func (t *Task) GetDelayedReplacement(ctx context.Context, view *View) (*protocol.DelayedReplacement, error) {
	delay := view.GetState().Delay
	if !delay.HasReplacement() {
		return nil, nil
	} else if loaded := t.replacement.Load(); loaded != nil && loaded.hash == delay.Replacement {
		return loaded.DelayedReplacement, nil
	}
	sources := t.sources.listForRead()
	replacement, err := fetchObject[protocol.DelayedReplacement](ctx, t.Client, sources, delay.Replacement, maxConfigSize)
	if err == nil {
		t.replacement.Store(&loadedReplacement{delay.Replacement, replacement})
	}
	return replacement, err
}
