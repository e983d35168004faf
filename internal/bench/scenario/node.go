package scenario

import (
	"cmp"
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/bench/shaping"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
)

const foreignRequestsMetric = "fedledger_validator_foreign_requests_total"

// RunNode runs the real daemon of node behind its emulated link, until ctx ends. RunDepot or
// RunLocally has written its files.
func (d *Deployment) RunNode(ctx context.Context, node devnet.Node) error {
	link := shaping.NewLink(d.Depots.RoundTrip.ToDuration() / 2)
	link.SetRate(d.getLinkMbits(node))
	environment := d.Runtime.newEnvironment()
	environment.Stack = link.WrapStack(environment.Stack)
	activations, err := d.injectFaults(ctx, node, &environment, link)
	if err != nil {
		return err
	}
	limits := d.getLimits(node)
	if err := limits.limitDescriptors(); err != nil {
		return err
	}
	disk := shaping.NewDisk(environment.FS, limits.buildDiskLimits())
	environment.FS = disk
	readTotals := func() Counters {
		sentBytes, receivedBytes := link.GetByteCounts()
		totals := Counters{SentBytes: float64(sentBytes), ReceivedBytes: float64(receivedBytes)}
		if !d.Runtime.isSimulated() {
			totals.CPUSeconds, totals.SyncSeconds = readProcessCPUSeconds(), disk.GetSyncDuration().Seconds()
		}
		return totals
	}
	completeUsage := func(usage *UsageEvent) {
		usage.Activations = activations.GetCounts()
		usage.SentBytes, usage.ReceivedBytes = link.GetByteCounts()
		if node.Role == devnet.RoleValidator {
			usage.ForeignRequestCount = sumCounter(environment.Registry, foreignRequestsMetric)
		}
	}
	return d.runWithEventLog(node.String(), completeUsage, func(log *eventLog) error {
		defer d.Runtime.startSampler(log, node.String(), readTotals)()
		configPath := devnet.GetConfigPath(d.Directory, node)
		if node.Role == devnet.RoleValidator {
			settings := config.NewValidator()
			if err := loadSettings(configPath, settings, &settings.Common, limits); err != nil {
				return err
			}
			return daemon.RunValidator(ctx, settings, environment)
		}
		settings := config.NewStore()
		if err := errors.Join(d.linkPastCopies(node), loadSettings(configPath, settings, &settings.Common, limits)); err != nil {
			return err
		}
		return daemon.RunStore(ctx, settings, environment)
	})
}

// loadSettings reads settings, of which common is a part, and applies limits.
func loadSettings(configPath string, settings config.File, common *config.Common, limits LimitSettings) error {
	err := config.Load(configPath, settings)
	common.MemoryLimitMiB = cmp.Or(limits.MemoryLimitMiB, common.MemoryLimitMiB)
	return err
}

// sumCounter returns the sum of the counter metricName over all label values.
func sumCounter(gatherer prometheus.Gatherer, metricName string) (sum uint64) {
	families, _ := gatherer.Gather() // On an error, it still returns the other metrics.
	for _, family := range families {
		if family.GetName() != metricName {
			continue
		}
		for _, metric := range family.GetMetric() {
			sum += uint64(metric.GetCounter().GetValue())
		}
	}
	return sum
}
