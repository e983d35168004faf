package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSilenceIsOverloadAtAStoreThatHasAnsweredOrWhileAnswersAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var routes routeSet
		answering, silent := protocol.PublicKey{1}, protocol.PublicKey{2}
		listResults := func() []bool {
			return []bool{routes.isSilenceOverload(answering, time.Second), routes.isSilenceOverload(silent, time.Second)}
		}
		routes.recordResult(routeDatagram, true, 0)
		routes.recordDatagramAnswer(answering, time.Second)
		testutil.RequireEqual(t, "after a fast answer", listResults(), []bool{true, false})
		routes.recordDatagramSilence(answering)
		testutil.RequireEqual(t, "after a timeout", listResults(), []bool{false, false})
		routes.recordDatagramAnswer(answering, 2*time.Second)
		testutil.RequireEqual(t, "after a slow answer", listResults(), []bool{true, true})
		time.Sleep(2 * idleConnectionTimeout)
		testutil.RequireEqual(t, "without a recent answer", listResults(), []bool{false, false})
	})
}
