// Package daemon runs a validator, store or unit from its configuration file. It adds what
// the three share: the logger, the limits of the Go runtime, the private monitoring
// listener and graceful shutdown.
//
// A process calls one Run function, once, unless Environment.IsProcessShared is set.
// Each returns nil after its context is cancelled and the daemon has stopped.
package daemon

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/validator"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/version"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Environment holds a daemon's interfaces to the outside, which a benchmark wraps.
type Environment struct {
	// Now is the clock of a validator or store. A unit reads no wall clock.
	Now func() time.Time
	// FS holds the data directory.
	FS vfs.FS
	// Stack carries the traffic of a validator or store, except monitoring. A unit uses its Dial.
	Stack transport.Stack
	// MonitoringStack opens the monitoring listener.
	MonitoringStack transport.Stack
	// IsProcessShared makes the daemon neither limit nor measure its process, which runs others too.
	IsProcessShared bool
	// Interceptor sees a validator's outgoing messages. It may be nil.
	Interceptor validator.Interceptor
	// GetTimeShift, unless nil, is added to a validator's time_offset_seconds.
	GetTimeShift func() time.Duration
	// LogOutput receives the logs.
	LogOutput io.Writer
	// Registry receives the metrics.
	Registry *prometheus.Registry
}

// NewEnvironment returns the real clock, filesystem and network.
func NewEnvironment(logOutput io.Writer) Environment {
	return Environment{Now: time.Now, FS: vfs.Default, LogOutput: logOutput, Registry: prometheus.NewRegistry()}
}

// service is a constructed daemon.
type service struct {
	run func(context.Context) error
	// checkReadiness returns the reason why the daemon cannot do its work, or nil.
	checkReadiness func() error
	// hasFixedMemoryLimit disables maintainHeadroom, for a device with less memory than CPU time to spare.
	hasFixedMemoryLimit bool
}

// runService constructs a daemon with newService and runs it beside its monitoring
// listener until ctx is cancelled or one of them fails.
func runService(ctx context.Context, role string, settings *config.Common, environment Environment,
	newService func(*protocol.Network, *slog.Logger) (*service, error),
) error {
	logger, err := newLogger(settings, environment.LogOutput)
	if err != nil {
		return err
	}
	logger = logger.With("role", role)
	if environment.IsProcessShared {
		settings.MemoryLimitMiB = 0
	}
	if settings.MemoryLimitMiB > 0 {
		debug.SetMemoryLimit(int64(settings.MemoryLimitMiB) << 20)
	}
	network, err := ReadNetwork(settings.GenesisFile)
	if err != nil {
		return err
	}
	environment.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	daemon, err := newService(network, logger)
	if err != nil {
		return err
	}
	if settings.MemoryLimitMiB > 0 {
		// A first start holds several copies of the unit list, which must not set the heap target.
		runtime.GC()
		debug.SetGCPercent(gcPercentUnderLimit)
	}

	logger.Info("started", "version", version.Get(), "network", network.ID, "data_directory", settings.DataDirectory)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return daemon.run(groupContext) })
	if settings.MemoryLimitMiB > 0 && !daemon.hasFixedMemoryLimit {
		go maintainHeadroom(groupContext, int64(settings.MemoryLimitMiB)<<20)
	}
	if settings.MonitoringAddress != "" {
		handler := newMonitoringHandler(environment.Registry, daemon.checkReadiness)
		group.Go(func() error {
			return serveMonitoring(groupContext, environment.MonitoringStack, settings.MonitoringAddress, handler, logger)
		})
	}
	if err := group.Wait(); err != nil {
		logger.Error("stopped", "error", err)
		return err
	}
	logger.Info("stopped")
	return nil
}

func newLogger(settings *config.Common, output io.Writer) (*slog.Logger, error) {
	level, err := settings.ParseLogLevel()
	if err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: level}
	if settings.LogFormat == config.LogFormatJSON {
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return slog.New(slog.NewTextHandler(output, options)), nil
}

// ReadNetwork reads and verifies the genesis file at path.
func ReadNetwork(path string) (*protocol.Network, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	defer file.Close()
	return protocol.DecodeNetwork(file, true)
}
