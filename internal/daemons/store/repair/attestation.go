package repair

import (
	"context"
	"path"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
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
	committee := r.config.Peers.GetCommittee()
	return r.queryQuorum(ctx, r.config.Peers.ListAllStores(), committee.GetQuorum(), sufficientRound,
		func(ctx context.Context, store peers.Peer) uint64 { return r.queryStoredRound(ctx, task, store) })
}

// queryQuorum returns the greatest value that depotCount depots reach, at once if that is sufficientValue.
func (r *Repairer) queryQuorum(ctx context.Context, stores []peers.Peer, depotCount int, sufficientValue uint64,
	queryStore func(context.Context, peers.Peer) uint64,
) (value uint64) {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	var values [protocol.MaxDepotCount]uint64
	hedge.Quorum[peers.Peer, uint64]{
		Sources: stores, AnswerCount: len(stores),
		Ask: func(ctx context.Context, store peers.Peer) (uint64, error) { return queryStore(ctx, store), nil },
		OnOutcome: func(ended *hedge.Outcome[peers.Peer, uint64]) {
			values[ended.Source.DepotIndex] = max(values[ended.Source.DepotIndex], ended.Value)
			if value = protocol.SelectGreatest(r.config.Peers.GetCommittee(), values, depotCount); value >= sufficientValue {
				cancel()
			}
		},
	}.Run(ctx)
	return value
}

// queryStoredRound returns zero if store gives no valid answer.
func (r *Repairer) queryStoredRound(ctx context.Context, task protocol.TaskName, store peers.Peer) uint64 {
	if r.config.Peers.IsSelf(store) {
		return r.config.ModelSyncer.GetStoredRound(task)
	}
	return r.queryRound(ctx, store, FormatStoredRoundPath(task))
}

// queryRound returns the round number that store serves at requestPath, or zero if it gives no valid answer.
func (r *Repairer) queryRound(ctx context.Context, store peers.Peer, requestPath string) uint64 {
	ctx, cancel := context.WithTimeout(ctx, peerQueryTimeout)
	defer cancel()
	body, err := r.config.Peers.Fetch(ctx, store, peers.Control, httpclient.Request{Path: requestPath}, maxEncodedUintSize)
	if err != nil {
		return 0
	}
	round, err := protocol.Decode[uint64](body)
	if err != nil {
		return 0
	}
	return *round
}
