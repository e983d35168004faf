package repair

import (
	"context"
	"path"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// PathStoredRound serves an encoded uint64: the store attests that it has fsynced the model
// of that round or a later one. A model certificate needs only three attestations, so the
// ledger does not show when five depots have the model. The pinned store key of the
// connection authenticates the answer, which is never relayed.
const PathStoredRound = httpapi.PathPeerPrefix + "stored-round"

// FormatStoredRoundPath returns PathStoredRound for the models of task.
func FormatStoredRoundPath(task protocol.TaskName) string {
	return path.Join(PathStoredRound, string(task))
}

// maxEncodedUintSize is the size of the largest CBOR unsigned integer.
const maxEncodedUintSize = 9

// queryAttestedRound returns the greatest round of task that five depots attest. It returns as soon
// as that reaches sufficientRound, so that a silent depot delays nothing.
func (r *Repairer) queryAttestedRound(ctx context.Context, task protocol.TaskName, sufficientRound uint64) uint64 {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	type answer struct {
		depotIndex int
		round      uint64
	}
	stores := r.config.Peers.ListAllStores()
	answers := make(chan answer, len(stores))
	for _, store := range stores {
		requests.Go(func() { answers <- answer{store.DepotIndex, r.queryStoredRound(ctx, task, store)} })
	}
	var rounds [protocol.MaxDepotCount]uint64
	var attestedRound uint64
	committee := r.config.Peers.GetCommittee()
	for remainingCount := len(stores); remainingCount > 0 && attestedRound < sufficientRound; remainingCount-- {
		next := <-answers
		rounds[next.depotIndex] = max(rounds[next.depotIndex], next.round)
		attestedRound = protocol.SelectGreatest(committee, rounds, committee.GetQuorum())
	}
	return attestedRound
}

// queryStoredRound returns zero if store gives no valid answer.
func (r *Repairer) queryStoredRound(ctx context.Context, task protocol.TaskName, store peers.Peer) uint64 {
	if r.config.Peers.IsSelf(store) {
		return r.config.ModelSyncer.GetStoredRound(task)
	}
	body, err := r.config.Peers.Fetch(ctx, store, peers.Control, transport.Request{Path: FormatStoredRoundPath(task)}, maxEncodedUintSize)
	if err != nil {
		return 0
	}
	round, err := protocol.Decode[uint64](body)
	if err != nil {
		return 0
	}
	return *round
}
