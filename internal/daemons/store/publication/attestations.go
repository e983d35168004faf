package publication

import (
	"bufio"
	"context"
	"io"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/hedge"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Stores pull attestations from each other. A store that restarts or lags therefore gets
// all of them again, and no store buffers messages about a round that it has not reached.

func convertPeer(store peers.Peer) sumexchange.Store {
	return sumexchange.Store{DepotIndex: store.DepotIndex, Name: store.Name}
}

func (a *aggregation) addAttestation(store peers.Peer, attestation *sumexchange.Attestation) {
	a.applyInput(func(exchange *sumexchange.Exchange) { exchange.AddAttestation(convertPeer(store), attestation) })
}

func (a *aggregation) publishAttestation(attestation *sumexchange.Attestation) {
	attestation.Signature = a.config.Key.Sign(attestation.BuildMessage(a.snapshot.NetworkID))
	a.offers.addAttestation(attestation)
	a.addAttestation(a.self, attestation)
}

func getRosterHash(snapshot *chain.Snapshot) protocol.Hash { return snapshot.State.Roster }

// receiveAllAttestations starts with the stores that normally suffice: the neighbors for the total and the model, and
// those that are responsible for the holder sets of this one. It adds all others if the result is late.
func (a *aggregation) receiveAllAttestations(ctx context.Context, _ *chain.Snapshot) {
	var streams sync.WaitGroup
	defer streams.Wait()
	isSubscribed := map[peers.Peer]bool{}
	subscribe := func(stores []peers.Peer) {
		for _, store := range stores {
			// The next round may have opened with new keys, which this round does not know.
			if !isSubscribed[store] && !a.config.Peers.IsSelf(store) &&
				store.Key == a.snapshot.StoreKeys[store.DepotIndex] {
				isSubscribed[store] = true
				streams.Go(func() { a.receiveAttestations(ctx, store) })
			}
		}
	}
	subscribe(a.config.Peers.ListNeighbors())
	for _, holders := range a.assignHolderSets()[a.self] {
		for depotIndex := range (holders & a.config.Peers.GetCommittee().GetMembers()).All() {
			if !a.sets[holders].isSmall {
				subscribe(a.rankStores(depotIndex, holders)[:1])
			}
		}
	}
	if notify.WaitForDuration(ctx, subscriptionDelay) == nil &&
		(!a.isSpeculative() || a.sets[sumexchange.TotalHolders].result.Load() == nil) {
		subscribe(a.config.Peers.ListAllStores())
	}
}

// receiveAttestations counts the attestations of store until ctx ends.
func (a *aggregation) receiveAttestations(ctx context.Context, store peers.Peer) {
	for failureIndex := 0; ; failureIndex++ {
		err := a.readAttestationStream(ctx, store)
		if code := protocol.GetErrorCode(err); code == protocol.CodeInvalidSignature || code == protocol.CodeMalformed || code == protocol.CodeTooLarge {
			a.metrics.RecordMisbehavior(store.DepotIndex, err.Error())
			return
		}
		if notify.WaitForDuration(ctx, hedge.RetryBackoff.GetDelay(failureIndex)) != nil {
			return
		}
	}
}

func (a *aggregation) readAttestationStream(ctx context.Context, store peers.Peer) error {
	stream, streamWriter := io.Pipe()
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { stream.CloseWithError(ctx.Err()) })()
	go a.copyAttestationStream(ctx, store, streamWriter)
	reader := bufio.NewReader(stream)
	for range a.maxAttestationCount + 1 {
		frame, err := protocol.ReadFrame(reader, maxAttestationSize)
		if err != nil {
			return err
		}
		attestation, err := sumexchange.ParseAttestation(frame, a.snapshot.NetworkID, a.offers.manifestHash, store.Key)
		if err != nil {
			return err
		}
		a.hasPeerAttestation.Store(true)
		a.addAttestation(store, attestation)
	}
	return protocol.Errorf(protocol.CodeMalformed, "stream has more than %d attestations", a.maxAttestationCount)
}

// copyAttestationStream outlives ctx until an honest store has ended its stream, because
// cancelling the request would cost the next round a TLS handshake.
func (a *aggregation) copyAttestationStream(ctx context.Context, store peers.Peer, writer *io.PipeWriter) {
	requestContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(offerRetention+aggregationWaitTimeout, cancel) })()
	request := httpclient.Request{Path: formatAttestationsPath(a.offers.manifestHash)}
	response, err := a.config.Peers.Send(requestContext, store, peers.Control, request)
	if err == nil {
		defer response.Body.Close()
		if _, err = io.Copy(writer, response.Body); ctx.Err() != nil {
			maxSize := int64(a.maxAttestationCount) * maxAttestationSize
			_, _ = io.CopyN(io.Discard, response.Body, maxSize) // A failure only closes the connection.
		}
	}
	writer.CloseWithError(err)
}
