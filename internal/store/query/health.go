package query

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/chain"
	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/internal/transport"
)

// DepotHealth holds what the stores of one depot report about themselves.
type DepotHealth struct {
	Name   string        `json:"name"`
	Stores []StoreHealth `json:"stores"`
}

// StoreHealth is the condition of one store. Status is nil without a valid response.
type StoreHealth struct {
	Name   string          `json:"name"`
	Health httpapi.Health  `json:"health"`
	Status *httpapi.Status `json:"status,omitempty"`
}

// HealthCollector requests the status of every store on behalf of browsers, which cannot
// pin the stores' keys. It sends no request while nobody reads, and is safe for concurrent use.
type HealthCollector struct {
	GetSnapshot func() *chain.Snapshot
	// FetchStatus returns the body of httpapi.PathStatus at store.
	FetchStatus func(ctx context.Context, store peers.Peer) ([]byte, error)

	mutex      sync.Mutex
	depots     []DepotHealth
	expiryTime time.Time
}

// NewHealthCollector returns a collector that reaches the stores through pool.
func NewHealthCollector(getSnapshot func() *chain.Snapshot, pool *peers.Pool) *HealthCollector {
	return &HealthCollector{GetSnapshot: getSnapshot, FetchStatus: func(ctx context.Context, store peers.Peer) ([]byte, error) {
		if !pool.IsLive(store) { // A request would delay every reader by healthTimeout.
			return nil, fmt.Errorf("store %q of depot %d fails its probes", store.Name, store.DepotIndex)
		}
		return pool.Fetch(ctx, store, peers.Control, transport.Request{Path: httpapi.PathStatus}, httpapi.MaxProofSize)
	}}
}

// ListDepots returns the depots by index. The caller must not modify the result.
func (c *HealthCollector) ListDepots() []DepotHealth {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().After(c.expiryTime) {
		c.depots = c.collectHealth()
		c.expiryTime = time.Now().Add(healthLifetime)
	}
	return c.depots
}

// collectHealth ignores the cancellation of its reader, because other readers share the result.
func (c *HealthCollector) collectHealth() []DepotHealth {
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	snapshot := c.GetSnapshot()
	depots := make([]DepotHealth, len(snapshot.Roster))
	var requests sync.WaitGroup
	for depotIndex := range depots {
		depot := &snapshot.Roster[depotIndex]
		stores := peers.ConvertStores(depotIndex, depot, depot.Endpoints.Stores)
		depots[depotIndex] = DepotHealth{Name: depot.Name, Stores: make([]StoreHealth, len(stores))}
		for storeIndex, store := range stores {
			requests.Go(func() {
				result := StoreHealth{Name: store.Name, Health: httpapi.HealthUnreachable}
				if body, err := c.FetchStatus(ctx, store); err == nil {
					result.Health, result.Status = httpapi.AssessStatus(body, snapshot.NetworkID, snapshot.Header.Time)
				}
				depots[depotIndex].Stores[storeIndex] = result
			})
		}
	}
	requests.Wait()
	return depots
}
