package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// A program may take the file from another client, or from an earlier run without a state directory.
func TestUrgentDownloadNeedsNoView(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		file := u.GetView().GetQuantizedFile()
		file.IsUrgent = true
		for _, key := range []*protocol.PrivateKey{nil, u.network.UnitKeys[1]} {
			options := client.Options{UnitKey: key, DialContext: u.network.DialContext, DialDatagram: u.network.DialContext}
			content := testutil.RequireValue(openClient(t, u.network, options).GetModel(t.Context(), file))
			testutil.RequireEqual(t, "hash", protocol.HashBytes(content), file.Hash)
		}
	})
}

// The first depot serves everything but stalledPath. The second claims the longest queue, and never invites the unit.
func TestTwoDepotsCannotDelayAnUpdateWithALongQueueAndAStall(t *testing.T) {
	for _, stalledPath := range []string{"/", "/v1/models/", "/v1/uploads/"} {
		for _, isDropping := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s with dropped datagrams %t", stalledPath, isDropping), func(t *testing.T) {
				runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
					u.restartClient(t) // A store that has answered a datagram may be silent for three failover timeouts.
					if isDropping {
						setDatagramFaults(u.network.Stores[2:], mockstore.DropDatagrams)
					}
					testutil.RequireValue(u.Sync(t.Context()))
					u.network.Stores[0].SetFault(mockstore.NeverRespond().RestrictTo(stalledPath))
					u.network.Stores[1].SetFault(mockstore.NeverRespond())
					u.reportQueueDelay(u.GetView().GetState().NextSeed, 65*time.Second, 1)
					setBusy(u.network.Stores[2:], true)
					startTime := time.Now().Add(u.GetTimeLeft())
					time.AfterFunc(u.GetTimeLeft()+time.Second, func() { setBusy(u.network.Stores[2:], false) })
					u.waitForOpening(t, u.GetTimeLeft())
					u.contributeUpdate(t)
					if duration := time.Since(startTime); duration > 2*time.Second {
						t.Errorf("update was saved %v after the opening, expected at most 2 s", duration)
					}
				})
			})
		}
	}
}

func TestEndlessQueueOfOneDepotCannotHoldARequestForAMissingConfig(t *testing.T) {
	runInvitedUnit(t, func(t *testing.T, u *invitedUnit) {
		u.waitForOpening(t, u.GetTimeLeft())
		u.reportQueueDelay(u.GetView().GetRound().Seed, time.Minute, 6)
		ctx, cancel := context.WithTimeout(t.Context(), u.GetTimeLeft()+time.Minute)
		defer cancel()
		if _, err := u.GetConfig(ctx, protocol.Hash{1}); err == nil || ctx.Err() != nil {
			t.Errorf("error is %v, expected a failure before the end of the context", err)
		}
	})
}
