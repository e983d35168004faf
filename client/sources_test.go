package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestDemotionKeepsTheFailureCountOfADepot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources, depot := &sourceSet{penalties: map[source]penalty{}}, source{depotIndex: 1}
		sources.penalizeSource(depot, true, time.Minute)
		time.Sleep((penaltyPeriods + 1) * time.Minute)
		sources.demoteSource(depot, time.Minute)
		time.Sleep(2 * time.Minute)
		sources.penalizeSource(depot, false, time.Minute)
		testutil.RequireEqual(t, "second penalty", time.Until(sources.penalties[depot].endTime), 2*penaltyPeriods*time.Minute)
		testutil.RequireEqual(t, "hasServedInvalidData", sources.penalties[depot].hasServedInvalidData, true)
	})
}
