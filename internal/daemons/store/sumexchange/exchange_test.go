package sumexchange

import (
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// The store belongs to depot 0. The blobs of smallSet are smaller than its sum.
const (
	ownSet, smallSet, foreignSet protocol.DepotSet = 0x1f, 0x3e, 0x7c
	sumSize                                        = 100
)

func newTestExchange(requested protocol.DepotSet) *Exchange {
	e := New(Config{Committee: protocol.DefaultCommittee, BlobSizes: map[protocol.DepotSet]int64{ownSet: 10 * sumSize, smallSet: sumSize / 2, foreignSet: 10 * sumSize}})
	if e.RequestSum(requested); requested != TotalHolders {
		e.RecordSum(TotalHolders)
	}
	return e
}

func attestSum(e *Exchange, holders protocol.DepotSet, depotIndexes ...int) {
	for _, depotIndex := range depotIndexes {
		e.AddAttestation(Store{DepotIndex: depotIndex}, &Attestation{Sum: &SumStatement{Holders: holders, Size: sumSize}})
	}
}

// runSteps follows the wakeups from startTime to endTime, and describes the work.
func runSteps(e *Exchange, startTime, endTime time.Duration, liveDepots protocol.DepotSet) (work string) {
	for now := startTime; now < endTime; {
		ready := e.Step(now, liveDepots)
		for range ready.Assemblies {
			work += fmt.Sprintf("assembly at %v; ", now)
		}
		for range ready.Downloads {
			work += fmt.Sprintf("download at %v; ", now)
		}
		now = ready.Wakeup
	}
	return work
}

func TestCheaperMethodStartsFirst(t *testing.T) {
	for name, test := range map[string]struct {
		holders, liveDepots protocol.DepotSet
		quorumTime          time.Duration
		expected            string
	}{
		"own set":             {ownSet, testcommittee.AllDepots, time.Second, "assembly at 0s; download at 1.2s; "},
		"total":               {TotalHolders, testcommittee.AllDepots, time.Second, "assembly at 0s; download at 1.2s; "},
		"foreign set":         {foreignSet, testcommittee.AllDepots, time.Second, "download at 1s; "},
		"few blobs":           {smallSet, testcommittee.AllDepots, time.Second, "assembly at 1s; download at 1.2s; "},
		"late signatures":     {foreignSet, testcommittee.AllDepots, 4 * time.Second, "assembly at 3s; download at 4s; "},
		"unreachable holders": {foreignSet, 0x0f, Never, "assembly at 400ms; "},
	} {
		e := newTestExchange(test.holders)
		attestSum(e, test.holders, 2, 3)
		actual := runSteps(e, 0, test.quorumTime, test.liveDepots)
		attestSum(e, test.holders, 4)
		testutil.RequireEqual(t, name, actual+runSteps(e, test.quorumTime, Never, test.liveDepots), test.expected)
	}
}

func TestNoBlobsAreFetchedWhileOtherSumsArrive(t *testing.T) {
	e := newTestExchange(foreignSet)
	var actual string
	for index, holders := range []protocol.DepotSet{ownSet, smallSet} {
		actual += runSteps(e, time.Duration(index)*2*time.Second, time.Duration(index+1)*2*time.Second, testcommittee.AllDepots)
		e.RecordSum(holders)
	}
	testutil.RequireEqual(t, "work", actual+runSteps(e, 4*time.Second, Never, testcommittee.AllDepots), "assembly at 7s; ")
}

func TestFailedDownloadStartsTheAssemblyUnlessTheSumIsResolved(t *testing.T) {
	for isResolved, expected := range map[bool]string{false: "assembly at 1s; ", true: ""} {
		e := newTestExchange(foreignSet)
		attestSum(e, foreignSet, 2, 3, 4)
		e.Step(0, testcommittee.AllDepots)
		if e.RecordDownloadFailure(foreignSet); isResolved {
			e.RecordSum(foreignSet)
		}
		testutil.RequireEqual(t, "work", runSteps(e, time.Second, Never, testcommittee.AllDepots), expected)
	}
}

func TestCertificateNeedsThreeMatchingAttestationsAndIsReturnedOnce(t *testing.T) {
	e := newTestExchange(TotalHolders)
	for depotIndex, round := range []uint64{9, 9, 1, 1, 1, 1} {
		e.AddAttestation(Store{DepotIndex: depotIndex}, &Attestation{Model: &protocol.ModelStatement{Round: round}})
		actual := e.Step(0, testcommittee.AllDepots).Certificate
		if (actual != nil) != (depotIndex == 4) || actual != nil && (actual.Statement.Round != 1 || actual.Attestations.Signers != 0b11100) {
			t.Fatalf("certificate after depot %d is %+v, expected one of depots 2 to 4, after depot 4", depotIndex, actual)
		}
	}
	testutil.RequireEqual(t, "conflicting signers", e.ListConflictingSigners(), 0b11)
}

func TestTotalIsReplicatedWithFiveMatchingSigners(t *testing.T) {
	e := newTestExchange(ownSet)
	e.AddAttestation(Store{DepotIndex: 6}, &Attestation{Sum: &SumStatement{Holders: TotalHolders, Size: sumSize + 1}})
	for depotIndex := range 6 {
		e.AddAttestation(Store{DepotIndex: depotIndex}, &Attestation{Sum: &SumStatement{Holders: TotalHolders, Size: sumSize}})
		testutil.RequireEqual(t, fmt.Sprintf("total of %d signers is replicated", depotIndex+1), e.IsTotalReplicated(), depotIndex+1 >= 5)
	}
}
