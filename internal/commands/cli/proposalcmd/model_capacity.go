package proposalcmd

import (
	"context"
	"fmt"
	"io"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/governed"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/daemons/store/server"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/protocol"
)

// firstRoundSizes holds the bytes that a new model takes until its first round has ended.
type firstRoundSizes struct {
	// minDisk is the new frozen base, the installed version and the next one. maxDisk adds a blob of each sampled
	// unit and the patch cache.
	minDisk, maxDisk uint64
	// traffic is the new frozen base, a whole copy and an update.
	traffic uint64
}

func computeFirstRoundSizes(config *protocol.Config, storedBase protocol.Hash, unitCount int) firstRoundSizes {
	var baseSize uint64
	if base := config.Schema.FrozenBase; base != nil && base.Hash != storedBase {
		baseSize = uint64(base.Size)
	}
	modelSize, copySize, _ := aggregate.GetFileSizes(&config.Schema)
	installedSize := uint64(modelSize) + uint64(copySize) + uint64(aggregate.GetOptimizerSize(&config.Schema, false))
	minDisk, sampleSize := baseSize+installedSize+aggregate.GetVersionSize(config), config.Parameters.SampleSize
	blobSize, cacheSize := uint64(config.Schema.GetBlobSize()), server.ComputePatchCacheLimit(copySize, unitCount, sampleSize)
	return firstRoundSizes{
		minDisk: minDisk, maxDisk: minDisk + uint64(min(unitCount, int(sampleSize)))*blobSize + uint64(cacheSize),
		traffic: baseSize + uint64(copySize) + blobSize,
	}
}

// checkModelFits names the stores and counts the units that lack the capacity for a model that proposal installs.
func checkModelFits(ctx context.Context, ledger *governed.Ledger, writer io.Writer, proposal *protocol.Proposal) error {
	config := proposal.Action.GetInstalledConfig()
	if config == nil {
		return nil
	}
	sizes := computeFirstRoundSizes(config, ledger.View.GetRound().BaseModel.FrozenBase, len(ledger.State.Next.Units.Active))
	if readiness, err := ledger.Client.GetTrafficReadiness(ctx, sizes.traffic, ledger.GetListedUnits(proposal)...); err != nil {
		cmdutil.PrintLine(writer, "warning: the traffic limits of the units are unknown: %v", err)
	} else if readiness.NotReadyCount > 0 {
		cmdutil.PrintLine(writer, "warning: %d of %d recently seen units have a monthly limit below the %s of their first "+
			"round; raise their monthly_limit_mb, or copy a new frozen base to them",
			readiness.NotReadyCount, readiness.NotReadyCount+readiness.ReadyCount, cmdutil.FormatBytes(sizes.traffic))
	}
	return checkDiskSpace(writer, ledger.FetchStoreOutputs(ctx), sizes, ledger.State.GetCommittee().GetMaxFaultyCount())
}

// checkDiskSpace warns of each store without sizes.maxDisk. It fails only if more depots lack sizes.minDisk than may
// lie about it.
func checkDiskSpace(writer io.Writer, stores []storestatus.Output, sizes firstRoundSizes, maxFaultyCount int) error {
	var fullDepots protocol.DepotSet
	for _, store := range stores {
		status := store.Status
		if status == nil || store.DepotIndex < 0 || status.DiskTotalBytes == 0 ||
			status.DiskFreeBytes >= sizes.maxDisk+status.DiskReserveBytes {
			continue
		} else if status.DiskFreeBytes < sizes.minDisk+status.DiskReserveBytes {
			fullDepots = fullDepots.Add(store.DepotIndex)
		}
		cmdutil.PrintLine(writer, "warning: the store at %s has %s free and a reserve of %s, but the first round needs %s to %s",
			store.URL, cmdutil.FormatBytes(status.DiskFreeBytes), cmdutil.FormatBytes(status.DiskReserveBytes),
			cmdutil.FormatBytes(sizes.minDisk), cmdutil.FormatBytes(sizes.maxDisk))
	}
	if fullDepots.Len() > maxFaultyCount {
		return fmt.Errorf("%d depots lack the %s of disk space that the model files of the first round need",
			fullDepots.Len(), cmdutil.FormatBytes(sizes.minDisk))
	}
	return nil
}
