package validator

import (
	"bufio"
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/platform/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// pathMessages streams the messages for the validator that requests it. The receiver
// dials because only it can tell, by silence, that a connection is dead.
const pathMessages = "/v1/messages"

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
}

type sendQueue struct {
	frames chan []byte
	size   atomic.Int64
	// wakeup tells the writer that frames is not empty.
	wakeup chan struct{}
	cancel context.CancelFunc
}

// enqueueFrame never blocks. It returns false if the queue of a connected peer is full.
func (l *link) enqueueFrame(frame []byte) bool {
	queue := l.outgoing.Load()
	if queue == nil {
		return true
	}
	if queue.size.Add(int64(len(frame))) <= maxSendQueueSize {
		select {
		case queue.frames <- frame:
			return true
		default:
		}
	}
	queue.size.Add(-int64(len(frame)))
	return false
}

// wakeWriters starts the transmission of the queued frames.
func (v *Validator) wakeWriters() {
	for _, peerLink := range *v.links.Load() {
		if queue := peerLink.outgoing.Load(); queue != nil && len(queue.frames) > 0 {
			select {
			case queue.wakeup <- struct{}{}:
			default:
			}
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
			peerLink = &link{peer: peer, redial: make(chan struct{}, 1)}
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
	key, _ := transport.GetPeerKey(request)
	peerLink := v.findLink(key)
	if peerLink == nil {
		return protocol.Errorf(protocol.CodeForbidden, "key %s is not the key of a peer validator", key)
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(peerLink.ctx, cancel)()
	queue := &sendQueue{frames: make(chan []byte, maxSendQueueLength), wakeup: make(chan struct{}, 1), cancel: cancel}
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

// writeFrames returns when ctx ends or the connection fails.
func (q *sendQueue) writeFrames(ctx context.Context, stream *frameStream) {
	keepAlive := time.NewTimer(streamKeepAliveInterval)
	defer keepAlive.Stop()
	for stream.flushFrames() == nil {
		keepAlive.Reset(streamKeepAliveInterval)
		select {
		case <-ctx.Done():
			return
		case <-keepAlive.C:
			stream.writeFrame(protocol.AppendFrame(nil, nil))
		case <-q.wakeup:
		}
		for range len(q.frames) {
			frame := <-q.frames
			stream.writeFrame(frame)
			q.size.Add(-int64(len(frame)))
		}
	}
}

// receiveFromPeer keeps a stream from the peer open until its link ends.
func (v *Validator) receiveFromPeer(client *transport.Client, peerLink *link) {
	quota := semaphore.NewWeighted(maxInputQueueSize)
	for failureIndex := 0; peerLink.ctx.Err() == nil; failureIndex++ {
		startTime := time.Now()
		err := v.readMessages(client, peerLink, quota)
		v.config.Logger.Debug("peer stream ended", "address", peerLink.peer.Address, "error", err)
		if time.Since(startTime) > redialBackoff.Max {
			failureIndex = 0
		}
		select {
		case <-peerLink.ctx.Done():
		case <-peerLink.redial:
		case <-time.After(redialBackoff.GetDelay(failureIndex)):
		}
	}
}

// readMessages returns the reason why one stream ended.
func (v *Validator) readMessages(client *transport.Client, peerLink *link, quota *semaphore.Weighted) error {
	peer := peerLink.peer
	response, err := client.Send(peerLink.ctx, transport.NewPinnedTarget(peer.Address, peer.Key), transport.Request{Path: pathMessages})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for reader := bufio.NewReader(response.Body); ; {
		frame, err := protocol.ReadFrame(reader, engine.MaxMessageSize)
		if err != nil {
			return err
		}
		if len(frame) == 0 {
			continue
		}
		message, err := engine.DecodeMessage(frame)
		if err != nil {
			v.metrics.malformedMessages.Inc()
			return err
		}
		v.verifyMessageEntries(message)
		if err := v.enqueueInput(peerLink.ctx, peer.Key, message, quota, len(frame)); err != nil {
			return err
		}
	}
}

// verifyMessageEntries fills the verification cache, so that the engine need not verify.
func (v *Validator) verifyMessageEntries(message *engine.Message) {
	snapshot, now := v.view.Load().snapshot, v.readClocks().Wall
	if len(message.Entries) > 0 {
		oldest := message.Entries[0]
		// The engine ignores a known update unverified, but learns that the sender finds it overdue.
		message.Entries = v.verifier.filterSubmission(snapshot, message.Entries, now)
		if v.verifier.isUpdateKnown(&oldest) {
			message.Entries = append(message.Entries, oldest)
		}
	} else if message.Consensus != nil && message.Consensus.Proposal != nil && message.Consensus.GetHeight() > snapshot.Header.Height {
		v.verifier.verifyBlockEntries(snapshot, &message.Consensus.Proposal.Block, now)
	}
}
