package validator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestIgnoredClockStepOutlastsASkipToLaterBlocks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const step = 24 * time.Hour
		cluster := newTestCluster(t, 8)
		var clockOffset atomic.Int64
		node := cluster.nodes[0]
		node.config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
		cluster.startNodes(0, 1, 2, 3, 4)
		cluster.waitForOpenRound(0)
		cluster.stopNodes(0)
		node.config.Listener = node.openListener()
		validator := testutil.RequireValue(New(node.config))
		defer node.config.Listener.Close()
		defer func() { testutil.RequireNoError(t, validator.closeStorage()) }()
		clockOffset.Store(int64(step))
		testutil.RequireNoError(t, validator.executeWrite(func() (bool, error) { return true, nil }))
		testutil.RequireEqual(t, "ignored step", validator.engine.GetIgnoredClockStep(), protocol.NewMilliseconds(step))
	})
}

func TestReadinessResponseNamesTheIgnoredClockStep(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 8)
		var clockOffset atomic.Int64
		cluster.nodes[0].config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
		cluster.startNodes(0, 1, 2, 3, 4)
		cluster.waitForOpenRound(0)
		clockOffset.Store(int64(time.Hour))
		time.Sleep(2 * time.Second)
		response, err := cluster.client.Send(t.Context(), cluster.getTarget(0), httpclient.Request{Path: httpapi.PathValidatorReadiness})
		testutil.RequireNoError(t, err)
		defer response.Body.Close()
		testutil.RequireEqual(t, "ignored step", response.Header.Get(httpapi.HeaderIgnoredClockStep), "3600000")
	})
}
