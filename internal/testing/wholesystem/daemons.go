package wholesystem

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/bench/shaping"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
	"github.com/ciderlane/fedledger/protocol"
)

var (
	// daemonPrefix holds the source addresses of the unit daemons.
	daemonPrefix       = netip.MustParsePrefix("127.2.0.0/16")
	cellularConditions = memnet.Conditions{Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond, LossRate: 0.005}
)

// A unit writes files after eventsBeforeWrites, so a crash then finds unsynced ones.
var eventsBeforeWrites = []client.EventKind{client.EventModel, client.EventSubmit, client.EventReceipt}

// crashProbability is that of a crash after each of eventsBeforeWrites.
const crashProbability = 0.12

// DaemonReport tells what one unit daemon did in all its runs.
type DaemonReport struct {
	StartCount int
	// ReceiptRounds holds the round of each receipt that the daemon's client verified.
	ReceiptRounds []uint64
	// ReceiptTasks holds the task of each of them.
	ReceiptTasks []protocol.TaskName
	// LostCopyRounds holds each round before which Options.DaemonLinkMbits has deleted the daemon's copy.
	LostCopyRounds []uint64
	// InvalidResponseCount counts the responses that failed its verification.
	InvalidResponseCount int
}

// startDaemons runs the unit daemons until stop is called.
func (s *system) startDaemons(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	for daemonIndex := range s.options.DaemonCount {
		unitIndex := s.root.Fleet.UnitCount + s.root.Compromised.UnitCount + daemonIndex
		s.daemons.Go(func() {
			err := s.root.RunWithUnitObserver(unitIndex, func(observe func(client.Event)) (err error) {
				for ; err == nil && ctx.Err() == nil; _ = notify.WaitForDuration(ctx, time.Second/2) {
					if err = s.runDaemon(ctx, daemonIndex, unitIndex, observe); daemonIndex == 0 {
						_ = notify.WaitForDuration(ctx, s.options.DaemonOutage) // The loop checks ctx.
					}
				}
				return err
			})
			if err != nil {
				s.t.Errorf("unit daemon %d: %v", daemonIndex, err)
			}
		})
	}
	return func() {
		cancel()
		s.daemons.Wait()
	}
}

// runDaemon runs one process of a daemon, until it crashes or ctx ends.
func (s *system) runDaemon(ctx context.Context, daemonIndex, unitIndex int, observe func(client.Event)) error {
	network, err := daemon.ReadNetwork(filepath.Join(s.root.Directory, devnet.GenesisFileName))
	if err != nil {
		return err
	}
	name, report := fmt.Sprint("daemon-", daemonIndex), &s.daemonReports[daemonIndex]
	report.StartCount++
	p := s.newProcess(name, filepath.Join(s.root.Directory, name+"-data"), report.StartCount%2 == 0)
	host := p.getHost(netip.AddrFrom4([4]byte{127, 2, byte(daemonIndex >> 8), byte(daemonIndex)}))
	key, stack := devnet.DeriveUnitKey(s.root.Seed, unitIndex), transport.Stack{Dial: host.OpenConnection}
	if s.options.DaemonLinkMbits > 0 {
		link := shaping.NewLink(0)
		link.SetRate(s.options.DaemonLinkMbits)
		stack = link.WrapStack(stack)
	}
	var eventMutex sync.Mutex
	random := s.newRandom(name+"/faults", p.id)
	onEvent := func(event client.Event) {
		eventMutex.Lock()
		defer eventMutex.Unlock()
		if p.hasCrashed.Load() {
			return
		}
		observe(event)
		if event.Kind == client.EventReceipt {
			report.ReceiptRounds = append(report.ReceiptRounds, event.Round)
			report.ReceiptTasks = append(report.ReceiptTasks, event.Receipt.Certificate.Envelope.Envelope.Task)
		} else if event.Kind == client.EventHead && s.options.DaemonLinkMbits > 0 {
			state, unitKey := &event.Head.Last.State, key.GetPublicKey()
			nextRound := state.Round.Number + 1
			_, err := p.disk.Stat(filepath.Join(p.dataDirectory, "model.safetensors")) // The first one precedes a prefetch.
			if err == nil && state.IsSampledNext(unitKey) && !state.Round.IsSampled(unitKey) &&
				!slices.Contains(report.LostCopyRounds, nextRound) {
				report.LostCopyRounds = append(report.LostCopyRounds, nextRound)
				_ = p.disk.Remove(filepath.Join(p.dataDirectory, "last-copy.bin")) // It may be missing.
			}
		} else if errors.Is(event.Err, client.ErrVerification) {
			report.InvalidResponseCount++
		}
		if event.Kind == client.EventReceipt && daemonIndex == 0 && report.StartCount == 1 && s.options.DaemonOutage > 0 {
			_ = p.Signal(syscall.SIGTERM) // It never fails.
		}
		isBeforeWrite := slices.Contains(eventsBeforeWrites, event.Kind)
		if daemonIndex > 0 && s.options.DaemonLinkMbits == 0 && isBeforeWrite && random.Float64() < crashProbability {
			p.endAtRandom(random)
		}
	}
	err = p.start(func(ctx context.Context, log *os.File) error {
		instance, err := unit.New(unit.Config{
			Network: network, FS: p.disk, Directory: p.dataDirectory, Key: key,
			TaskConfig:  unit.TaskConfig{Trainer: randomTrainer{}},
			DialContext: stack.Dial, DialDatagram: host.OpenConnection,
			Observer: onEvent,
			Logger:   slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug})),
		})
		if err != nil {
			return err
		}
		return instance.Run(ctx)
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, p.cancel)()
	if err := p.Wait(); !p.hasCrashed.Load() {
		return err
	}
	return nil
}

func (p *process) endAtRandom(random *rand.Rand) {
	if choice := random.IntN(4); choice < 2 {
		_ = p.Signal([]os.Signal{syscall.SIGTERM, syscall.SIGKILL}[choice]) // It never fails.
	} else {
		p.losePower()
	}
}

// randomTrainer takes a tenth of the time left, and changes every weight a little.
type randomTrainer struct{}

func (randomTrainer) Train(ctx context.Context, request *trainer.Request) (*trainer.Result, error) {
	result := &trainer.Result{Model: request.Model.Clone(), Loss: 1}
	for _, trained := range result.Model.Tensors {
		for index := range trained.Floats {
			trained.Floats[index] += (rand.Float32() - 0.5) * 1e-3
		}
	}
	return result, notify.WaitForDuration(ctx, request.TimeLeft/10)
}
