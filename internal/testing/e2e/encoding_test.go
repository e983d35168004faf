//go:build external

package e2e

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExternalEncodingChangesWhileUnitsTrain(t *testing.T) {
	usePythonAuditor(t)
	n := startOperatedNetwork(t, smallNetwork)
	unitName := n.writeUnitFiles(0)
	n.startDaemon("unit", unitName)
	n.startFleet(3, smallNetwork.unitCount-3)

	// Two units keep an int8 update pending across the changes. Only the first was saved.
	var saved, unsent *client.Update
	testutil.WaitUntil(t, "an int8 update is saved", func() bool {
		round := n.waitForNewRound()
		saved = client.NewUpdate(n.genesis.ID, n.unitKeys[1], round, n.buildBlob(round, n.unitKeys[1]), 1)
		unsent = client.NewUpdate(n.genesis.ID, n.unitKeys[2], round, n.buildBlob(round, n.unitKeys[2]), 1)
		_, err := n.client.Submit(n.ctx, n.unitKeys[1], saved)
		return err == nil
	})
	firstRound := saved.Envelope.Envelope.Round

	requireUnitBlob := func(expectedSize int) {
		t.Helper()
		testutil.WaitUntil(t, "a round aggregates the unit's update", func() bool {
			manifest, err := n.client.GetManifest(n.ctx, n.finishRound())
			if err != nil || len(manifest.Updates) < smallNetwork.minUpdates {
				return false
			}
			testutil.RequireEqual(t, "number of exclusions", len(manifest.Exclusions), 0)
			update := manifest.FindUpdate(n.unitKeys[0].GetPublicKey())
			if update != nil {
				testutil.RequireNoError(t, n.client.GetBlob(n.ctx, manifest.Round, update, make([]byte, expectedSize)))
			}
			return update != nil
		})
	}
	n.applyProposal("encoding weights 2bit")
	requireUnitBlob(258)
	n.applyProposal("encoding weights 1bit")
	n.applyProposal(fmt.Sprint("rollback ", firstRound))
	requireUnitBlob(130)
	n.applyProposal("encoding weights 1bit/8")
	requireUnitBlob(18)
	n.applyProposal("parameters --dithered-copies")
	n.requireAggregation()
	requireUnitBlob(18)

	_, err := n.client.Submit(n.ctx, n.unitKeys[1], saved)
	testutil.RequireNoError(t, err)
	if _, err := n.client.Submit(n.ctx, n.unitKeys[2], unsent); !errors.Is(err, client.ErrRoundClosed) {
		t.Errorf("the unsent update gives %v, expected ErrRoundClosed", err)
	}
	n.applyProposal("encoding weights int8")
	requireUnitBlob(4 * protocol.ChunkSize)
	n.requireBothAudits(firstRound, n.finishRound())
}
