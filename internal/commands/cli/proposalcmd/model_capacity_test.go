package proposalcmd

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestModelIsRefusedOnlyIfMoreDepotsLackSpaceThanMayLie(t *testing.T) {
	newStore := func(depotIndex int, freeBytes uint64) storestatus.Output {
		status := &httpapi.Status{DiskTotalBytes: 9e9, DiskFreeBytes: freeBytes, DiskReserveBytes: 1e9}
		return storestatus.Output{DepotIndex: depotIndex, URL: fmt.Sprint("store-", depotIndex), Status: status}
	}
	stores := []storestatus.Output{newStore(0, 4.5e9), newStore(0, 0), newStore(1, 0), newStore(2, 5e9), {DepotIndex: 3}}
	stores = append(stores, newStore(5, 6e9))
	sizes := firstRoundSizes{minDisk: 4e9, maxDisk: 5e9}
	var warnings strings.Builder
	testutil.RequireNoError(t, checkDiskSpace(&warnings, stores, sizes, 2))
	testutil.RequireEqual(t, "warning count", strings.Count(warnings.String(), "warning: the store at store-"), 4)
	err := checkDiskSpace(&warnings, append(stores, newStore(4, 5e9-1)), sizes, 2)
	testutil.RequireEqual(t, "error", fmt.Sprint(err),
		"3 depots lack the 4.0 GB of disk space that the model files of the first round need")
}

func TestFirstRoundSizesCountTrainableTensorsSecondMomentsAndOnlyANewBase(t *testing.T) {
	const parameterCount = 10_000_000
	config := testchain.NewConfig(100)
	config.Schema.Tensors[0].Shape = []uint32{parameterCount}
	blobSize := uint64(config.Schema.GetBlobSize())
	requireBytesPerParameter := func(name string, size uint64, expected float64) {
		t.Helper()
		if actual := float64(size) / parameterCount; math.Abs(actual-expected) > expected/10 {
			t.Errorf("%s has %.2f bytes per parameter, expected about %v", name, actual, expected)
		}
	}
	plain := computeFirstRoundSizes(config, protocol.Hash{}, 1000)
	requireBytesPerParameter("minDisk", plain.minDisk, 2*9)
	requireBytesPerParameter("patch cache", plain.maxDisk-plain.minDisk-100*blobSize, 20)
	requireBytesPerParameter("download", plain.traffic-blobSize, 1)
	config.Parameters.ServerOptimizer.Name = protocol.OptimizerAdam
	requireBytesPerParameter("adam", computeFirstRoundSizes(config, protocol.Hash{}, 1000).minDisk-plain.minDisk, 4)
	config.Schema.FrozenBase = &protocol.FrozenBase{Hash: protocol.Hash{1}, Size: 1e9}
	added, kept := computeFirstRoundSizes(config, protocol.Hash{}, 1000), computeFirstRoundSizes(config, protocol.Hash{1}, 1000)
	testutil.RequireEqual(t, "disk of a new base", added.minDisk-kept.minDisk, 1e9)
	testutil.RequireEqual(t, "traffic of a new base", added.traffic-kept.traffic, 1e9)
}
