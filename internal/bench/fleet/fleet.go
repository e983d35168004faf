// Package fleet simulates many units in one process.
//
// Each unit has its own key, light client, state and connections, and downloads and verifies
// everything that a real unit does. To keep the simulator from being the bottleneck, the units
// share their first view, signature checks, model copies, applied patches and a pool of random chunks.
// One additional client, the watcher, wakes the sampled units that skip their check-in.
package fleet

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// simulator holds what the units of one process share.
type simulator struct {
	config     Config
	signatures client.SignatureCache
	watcher    *client.Client
	units      []*simulatedUnit
	inputs     inputCache
	// taskObjects caches getTaskObject, whose requests end with ctx.
	taskObjects sync.Map
	ctx         context.Context
	copies      *copyPool
	// trainingSlots bounds the memory of the trainers that run at once.
	trainingSlots *semaphore.Weighted

	mutex sync.Mutex
	// rounds holds a view of each of the latest rounds that the watcher has seen.
	rounds      []*client.View
	roundOpened notify.Signal
}

// Run simulates the units until they have all ended LastRound, or until ctx ends, which is not
// an error. It waits for a network that is not reachable yet.
func Run(ctx context.Context, config Config) error {
	s, err := startSimulator(ctx, config)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer s.closeClients()
	ctx, cancel := context.WithCancel(ctx)
	var watcherGroup, unitGroup sync.WaitGroup
	watcherGroup.Go(func() { s.watchRounds(ctx) })
	for _, unit := range s.units {
		unitGroup.Go(func() { unit.runRounds(ctx) })
	}
	unitGroup.Wait()
	cancel()
	watcherGroup.Wait()
	return nil
}

// startSimulator returns once every unit holds a verified head of round 1 or later.
func startSimulator(ctx context.Context, config Config) (*simulator, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &simulator{ctx: ctx, config: config, copies: newCopyPool(config.PastCopies), trainingSlots: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)))}
	var err error
	if s.watcher, err = client.Open(config.Network, client.Options{DialContext: config.DialContext, SignatureCache: &s.signatures, Predecessor: config.Predecessor}); err != nil {
		return nil, err
	}
	if _, err = s.watcher.WaitForRound(ctx, 0); err == nil {
		err = s.openUnits(ctx)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		s.closeClients()
		return nil, err
	}
	if config.OnReady != nil {
		config.OnReady()
	}
	return s, nil
}

// openUnits gives each unit the view and configuration of the watcher. A real fleet is enrolled over
// weeks, so its first syncs, of three handshakes each, do not compete with one round.
func (s *simulator) openUnits(ctx context.Context) error {
	if err := client.RetryWhileUnavailable(ctx, func() error {
		_, err := s.watcher.GetConfig(ctx, s.watcher.GetView().GetState().Config)
		return err
	}); err != nil {
		return err
	}
	for position := range s.config.UnitCount {
		unit, err := newSimulatedUnit(s, s.config.FirstUnit+position)
		if err != nil {
			return err
		}
		s.units = append(s.units, unit)
	}
	return nil
}

func (s *simulator) closeClients() {
	s.watcher.CloseIdleConnections()
	for _, unit := range s.units {
		unit.client.CloseIdleConnections()
	}
}

// waitForView returns a view of a round after afterRound, or nil once ctx has ended.
func (s *simulator) waitForView(ctx context.Context, wait func(context.Context, uint64) (*client.SyncResult, error), afterRound uint64) *client.View {
	for {
		result, err := wait(ctx, afterRound)
		if err == nil {
			return result.View
		} else if ctx.Err() == nil {
			s.config.Logger.Warn("wait for the next round failed", "after_round", afterRound, "error", err)
		}
		if notify.WaitForDuration(ctx, retryPause) != nil {
			return nil
		}
	}
}

func (s *simulator) watchRounds(ctx context.Context) {
	for view := s.watcher.GetView(); view != nil; view = s.waitForView(ctx, s.watcher.WaitForRound, view.GetRound().Number) {
		s.mutex.Lock()
		s.rounds = append(s.rounds[max(0, len(s.rounds)-maxRememberedRounds):], view)
		s.mutex.Unlock()
		s.roundOpened.Broadcast()
	}
}

// listRounds returns the rounds after afterRound that the watcher has seen.
func (s *simulator) listRounds(afterRound uint64) []*client.View {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start := len(s.rounds)
	for start > 0 && s.rounds[start-1].GetRound().Number > afterRound {
		start--
	}
	return s.rounds[start:]
}
