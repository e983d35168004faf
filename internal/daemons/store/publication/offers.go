package publication

import (
	"context"
	"net/http"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/runningsums"
	"github.com/ciderlane/fedledger/internal/daemons/store/sumexchange"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// offers is what this store serves to other depots for one manifest. It is safe for concurrent use.
type offers struct {
	manifestHash protocol.Hash
	// withdrawn is closed when the store no longer serves them.
	withdrawn          chan struct{}
	attestationChanges notify.Signal

	mutex sync.Mutex
	// attestations holds one frame for each attestation of this store, and only grows.
	attestations []byte
	sums         map[protocol.DepotSet]EncodedSum
}

// EncodedSum is the canonical encoding of a sum.
type EncodedSum struct {
	Data  *runningsums.Content
	Chain protocol.SegmentChain
	// memory is evicted when the store no longer offers the sum.
	memory *httpserver.CachedBuffer
}

// WriteSegments answers a request for the sum. A depot that reads slowly may hold it beyond its round.
func (s *EncodedSum) WriteSegments(writer http.ResponseWriter, request *http.Request) error {
	defer s.memory.Track(request)()
	return httpserver.ServeSegments(writer, request, s.Chain, s.Data)
}

func newOffers(manifestHash protocol.Hash) *offers {
	return &offers{manifestHash: manifestHash, withdrawn: make(chan struct{}), sums: map[protocol.DepotSet]EncodedSum{}}
}

func (o *offers) addSum(holders protocol.DepotSet, sum EncodedSum) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if replaced, isOffered := o.sums[holders]; isOffered {
		replaced.memory.MarkEvicted()
	}
	sum.memory = httpserver.NewCachedBuffer(sum.Data.Size)
	o.sums[holders] = sum
}

// retainTotal withdraws the other sums, so that their memory is free when the next round opens.
func (o *offers) retainTotal() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for holders, sum := range o.sums {
		if holders != sumexchange.TotalHolders {
			sum.memory.MarkEvicted()
			delete(o.sums, holders)
		}
	}
}

// withdraw is called once.
func (o *offers) withdraw() {
	close(o.withdrawn)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, sum := range o.sums {
		sum.memory.MarkEvicted()
	}
}

func (o *offers) addAttestation(attestation *sumexchange.Attestation) {
	defer o.attestationChanges.Broadcast()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.attestations = protocol.AppendFrame(o.attestations, protocol.Encode(attestation))
}

// StreamAttestations passes the body of PatternAttestations to send, piece by piece, until
// the offers are withdrawn. The first piece may be empty. It returns an error only before that piece.
func (p *Publisher) StreamAttestations(ctx context.Context, manifest protocol.Hash, send func([]byte) error) error {
	current, err := p.waitForOffers(ctx, manifest)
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
		case <-current.withdrawn:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

// GetEncodedSum returns the content of PatternSum.
func (p *Publisher) GetEncodedSum(manifest protocol.Hash, holders protocol.DepotSet) (*EncodedSum, error) {
	if current := p.findOffers(manifest); current != nil {
		current.mutex.Lock()
		defer current.mutex.Unlock()
		if sum, isOffered := current.sums[holders]; isOffered {
			return &sum, nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "store has no sum of holder set %07b of manifest %s", holders, manifest)
}
