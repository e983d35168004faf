package publication

import (
	"bufio"
	"context"
	"net/http"
	"sync"

	"github.com/ciderlane/fedledger/internal/chain"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/peers"
	"github.com/ciderlane/fedledger/protocol"
)

// Stores pull attestations from each other. A store that restarts or lags therefore gets
// all of them again, and no store buffers messages about a round that it has not reached.

// retainedTotal is the total of a committed manifest. It outlives its aggregation, so that
// lagging stores can finish after the summary.
type retainedTotal struct {
	manifestHash protocol.Hash
	encoded      []byte
}

// attestSum offers and attests sum, which must be that of holders.
func (a *aggregation) attestSum(holders protocol.DepotSet, sum *completeSum) {
	if holders == TotalHolders && !a.isSpeculative() {
		a.lastTotal.Store(&retainedTotal{manifestHash: a.manifestHash, encoded: sum.encoded})
	}
	a.mutex.Lock()
	_, isAttested := a.encodedSums[holders]
	a.encodedSums[holders] = sum.encoded
	a.mutex.Unlock()
	if !isAttested {
		a.publishAttestation(&Attestation{Sum: &SumStatement{
			Manifest: a.manifestHash, Holders: holders, Hash: sum.hash, Size: uint32(len(sum.encoded)),
		}})
	}
}

func (a *aggregation) publishAttestation(attestation *Attestation) {
	attestation.Signature = a.config.Key.Sign(attestation.BuildMessage(a.snapshot.NetworkID))
	a.mutex.Lock()
	a.attestations = protocol.AppendFrame(a.attestations, protocol.Encode(attestation))
	a.mutex.Unlock()
	a.attestationChanges.Broadcast()
	a.tally.addAttestation(a.self, attestation)
}

func getRosterHash(snapshot *chain.Snapshot) protocol.Hash { return snapshot.State.Roster }

func (a *aggregation) receiveAllAttestations(ctx context.Context, _ *chain.Snapshot) {
	var streams sync.WaitGroup
	defer streams.Wait()
	for _, store := range a.config.Peers.ListAllStores() {
		// The next round may have opened with new keys, which this round does not know.
		if !a.config.Peers.IsSelf(store) && store.Key == a.snapshot.StoreKeys[store.DepotIndex] {
			streams.Go(func() { a.receiveAttestations(ctx, store) })
		}
	}
}

// receiveAttestations counts the attestations of store until ctx ends.
func (a *aggregation) receiveAttestations(ctx context.Context, store peers.Peer) {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := a.readAttestationStream(ctx, store)
		if code := protocol.GetErrorCode(err); code == protocol.CodeInvalidSignature || code == protocol.CodeMalformed {
			a.recordMisbehavior(store.DepotIndex, err.Error())
			return
		}
		if notify.WaitForDuration(ctx, delay) != nil {
			return
		}
	}
}

func (a *aggregation) readAttestationStream(ctx context.Context, store peers.Peer) error {
	response, err := a.config.Peers.Do(ctx, store, peers.Control, http.MethodGet, formatAttestationsPath(a.manifestHash), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reader := bufio.NewReader(response.Body)
	// The last read finds the end of an honest stream, which keeps the connection reusable.
	for range maxAttestationCount + 1 {
		frame, err := protocol.ReadFrame(reader, maxAttestationSize)
		if err != nil {
			return err
		}
		attestation, err := parseAttestation(frame, a.snapshot.NetworkID, a.manifestHash, store.Key)
		if err != nil {
			return err
		}
		a.tally.addAttestation(store, attestation)
	}
	return protocol.Errorf(protocol.CodeMalformed, "stream has more than %d attestations", maxAttestationCount)
}

// StreamAttestations passes the body of PatternAttestations to send, piece by piece, until
// the round ends. The first piece may be empty. It returns an error only before that piece.
func (p *Publisher) StreamAttestations(ctx context.Context, manifest protocol.Hash, send func([]byte) error) error {
	current, err := p.waitForAggregation(ctx, manifest)
	if err != nil {
		return err
	}
	for sentSize := 0; ; {
		changed := current.attestationChanges.Watch()
		current.mutex.Lock()
		frames := current.attestations[sentSize:]
		current.mutex.Unlock()
		if send(frames) != nil {
			return nil
		}
		sentSize += len(frames)
		select {
		case <-changed:
		case <-current.finished:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// GetEncodedSum returns the body of PatternSum.
func (p *Publisher) GetEncodedSum(manifest protocol.Hash, holders protocol.DepotSet) ([]byte, error) {
	if total := p.lastTotal.Load(); total != nil && total.manifestHash == manifest && holders == TotalHolders {
		return total.encoded, nil
	}
	if current := p.currentAggregation.Load(); current != nil && current.manifestHash == manifest {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		if encoded := current.encodedSums[holders]; encoded != nil {
			return encoded, nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "store has no sum of holder set %07b of manifest %s", holders, manifest)
}
