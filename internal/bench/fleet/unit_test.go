package fleet

import (
	"syscall"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOnlyErrorResponsesCountAsRefusals(t *testing.T) {
	unit := &simulatedUnit{simulator: &simulator{}}
	for _, err := range []error{syscall.ECONNREFUSED, transport.ErrStalled, &httpclient.ResponseError{}} {
		unit.observeEvent(client.Event{Kind: client.EventFailure, Err: err})
	}
	for _, expected := range [][]int{{3, 1}, {0, 0}} {
		var event Event
		unit.reportEvent(&event)
		testutil.RequireEqual(t, "failovers and refusals", []int{event.FailoverCount, event.RefusalCount}, expected)
	}
}
