package validator

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// checkpointWithholder is an Interceptor that sends no checkpoint signature once isActive is set.
type checkpointWithholder struct {
	voteCounter
	isActive atomic.Bool
}

func (w *checkpointWithholder) InterceptSend(recipient protocol.PublicKey, message *engine.Message, send func(protocol.PublicKey, *engine.Message)) {
	if message.Checkpoint == nil || !w.isActive.Load() {
		send(recipient, message)
	}
}

// Two Byzantine validators and the outgoing one never sign the checkpoint of the change.
func TestKeyChangeIsProvableWithoutItsCheckpoint(t *testing.T) {
	for _, version := range []uint64{protocol.Version1, protocol.Version2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster, withholder := newTestClusterOfVersion(t, 32, version), &checkpointWithholder{}
				for _, node := range cluster.nodes[1:4] {
					node.config.Interceptor = withholder
				}
				key, address := testchain.DeriveKey("successor", 0), "successor.invalid:7400"
				cluster.startNodes(0, 1, 2, 3, 4, 5, 6, cluster.addNode(key, address))
				cluster.waitForOpenRound(0)
				network := cluster.ledger.Network
				depot := network.Genesis.Depots[3]
				depot.ValidatorKey, depot.VRFKey, depot.Endpoints.ValidatorAddress = key.GetPublicKey(), key.GetVRFKey(), address
				cluster.commitEntry(0, cluster.ledger.SignProposal(protocol.Action{ReplaceDepot: &protocol.ReplaceDepot{DepotIndex: 3, Depot: depot}}))
				withholder.isActive.Store(true)
				abandonment := cluster.ledger.SignProposal(protocol.Action{AbandonRound: &protocol.AbandonRound{Round: 1}})
				cluster.commitEntry(0, abandonment) // The checkpoint of the next empty block covers it.

				db := cluster.nodes[0].validator.db
				transition := testutil.RequireValue(db.BuildTransition(1))
				history, err := checkpoint.NewValidatorHistory(network).Extend(network.ID, transition)
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "presence of the commit certificate", transition.Commit != nil, true)
				testutil.RequireEqual(t, "validator key of depot 3", history[1].Keys[3], key.GetPublicKey())
			})
		})
	}
}
