package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestFrozenBaseIsRefusedOnlyIfMoreDepotsLackSpaceThanMayLie(t *testing.T) {
	newStore := func(depotIndex int, freeBytes uint64) storeOutput {
		status := &httpapi.Status{DiskTotalBytes: 9e9, DiskFreeBytes: freeBytes, DiskReserveBytes: 1e9}
		return storeOutput{DepotIndex: depotIndex, URL: fmt.Sprint("store-", depotIndex), Status: status}
	}
	stores := []storeOutput{newStore(0, 4.5e9), newStore(0, 0), newStore(1, 0), newStore(2, 5e9), {DepotIndex: 3}}
	var warnings strings.Builder
	testutil.RequireNoError(t, checkDiskSpace(&warnings, stores, 4e9, 2))
	testutil.RequireEqual(t, "warning count", strings.Count(warnings.String(), "warning: the store at store-"), 3)
	err := checkDiskSpace(&warnings, append(stores, newStore(4, 5e9-1)), 4e9, 2)
	testutil.RequireEqual(t, "error", fmt.Sprint(err), "3 depots lack the disk space for the frozen base of 4.0 GB")
}
