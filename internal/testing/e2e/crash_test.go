package e2e

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestRoundsCompleteAfterTwoDepotsAreKilledMidRound(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallNetwork)
	round, receipts := n.saveUpdates(n.unitKeys[:smallNetwork.minUpdates])
	var holders []int
	for depotIndex := range receipts[0].Certificate.Attestations.All() {
		holders = append(holders, depotIndex)
	}
	n.killDepots(holders[:2]...)
	n.checkOutcome(round, append(receipts, n.submitUpdates(round, n.unitKeys[smallNetwork.minUpdates:])...))
	n.checkOutcome(n.saveUpdates(n.unitKeys[:smallNetwork.minUpdates]))
	n.requireAudit()
}

func TestRoundsStallWithThreeDepotsKilledAndResumeWhenOneReturns(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallNetwork)
	round, receipts := n.saveUpdates(n.unitKeys[:smallNetwork.minUpdates])
	n.killDepots(1, 3, 4)
	killTime := protocol.NewTimestamp(time.Now())
	time.Sleep(2 * smallNetwork.period)
	result, err := n.client.SyncAll(n.ctx)
	testutil.RequireNoError(t, err)
	if header := result.View.Head.Last.Header; header.Time > killTime {
		t.Fatalf("four depots committed block %d, proposed %d ms after the kill", header.Height, header.Time-killTime)
	}
	n.startDepots(3)
	n.checkOutcome(round, receipts)
	n.checkOutcome(n.saveUpdates(n.unitKeys[:smallNetwork.minUpdates]))
	n.requireAudit()
}

func TestSavedUpdatesSurviveKillOfAllDepots(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallNetwork)
	for range 2 {
		round, receipts := n.saveUpdates(n.unitKeys[:smallNetwork.minUpdates])
		n.killDepots(allDepots...)
		n.startDepots(allDepots...)
		// The client holds a checkpoint from before the kill, which the log must extend.
		n.checkOutcome(round, receipts)
	}
	n.requireAudit()
}

func TestNewValidatorsStartInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		n := newNetwork(t, smallNetwork)
		nodes := n.plan.Layout.ListNodes()
		testutil.RequireNoError(t, n.cluster.StartNodes(n.ctx, devnet.FilterNodes(nodes, devnet.RoleStore)...))
		order := rand.New(rand.NewPCG(seed, 0)).Perm(testcommittee.DepotCount)
		for startedCount, depotIndex := range order {
			switch startedCount {
			case testcommittee.Quorum - 1:
				n.requireNoCheckpoint()
			case testcommittee.Quorum:
				n.waitForNewRound()
			}
			testutil.RequireNoError(t, n.cluster.StartNodes(n.ctx, devnet.Node{Role: devnet.RoleValidator, DepotIndex: depotIndex}))
		}
		// The remaining five include the two that started after the first block.
		n.killDepots(order[:testcommittee.MaxFaultyDepots]...)
		n.checkOutcome(n.saveUpdates(n.unitKeys[:smallNetwork.minUpdates]))
		n.requireAudit()
		n.cluster.StopAll()
	}
}

func (n *testNetwork) requireNoCheckpoint() {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	if _, err := n.client.WaitForRound(ctx, 0); !errors.Is(err, client.ErrUnavailable) {
		n.t.Fatalf("WaitForRound without a quorum returned %v, expected ErrUnavailable", err)
	}
}
