package scenario

import (
	"context"
	"os"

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
	environment := daemon.NewEnvironment(os.Stderr)
	environment.Stack = link.WrapStack(environment.Stack)
	activations, err := d.injectFaults(ctx, node, &environment, link)
	if err != nil {
		return err
	}
	completeUsage := func(usage *UsageEvent) {
		usage.Activations = activations.GetCounts()
		usage.SentBytes, usage.ReceivedBytes = link.GetByteCounts()
		if node.Role == devnet.RoleValidator {
			usage.ForeignRequestCount = sumCounter(environment.Registry, foreignRequestsMetric)
		}
	}
	return d.runWithEventLog(node.String(), completeUsage, func(*eventLog) error {
		configPath := devnet.GetConfigPath(d.Directory, node)
		if node.Role == devnet.RoleValidator {
			return runDaemon(ctx, configPath, config.NewValidator(), environment, daemon.RunValidator)
		}
		if err := d.writePastCopies(node); err != nil {
			return err
		}
		return runDaemon(ctx, configPath, config.NewStore(), environment, daemon.RunStore)
	})
}

func runDaemon[Settings config.File](ctx context.Context, configPath string, settings Settings, environment daemon.Environment,
	run func(context.Context, Settings, daemon.Environment) error,
) error {
	if err := config.Load(configPath, settings); err != nil {
		return err
	}
	return run(ctx, settings, environment)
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
