package server

import (
	"context"
	"sync"

	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
)

// loadingCache holds values that are costly to compute. The zero value is ready, and it is safe for
// concurrent use.
type loadingCache[Key comparable, Value any] struct {
	values sync.Map
	// loadMutex limits the requests for uncached values to one core, and guards keys.
	loadMutex httpserver.AddressMutex
	// keys is in order of loading.
	keys []Key
}

// getValue returns the cached result of load for key. It keeps the last maxCount successful results.
// ctx is that of the request, whose address waits for its turn, or else never ends.
func (c *loadingCache[Key, Value]) getValue(ctx context.Context, key Key, maxCount int, load func() (Value, error)) (value Value, _ error) {
	if value, isCached := c.values.Load(key); isCached {
		return value.(Value), nil
	}
	unlock, err := c.loadMutex.Lock(ctx)
	if err != nil {
		return value, err
	}
	defer unlock()
	if value, isCached := c.values.Load(key); isCached {
		return value.(Value), nil
	}
	value, err = load()
	if err != nil {
		return value, err
	}
	c.values.Store(key, value)
	if c.keys = append(c.keys, key); len(c.keys) > maxCount {
		c.values.Delete(c.keys[0])
		c.keys = c.keys[1:]
	}
	return value, nil
}
