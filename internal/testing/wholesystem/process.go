package wholesystem

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/bench/scenario"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/memnet"
)

const (
	// An fsync takes no virtual time, so a crash at an arbitrary instant would never find unsynced writes.
	// It therefore happens inside one of the next maxSyncsBeforeCrash fsyncs, or after maxCrashDelay.
	// That keeps the crashes of several processes simultaneous, but only a longer wait tears most of them.
	maxSyncsBeforeCrash = 4
	maxCrashDelay       = 20 * time.Millisecond
	maxTornCrashDelay   = 300 * time.Millisecond
	// quiescenceDelay ends at an instant that no other timer shares, so all other goroutines are blocked then.
	quiescenceDelay = 137 * time.Nanosecond
	// Survival rates of unsynced writes.
	killSurvivalRate, tornSurvivalRate = 1, 0.5
)

var errKilled = errors.New("signal: killed")

// process is one run of a program, and implements devnet.Child.
//
// Goroutines cannot be killed. A crash closes the sockets, copies the data directory and cancels the
// program, whose further effects nobody sees. The copy replaces the directory once the program has returned.
type process struct {
	system              *system
	name, dataDirectory string
	id                  int64
	hasTornWrites       bool
	disk                *byzantine.VolatileDisk
	signals             chan os.Signal
	cancel              context.CancelFunc

	// mutex guards random and hosts, which holds a host for each source address.
	mutex  sync.Mutex
	random *rand.Rand
	hosts  map[netip.Addr]*memnet.Host

	pendingCrash atomic.Pointer[crash]
	// endOnce runs either a crash or the end of the program.
	endOnce    sync.Once
	hasCrashed atomic.Bool
	// exitError is valid once exited is closed.
	exitError error
	exited    chan struct{}
}

// crash is the end of a process without any cleanup.
type crash struct {
	survivalRate       float64
	maxDelay           time.Duration
	exitError          error
	remainingSyncCount atomic.Int64
}

func (s *system) newProcess(name, dataDirectory string, hasTornWrites bool) *process {
	p := &process{
		system: s, name: name, dataDirectory: dataDirectory, id: s.lastProcessID.Add(1), hasTornWrites: hasTornWrites,
		disk: byzantine.NewVolatileDisk(), signals: make(chan os.Signal, 1), hosts: map[netip.Addr]*memnet.Host{},
		exited: make(chan struct{}),
	}
	p.random, p.disk.FS = s.newRandom(name, p.id), unsyncedFS{FS: vfs.Default, onSync: p.countSync}
	return p
}

// getHost returns the host with the source address, which is 127.0.0.1 by default.
func (p *process) getHost(source netip.Addr) *memnet.Host {
	source = cmp.Or(source, netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hosts[source] == nil {
		p.hosts[source] = p.system.network.NewHost(source)
	}
	return p.hosts[source]
}

func (p *process) applyToHosts(apply func(*memnet.Host)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, host := range p.hosts {
		apply(host)
	}
}

func (p *process) buildRuntime(log io.Writer) scenario.Runtime {
	host := p.getHost(netip.Addr{})
	return scenario.Runtime{
		Stack: transport.Stack{
			Listen: host.OpenListener, ListenPacket: host.OpenPacketListener, Dial: host.OpenConnection,
		},
		NewDialer: func(source netip.Addr) func(context.Context, string, string) (net.Conn, error) {
			return p.getHost(source).OpenConnection
		},
		StartChild: p.system.startChild, ProcessID: int(p.id), LogOutput: log,
		Signals: p.signals, Disk: p.disk, LosePower: p.losePower,
	}
}

// start calls run in a new goroutine, with the log file of the process.
func (p *process) start(run func(ctx context.Context, log *os.File) error) error {
	logPath := filepath.Join(p.system.root.Directory, p.name+".log")
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel = cancel
	go func() {
		defer close(p.exited)
		defer log.Close()
		defer cancel()
		err := run(ctx, log)
		p.endOnce.Do(func() {
			p.applyToHosts((*memnet.Host).Close)
			if p.exitError = err; err != nil {
				fmt.Fprintln(log, err)
			}
		})
		if p.hasCrashed.Load() && p.dataDirectory != "" {
			p.reportError(os.RemoveAll(p.dataDirectory))
			if err := os.Rename(p.getCopyDirectory(), p.dataDirectory); !errors.Is(err, fs.ErrNotExist) {
				p.reportError(err)
			}
		}
	}()
	return nil
}

func (p *process) getCopyDirectory() string { return p.dataDirectory + ".crashed" }

func (p *process) reportError(err error) {
	if err != nil {
		p.system.t.Errorf("%s: %v", p.name, err)
	}
}

func (p *process) Wait() error {
	<-p.exited
	return p.exitError
}

func (p *process) Signal(signal os.Signal) error {
	switch signal {
	case syscall.SIGTERM:
		p.cancel()
	case syscall.SIGKILL:
		p.scheduleCrash(&crash{survivalRate: killSurvivalRate, maxDelay: maxCrashDelay, exitError: errKilled})
	case syscall.SIGSTOP:
		p.applyToHosts(func(host *memnet.Host) { host.SetPaused(true) })
		time.Sleep(quiescenceDelay) // The caller may now copy the data directory.
	case syscall.SIGCONT:
		p.applyToHosts(func(host *memnet.Host) { host.SetPaused(false) })
	default:
		select {
		case p.signals <- signal:
		default: // One pending signal stands for all.
		}
	}
	return nil
}

// losePower ends the process with exit code 0, as scenario.Runtime.LosePower must.
func (p *process) losePower() {
	pending := &crash{maxDelay: maxCrashDelay}
	if p.hasTornWrites {
		pending.survivalRate, pending.maxDelay = tornSurvivalRate, maxTornCrashDelay
	}
	p.scheduleCrash(pending)
}

func (p *process) scheduleCrash(pending *crash) {
	p.mutex.Lock()
	pending.remainingSyncCount.Store(1 + p.random.Int64N(maxSyncsBeforeCrash))
	p.mutex.Unlock()
	if p.pendingCrash.CompareAndSwap(nil, pending) {
		time.AfterFunc(pending.maxDelay, func() { p.executeCrash(pending) })
	}
}

// countSync is called before an fsync takes effect.
func (p *process) countSync() {
	if pending := p.pendingCrash.Load(); pending != nil && pending.remainingSyncCount.Add(-1) == 0 {
		p.executeCrash(pending)
	}
}

// executeCrash closes the sockets first, so the copy holds every fsync that preceded a message.
func (p *process) executeCrash(pending *crash) {
	p.endOnce.Do(func() {
		p.applyToHosts((*memnet.Host).Close)
		p.hasCrashed.Store(true)
		if p.exitError = pending.exitError; p.dataDirectory != "" {
			random := p.system.newRandom(p.name+"/disk", p.id)
			p.reportError(p.disk.CopyAfterCrash(p.dataDirectory, p.getCopyDirectory(), pending.survivalRate, random))
		}
		p.cancel()
	})
}
