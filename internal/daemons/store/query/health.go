package query

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// HealthReport is the verdict on the network with the statuses that it is based on.
type HealthReport struct {
	NetworkHealth diagnosis.NetworkHealth `json:"network_health"`
	// Depots is shared, so the caller must not modify it.
	Depots []DepotHealth `json:"depots"`
}

// DepotHealth holds what the stores of one depot report about themselves.
type DepotHealth struct {
	Index  int           `json:"index"`
	Name   string        `json:"name"`
	Stores []StoreHealth `json:"stores"`
}

// StoreHealth is the condition of one store. Status is nil without a valid response.
type StoreHealth struct {
	Name   string           `json:"name"`
	Health diagnosis.Health `json:"health"`
	Status *httpapi.Status  `json:"status,omitempty"`
}

// StatusFetcher returns the body of httpapi.PathStatus at store.
type StatusFetcher func(ctx context.Context, store peers.Peer) ([]byte, error)

// NewStatusFetcher returns a fetcher that reaches the stores through pool.
func NewStatusFetcher(pool *peers.Pool) StatusFetcher {
	return func(ctx context.Context, store peers.Peer) ([]byte, error) {
		if !pool.IsLive(store) { // A request would delay every reader by healthTimeout.
			return nil, fmt.Errorf("store %q of depot %d fails its probes", store.Name, store.DepotIndex)
		}
		return pool.Fetch(ctx, store, peers.Control, httpclient.Request{Path: httpapi.PathStatus}, httpapi.MaxProofSize)
	}
}

// HealthCollector requests the status of every store for the metrics and for browsers, which cannot
// pin the stores' keys. It sends no request while nobody reads, and is safe for concurrent use.
type HealthCollector struct {
	ledger      *localledger.Ledger
	fetchStatus StatusFetcher
	getWallTime func() time.Time
	finder      summaryFinder
	// arrivalTime is the monotonic time at which the last block arrived, or the store started.
	arrivalTime atomic.Pointer[time.Time]

	mutex                   sync.Mutex
	depots                  []DepotHealth
	requestTime, expiryTime time.Time
}

// NewHealthCollector returns the collector of the network in source.
func NewHealthCollector(source *localledger.Ledger, fetchStatus StatusFetcher, getWallTime func() time.Time) *HealthCollector {
	c := &HealthCollector{ledger: source, fetchStatus: fetchStatus, getWallTime: getWallTime, finder: newSummaryFinder()}
	c.arrivalTime.Store(new(time.Now()))
	source.Subscribe(func(*chain.Result) { c.arrivalTime.Store(new(time.Now())) })
	return c
}

// GetReport assesses the current ledger with statuses that all readers share for healthLifetime.
func (c *HealthCollector) GetReport() *HealthReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); now.After(c.expiryTime) {
		c.requestTime, c.depots = now, c.collectHealth()
		c.expiryTime = time.Now().Add(healthLifetime)
	}
	observation := c.observeLedger()
	for _, depot := range c.depots {
		for _, store := range depot.Stores {
			observation.Reports = append(observation.Reports, diagnosis.StoreReport{DepotIndex: depot.Index, Health: store.Health, Status: store.Status})
		}
	}
	return &HealthReport{NetworkHealth: diagnosis.AssessNetwork(observation), Depots: c.depots}
}

// observeLedger omits what a damaged or incomplete database cannot read. The store's own status
// reports those faults.
func (c *HealthCollector) observeLedger() *diagnosis.Observation {
	snapshot, db := c.ledger.GetSnapshot(), c.ledger.GetDB()
	observation := &diagnosis.Observation{
		Header: &snapshot.Header, State: &snapshot.State, Parameters: &snapshot.Config.Parameters, Roster: snapshot.Roster,
		ReportAge: protocol.NewMilliseconds(time.Since(c.requestTime)), IdleDuration: protocol.NewMilliseconds(time.Since(*c.arrivalTime.Load())),
		LocalTime: protocol.NewTimestamp(c.getWallTime()),
	}
	if parent, err := db.GetHeader(max(1, snapshot.Header.Height) - 1); err == nil {
		observation.ParentTime = parent.Time
	}
	for _, task := range snapshot.ListTasks() {
		observed := diagnosis.TaskObservation{
			Name: task.State.Task, IsActive: task.GetTaskSpec().Status == protocol.TaskActive, Round: &task.State.Round,
			MinUpdates: task.Config.Parameters.MinUpdates,
		}
		if observed.IsActive {
			observed.LastSummary, _ = c.finder.findLastSampledSummary(db, &task.State)
		}
		observation.Tasks = append(observation.Tasks, observed)
	}
	return observation
}

// collectHealth ignores the cancellation of its reader, because other readers share the result.
func (c *HealthCollector) collectHealth() []DepotHealth {
	ctx, cancel := notify.WithActiveTimeout(context.Background(), healthTimeout)
	defer cancel()
	snapshot := c.ledger.GetSnapshot()
	var depots []DepotHealth
	var requests sync.WaitGroup
	for depotIndex, depot := range snapshot.Roster.All() {
		stores := peers.ConvertStores(depotIndex, depot, depot.Endpoints.Stores)
		results := make([]StoreHealth, len(stores))
		depots = append(depots, DepotHealth{Index: depotIndex, Name: depot.Name, Stores: results})
		for storeIndex, store := range stores {
			requests.Go(func() {
				result := StoreHealth{Name: store.Name, Health: diagnosis.HealthUnreachable}
				if body, err := c.fetchStatus(ctx, store); err == nil {
					result.Health, result.Status = diagnosis.AssessListedStore(body, snapshot.NetworkID, snapshot.Header.Time, store.Name)
				}
				results[storeIndex] = result
			})
		}
	}
	requests.Wait()
	return depots
}
