package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestCoresAreDividedAmongDepots(t *testing.T) {
	cores := []uint64{4, 5, 6, 7, 8}
	for _, test := range []struct {
		limits   LimitSettings
		depots   []int
		expected string
	}{
		{LimitSettings{CoreCount: 2}, []int{0, 0, 1}, "{[[4 5] [6 7] [] [] [] [] []] [8]}"},
		{LimitSettings{CoreCount: 2}, []int{2}, "{[[] [] [8 4] [] [] [] []] [5 6 7]}"},
		{LimitSettings{CoreCount: 1, SharedCores: true}, []int{0, 6}, "{[[4] [] [] [] [] [] [4]] [5 6 7 8]}"},
		{LimitSettings{CoreCount: 2, Depots: []int{5}}, []int{0, 1, 5}, "{[[] [] [] [] [] [4 5] []] [6 7 8]}"},
		{LimitSettings{CoreCount: 2}, []int{0, 1, 2}, "limits.cores = 2 needs 7 cores on this machine, but 5 are available"},
	} {
		var nodes []devnet.Node
		for _, depotIndex := range test.depots {
			nodes = append(nodes, devnet.Node{DepotIndex: depotIndex})
		}
		assignment, err := test.limits.divideCores(cores, nodes, 1)
		actual := strings.Replace(fmt.Sprint(assignment), strings.Repeat(" []", protocol.MaxDepotCount-7)+"]", "]", 1)
		if err != nil {
			actual = err.Error()
		}
		testutil.RequireEqual(t, "assignment", actual, test.expected)
	}
}

func TestLimitsApplyOnlyToTheSelectedNodes(t *testing.T) {
	settings := requireScenario(t, `limits = { depots = [4], process = "validator", fsync_seconds = 0.5 }`)
	for _, node := range devnet.NewLoopbackLayout(1, protocol.DefaultDepotCount, 1).ListNodes() {
		isLimited := settings.getLimits(node).SyncLatency > 0
		testutil.RequireEqual(t, "limit of "+node.String(), isLimited, node.String() == "depot-4/validator")
	}
}
