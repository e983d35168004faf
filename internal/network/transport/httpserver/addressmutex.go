package httpserver

import (
	"context"
	"sync"
)

// AddressMutex is a mutex that the addresses of anonymous clients hold in turn, so the requests of one address
// delay another by one turn. All other callers count as one further address. The zero value is unlocked.
type AddressMutex struct {
	// slots holds a channel of capacity one for each *addressBucket, and one for the holder of the mutex.
	slots sync.Map
}

type holderSlotKey struct{}

// Lock waits for the turn of the request of ctx. It fails with the cause of ctx.
func (m *AddressMutex) Lock(ctx context.Context) (unlock func(), _ error) {
	var bucket *addressBucket
	if state, _ := ctx.Value(requestContextKey{}).(requestState); state.connection != nil && !state.connection.isAuthenticated.Load() {
		bucket = state.connection.bucket
	}
	addressSlot, err := m.acquireSlot(ctx, bucket)
	if err != nil {
		return nil, err
	}
	holderSlot, err := m.acquireSlot(ctx, holderSlotKey{})
	if err != nil {
		<-addressSlot
		return nil, err
	}
	return func() { <-holderSlot; <-addressSlot }, nil
}

func (m *AddressMutex) acquireSlot(ctx context.Context, key any) (chan struct{}, error) {
	value, _ := m.slots.LoadOrStore(key, make(chan struct{}, 1))
	select {
	case value.(chan struct{}) <- struct{}{}:
		return value.(chan struct{}), nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
