package scenario

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/bench/history"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// loadShard is the state of one load process.
type loadShard struct {
	*Deployment
	shard    devnet.Shard
	network  *protocol.Network
	log      *eventLog
	recorder *history.Recorder
	// pastCopies is shared by the fleet and the storm.
	pastCopies []fleet.PastCopy
	// storm holds the offline units of a catch-up scenario, and knownSummaryCount the number
	// of summaries that existed once they were offline.
	storm             *fleet.Storm
	knownSummaryCount uint64
}

const loadNamePrefix = "load-"

func formatLoadName(shard devnet.Shard) string { return fmt.Sprint(loadNamePrefix, shard.Index) }

// RunLoad simulates shard of the units until the last measured round has finished. It prints
// a line to output when its units hold a checkpoint.
func (d *Deployment) RunLoad(ctx context.Context, shard devnet.Shard, output io.Writer) error {
	_, network, err := d.buildNetwork()
	if err != nil {
		return err
	}
	network.Genesis.Units = nil // Each garbage collection would scan the list, which no unit needs.
	pastCopies, err := d.openPastCopies()
	if err != nil {
		return err
	}
	reader, err := d.openClient(network, client.Options{})
	if err != nil {
		return err
	}
	defer reader.Close()
	return d.runWithEventLog(formatLoadName(shard), nil, func(log *eventLog) error {
		stopSampler, err := d.Runtime.startMachineSampler(log)
		if err != nil {
			return err
		}
		defer stopSampler()
		return d.runWithRecorder(formatLoadName(shard), func(recorder *history.Recorder) error {
			load := &loadShard{Deployment: d, shard: shard, network: network, log: log, recorder: recorder, pastCopies: pastCopies}
			return load.run(ctx, reader, sync.OnceFunc(func() { fmt.Fprintln(output, "ready") }))
		})
	})
}

func (l *loadShard) run(ctx context.Context, reader *client.Client, onReady func()) error {
	group, ctx := errgroup.WithContext(ctx)
	fleetContext, stopFleet := context.WithCancel(ctx)
	defer stopFleet()
	fleetConfig := l.buildShardConfig(l.Fleet.UnitCount, "unit")
	fleetConfig.OnReady = onReady
	var uploads uploadTracker
	observeClient := fleetConfig.Observer
	fleetConfig.Observer = func(unitIndex int, event client.Event) {
		observeClient(unitIndex, event)
		if event.Kind == client.EventSubmit {
			uploads.startUpload(unitIndex, event.Round)
		}
	}
	fleetConfig.OnEvent = func(event fleet.Event) {
		l.log.record(Event{Unit: &event})
		uploads.endUpload(event.UnitIndex)
	}
	var ordinals ordinalTracker
	if len(l.Rounds.Loads) > 0 {
		fleetConfig.IsOffline = func(unitIndex int, afterRound uint64) bool {
			finishedCount, err := ordinals.countRounds(fleetContext, afterRound)
			return err != nil || l.isUnitOffline(unitIndex, finishedCount+1-l.Rounds.WarmupCount)
		}
	}
	group.Go(func() error { return l.runCompromisedUnits(fleetContext, fleetConfig.SourceAddresses) })
	group.Go(func() error { return l.runReaders(fleetContext) })
	startFleet := sync.OnceFunc(func() { group.Go(func() error { return fleet.Run(fleetContext, fleetConfig) }) })
	if l.Catchup.UnitCount > 0 {
		if err := l.prepareStorm(ctx, reader); err != nil {
			return err
		}
	}
	if l.Catchup.UnitCount == 0 && l.Rounds.WarmupCount == 0 {
		startFleet()
	} else {
		// The fleet starts after the setup rounds, so its units do not all wait for one opening.
		fleetConfig.Predecessor = reader
	}
	group.Go(func() error {
		defer stopFleet()
		var lastRound uint64
		err := l.followSchedule(ctx, reader, scheduleHandlers{
			onSetup: func(view *client.View) error {
				ordinals.recordRound(view.GetRound().Number, true)
				if fleetConfig.Predecessor != nil {
					onReady()
				}
				return nil
			},
			onFinish: func(_ int, summary *protocol.Summary) error {
				lastRound = summary.Round
				ordinals.recordRound(lastRound, false)
				return nil
			},
			onOpen: func(ordinal int, view *client.View) error {
				ordinals.recordRound(view.GetRound().Number, false)
				startFleet()
				if storm := l.storm; storm != nil && ordinal >= l.Catchup.Round {
					l.storm = nil
					l.log.record(Event{Storm: &StormEvent{MissedSummaryCount: view.GetState().SummaryCount - l.knownSummaryCount}})
					group.Go(func() error { return storm.Run(ctx, l.Catchup.DownloadModel) })
				}
				return nil
			},
		})
		if err == nil {
			err = notify.WaitForDuration(ctx, l.getDrainDuration())
		}
		if err == nil {
			err = uploads.waitForRound(ctx, lastRound)
		}
		return err
	})
	return group.Wait()
}

// prepareStorm syncs the units of the catch-up storm.
func (l *loadShard) prepareStorm(ctx context.Context, reader *client.Client) (err error) {
	stormConfig := l.buildShardConfig(l.Catchup.UnitCount, "returning-unit")
	stormConfig.ArrivalSeconds = cmp.Or(l.Catchup.ArrivalSeconds, stormConfig.ArrivalSeconds)
	if l.storm, err = fleet.PrepareStorm(ctx, stormConfig); err != nil {
		return err
	}
	result, err := reader.Sync(ctx)
	if err == nil {
		l.knownSummaryCount = result.View.GetState().SummaryCount
	}
	return err
}

// buildShardConfig returns the configuration of this shard's part of the first unitCount units.
// clientPrefix names them in the history.
func (l *loadShard) buildShardConfig(unitCount int, clientPrefix string) fleet.Config {
	fleetConfig := l.buildFleetConfig()
	fleetConfig.Network, fleetConfig.PastCopies = l.network, l.pastCopies
	fleetConfig.FirstUnit, fleetConfig.UnitCount = l.shard.GetUnitRange(unitCount)
	fleetConfig.Logger = slog.New(slog.NewTextHandler(l.Runtime.getLogOutput(), nil))
	fleetConfig.DialContext, fleetConfig.NewDialer = l.Runtime.Stack.Dial, l.Runtime.NewDialer
	fleetConfig.Observer = l.newUnitObserver(l.recorder, clientPrefix)
	fleetConfig.OnEvent = func(event fleet.Event) { l.log.record(Event{Unit: &event}) }
	if strings.HasPrefix(l.Layout.Machines[0].Host, "127.") {
		for index := range byte(sourceAddressesPerShard) {
			fleetConfig.SourceAddresses = append(fleetConfig.SourceAddresses, netip.AddrFrom4([4]byte{127, 1, byte(l.shard.Index), 1 + index}))
		}
	}
	return fleetConfig
}
