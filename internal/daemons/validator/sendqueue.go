package validator

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/protocol"
)

var digestSeed = maphash.MakeSeed()

// outgoingMessage is an encoded message, which the queues of all its recipients share.
type outgoingMessage struct {
	data   []byte
	digest uint64
	kind   engine.Kind
	// lastHeight is the result of engine.Message.GetLastHeight.
	lastHeight uint64
	// vote is that of a proposal or certificate.
	vote protocol.Vote
	// proposal is set if the recipient may ask for entries that data omits.
	proposal *hashedProposal
}

func newOutgoingData(kind engine.Kind, data []byte) *outgoingMessage {
	return &outgoingMessage{data: data, digest: maphash.Bytes(digestSeed, data), kind: kind}
}

func newOutgoingMessage(message *engine.Message) *outgoingMessage {
	outgoing := newOutgoingData(message.GetKind(), protocol.Encode(message))
	outgoing.lastHeight = message.GetLastHeight()
	switch outgoing.kind {
	case engine.KindProposal:
		outgoing.vote = message.Consensus.Proposal.Signed.Vote
	case engine.KindCertificate:
		outgoing.vote = message.Consensus.Certificate.Vote
	}
	return outgoing
}

// bulkSlot holds the large message of one kind.
type bulkSlot struct {
	// message is nil if there is nothing to send. offset counts its bytes that were sent.
	message *outgoingMessage
	offset  int
	// A copy of the last message that was sent, which has sentDigest, is dropped until repeatTime.
	sentDigest uint64
	repeatTime time.Time
}

// sendQueue holds the messages for one stream. The engine repeats messages on timers that know nothing
// of the link, so the queue drops a copy of one that is queued or may still be in transit. Small
// messages overtake large ones. It is safe for concurrent use.
type sendQueue struct {
	cancel context.CancelFunc
	// wakeup tells the writer that the queue may not be empty.
	wakeup chan struct{}
	// acceptsCompact is false for a peer of release 0.4.0.
	acceptsCompact bool

	mutex sync.Mutex
	// smallFrames holds the frames of the small messages, and smallDigests their digests.
	smallFrames  []byte
	smallDigests map[uint64]bool
	slots        [engine.BulkKindCount]bulkSlot
	// lastTimeout is the vote of the latest timeout certificate.
	lastTimeout protocol.Vote
	// sentProposal is that of the latest large proposal, if it was compact and the peer has not asked for entries.
	sentProposal *hashedProposal
}

func newSendQueue(cancel context.CancelFunc) *sendQueue {
	return &sendQueue{cancel: cancel, wakeup: make(chan struct{}, 1), smallDigests: map[uint64]bool{}}
}

// enqueueMessage never blocks. It returns false if the queue is full.
func (q *sendQueue) enqueueMessage(message *outgoingMessage) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(message.data) > engine.MaxSmallMessageSize && message.kind < engine.BulkKindCount {
		q.slots[message.kind].offerMessage(message)
		if q.slots[engine.KindProposal].message == message {
			q.sentProposal = message.proposal
		}
		return true
	}
	if message.vote.Type == protocol.VoteTimeout {
		q.discardView(&message.vote)
	}
	if q.smallDigests[message.digest] {
		return true
	}
	if len(q.smallDigests) >= maxSendQueueLength || len(q.smallFrames)+len(message.data) > maxSendQueueSize {
		return false
	}
	q.smallFrames, q.smallDigests[message.digest] = protocol.AppendFrame(q.smallFrames, message.data), true
	return true
}

func (s *bulkSlot) offerMessage(message *outgoingMessage) {
	switch {
	case message.digest == s.sentDigest && time.Now().Before(s.repeatTime):
	case s.message != nil && s.message.digest == message.digest:
	case s.offset > 0 && (message.kind == engine.KindBlocks || message.kind == engine.KindEntries):
		// A repetition of these may only be longer, and would keep every copy from finishing.
	default:
		s.message, s.offset = message, 0
	}
}

func (s *bulkSlot) discardMessage() { s.message, s.offset = nil, 0 }

// discardView drops the proposal of a view that has timed out. The entries for its leader go
// with it if that was the first timeout certificate of the view.
func (q *sendQueue) discardView(timeout *protocol.Vote) {
	if slot := &q.slots[engine.KindProposal]; slot.message != nil && slot.message.vote.Height == timeout.Height && slot.message.vote.View == timeout.View {
		slot.discardMessage()
	}
	if last := &q.lastTimeout; timeout.Height > last.Height || timeout.Height == last.Height && timeout.View > last.View {
		q.lastTimeout = *timeout
		q.slots[engine.KindEntries].discardMessage()
	}
}

// discardBlocks drops the blocks that a peer at height no longer needs.
func (q *sendQueue) discardBlocks(height uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index := range q.slots {
		if slot := &q.slots[index]; slot.message != nil && slot.message.lastHeight > 0 && slot.message.lastHeight <= height {
			slot.discardMessage()
		}
	}
}

// takeFrames appends all small messages to frames, and then the next part of the most urgent large one.
func (q *sendQueue) takeFrames(frames []byte) []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	frames, q.smallFrames = append(frames, q.smallFrames...), q.smallFrames[:0]
	clear(q.smallDigests)
	hasFragment := false
	for index := range q.slots {
		if slot := &q.slots[index]; slot.message != nil && hasFragment {
			slot.offset = 0 // The peer reassembles one message at a time.
		} else if slot.message != nil {
			frames, hasFragment = q.appendNextPart(frames, slot), true
		}
	}
	return frames
}

func (q *sendQueue) appendNextPart(frames []byte, slot *bulkSlot) []byte {
	data := slot.message.data
	frames, slot.offset = appendFragment(frames, data, slot.offset)
	if slot.offset == len(data) {
		*slot = bulkSlot{sentDigest: slot.message.digest, repeatTime: time.Now().Add(engine.ComputeTransferTime(len(data)))}
	}
	return frames
}

// wakeWriter starts the transmission of the queued messages.
func (q *sendQueue) wakeWriter() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.smallFrames) > 0 || slices.ContainsFunc(q.slots[:], func(slot bulkSlot) bool { return slot.message != nil }) {
		select {
		case q.wakeup <- struct{}{}:
		default:
		}
	}
}

// writeFrames returns when ctx ends or the connection fails.
func (q *sendQueue) writeFrames(ctx context.Context, stream *frameStream) {
	keepAlive := time.NewTimer(streamKeepAliveInterval)
	defer keepAlive.Stop()
	for frames := []byte(nil); stream.flushFrames() == nil; {
		keepAlive.Reset(streamKeepAliveInterval)
		select {
		case <-ctx.Done():
			return
		case <-keepAlive.C:
			stream.writeFrame(protocol.AppendFrame(nil, nil))
		case <-q.wakeup:
		}
		for frames = q.takeFrames(frames[:0]); len(frames) > 0 && stream.err == nil; frames = q.takeFrames(frames[:0]) {
			stream.writeFrame(frames)
		}
	}
}
