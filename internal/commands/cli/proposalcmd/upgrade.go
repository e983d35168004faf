package proposalcmd

import (
	"cmp"
	"context"
	"io"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// printOutdatedDepots names the stores and validators that say that they cannot follow upgrade. It writes nothing for nil.
func printOutdatedDepots(ctx context.Context, ledger *governed.Ledger, writer io.Writer, upgrade *protocol.Upgrade) {
	if upgrade == nil || upgrade.Version <= ledger.View.GetState().Version {
		return
	}
	for _, store := range ledger.FetchStoreOutputs(ctx) {
		if status := store.Status; status != nil && (status.LatestVersion < upgrade.Version || status.Validator != nil && status.Validator.LatestVersion < upgrade.Version) {
			cmdutil.PrintLine(writer, "warning: the store at %s or its validator does not support version %d, and stops at its activation", store.URL, upgrade.Version)
		}
	}
}

func printReadiness(ledger *governed.Ledger, writer io.Writer, readiness *governed.Readiness) {
	consequence, parameters := "would stop training", &ledger.State.Next.Config.Parameters
	if readiness.AddedTask != nil {
		consequence, parameters = "have no trainer for the task", &readiness.AddedTask.Config.Parameters
	} else if readiness.Architecture != "" {
		consequence = "have not declared it and may stop training"
		cmdutil.PrintLine(writer, "the architecture changes to %s", readiness.Architecture)
	}
	if readiness.Error != "" {
		cmdutil.PrintLine(writer, "warning: the readiness of the fleet is unknown: %s", readiness.Error)
		return
	}
	readyCount := uint64(readiness.ReadyCount)
	seenCount, activeCount := readyCount+uint64(readiness.NotReadyCount), uint64(cmp.Or(len(readiness.Units), len(ledger.State.Next.Units.Active)))
	if seenCount == 0 {
		cmdutil.PrintLine(writer, "warning: the readiness of the fleet is unknown: the depots have not seen any of the %d "+
			"units in the last %d rounds", activeCount, httpapi.RecentRoundCount)
		return
	}
	cmdutil.PrintLine(writer, "%d of %d recently seen units are ready (%d%%); %d %s, and %d were not seen in the last %d rounds",
		readyCount, seenCount, 100*readyCount/seenCount, readiness.NotReadyCount, consequence, activeCount-min(seenCount, activeCount), httpapi.RecentRoundCount)
	if sampledCount := readyCount * min(uint64(parameters.SampleSize), activeCount) / max(activeCount, 1); sampledCount < uint64(parameters.MinUpdates) {
		cmdutil.PrintLine(writer, "warning: a sample would hold about %s, but min_updates is %d, so rounds would be void", cmdutil.FormatCount(sampledCount, "ready unit"), parameters.MinUpdates)
	}
}
