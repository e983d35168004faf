package validator

import (
	"context"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

// pathMessages streams the messages for the validator that requests it. The receiver
// dials because only it can tell, by silence, that a connection is dead.
const pathMessages = "/v1/messages"

// queryFragments makes a peer of release 0.4.0 send fragments, as later releases always do.
const queryFragments = "fragments"

// queryCompact tells that the requester accepts compact proposals.
const queryCompact = "compact"

// link holds both directions of the connection to one peer.
type link struct {
	peer engine.Peer
	// ctx ends when the peer is removed or changes its address.
	ctx    context.Context
	cancel context.CancelFunc
	// outgoing is the stream that the peer has requested, or nil.
	outgoing atomic.Pointer[sendQueue]
	// redial ends the delay before the next dial.
	redial chan struct{}
	// transfer is the progress of an incoming large message that the engine has not yet seen, or nil.
	transfer atomic.Pointer[engine.Transfer]
	// inputQuota and inputLimiter outlast the incoming streams.
	inputQuota   *semaphore.Weighted
	inputLimiter *inputLimiter
}

// wakeWriters starts the transmission of the queued messages.
func (v *Validator) wakeWriters() {
	for _, peerLink := range *v.links.Load() {
		if queue := peerLink.outgoing.Load(); queue != nil {
			queue.wakeWriter()
		}
	}
}

// observeTransfers needs no wakeup of its own: a transfer only postpones timers.
func (v *Validator) observeTransfers() {
	for key, peerLink := range *v.links.Load() {
		if transfer := peerLink.transfer.Swap(nil); transfer != nil {
			v.engine.ObserveTransfer(key, *transfer)
		}
	}
}

func (v *Validator) findLink(key protocol.PublicKey) *link { return (*v.links.Load())[key] }

// replaceLinks keeps the links of unchanged peers, starts new ones and ends the rest.
func (v *Validator) replaceLinks(ctx context.Context, peers []engine.Peer, startReceiver func(*link)) {
	links := make(map[protocol.PublicKey]*link, len(peers))
	for _, peer := range peers {
		peerLink := v.findLink(peer.Key)
		if peerLink == nil || peerLink.peer != peer {
			peerLink = &link{
				peer: peer, redial: make(chan struct{}, 1),
				inputQuota: semaphore.NewWeighted(maxInputQueueSize), inputLimiter: newInputLimiter(peerBytesPerSecond),
			}
			peerLink.ctx, peerLink.cancel = context.WithCancel(ctx)
			startReceiver(peerLink)
		}
		links[peer.Key] = peerLink
	}
	for key, previous := range *v.links.Swap(&links) {
		if links[key] != previous {
			previous.cancel()
		}
	}
}

// serveMessages sends a peer its messages. A new stream replaces the previous one.
func (v *Validator) serveMessages(writer http.ResponseWriter, request *http.Request) error {
	key, _ := httpserver.GetPeerKey(request)
	peerLink := v.findLink(key)
	if peerLink == nil {
		return protocol.Errorf(protocol.CodeForbidden, "key %s is not the key of a peer validator", key)
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(peerLink.ctx, cancel)()
	queue := newSendQueue(cancel)
	queue.acceptsCompact = request.URL.Query().Has(queryCompact)
	if previous := peerLink.outgoing.Swap(queue); previous != nil {
		previous.cancel()
	}
	defer peerLink.outgoing.CompareAndSwap(queue, nil)
	select {
	case peerLink.redial <- struct{}{}:
	default:
	}
	stream := newFrameStream(writer)
	// A peer that never reads must not keep the queues of replaced streams in memory.
	defer stream.abortWhenDone(ctx)()
	queue.writeFrames(ctx, stream)
	return nil
}
