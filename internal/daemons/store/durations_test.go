package store_test

import (
	"encoding/json"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/internal/daemons/store/query"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestEachUnitAddsItsDurationsOnceAndNoneFailsAnUpload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, teststores.Options{}).startDepots(testcommittee.AllDepots)
		node := c.getNode(0)
		upload := func(sampleIndex int, durations string) {
			request := c.buildUpload(node, c.newUpdate(sampleIndex, 0))
			request.Header.Set(httpapi.HeaderDurations, durations)
			testutil.RequireNoError(t, c.sendUpload(node, request))
		}
		upload(0, "12,3400,56000")
		upload(0, "1,1,1")
		for index, malformed := range []string{"", "1,2", "-1,2,3", "1,2,4294967296", "a,b,c"} {
			upload(index+1, malformed)
		}
		c.closeRound()
		request := httpclient.Request{Path: "/v1/explorer/rounds/1"}
		body := testutil.RequireValue(c.client.Fetch(t.Context(), c.getTarget(node), request, 1<<20))
		var details struct{ Phases query.Phases }
		testutil.RequireNoError(t, json.Unmarshal(body, &details))
		testutil.RequireEqual(t, "download", details.Phases.Download, query.Quantiles{Count: 1, P50: 12, P90: 12})
		testutil.RequireEqual(t, "training", details.Phases.Training, query.Quantiles{Count: 1, P50: 3400, P90: 3400})
		testutil.RequireEqual(t, "upload seconds", details.Phases.Upload.P50/1000, 56)
	})
}
