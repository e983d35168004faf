package validator

import (
	"bufio"
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// receiveFromPeer keeps a stream from the peer open until its link ends.
func (v *Validator) receiveFromPeer(client *httpclient.Client, peerLink *link) {
	address, otherAddress := peerLink.peer.Address, cmp.Or(peerLink.peer.RosterAddress, peerLink.peer.Address)
	for failureIndex := 0; peerLink.ctx.Err() == nil; failureIndex++ {
		startTime := time.Now()
		err := v.readMessages(client, peerLink, address)
		v.config.Logger.Debug("peer stream ended", "address", address, "error", err)
		address, otherAddress = otherAddress, address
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

// readMessages returns the reason why one stream ended. A second goroutine decodes and
// verifies the large messages, so that votes and heartbeats do not wait for that.
func (v *Validator) readMessages(client *httpclient.Client, peerLink *link, address string) error {
	group, ctx := errgroup.WithContext(peerLink.ctx)
	largeMessages := make(chan []byte)
	group.Go(func() error {
		for data := range largeMessages {
			if err := v.acceptMessage(peerLink, data); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer close(largeMessages)
		target := transport.NewPinnedTarget(address, peerLink.peer.Key)
		path := pathMessages + "?" + queryFragments + "&" + queryCompact
		response, err := client.Send(ctx, target, httpclient.Request{Path: path})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		reader := &messageReader{validator: v, peerLink: peerLink, body: bufio.NewReader(response.Body)}
		for err == nil {
			err = reader.dispatchFrame(ctx, largeMessages)
		}
		return err
	})
	return group.Wait()
}

// messageReader reads one stream, and reports the progress of its large messages.
type messageReader struct {
	validator *Validator
	peerLink  *link
	body      *bufio.Reader
	fragments reassembler
}

// dispatchFrame reads one frame, and passes on the message that it completes.
func (r *messageReader) dispatchFrame(ctx context.Context, largeMessages chan<- []byte) error {
	limiter := r.peerLink.inputLimiter
	if err := limiter.waitForCredit(ctx); err != nil {
		return err
	}
	data, err := protocol.ReadFrame(r.body, engine.MaxMessageSize)
	if err != nil {
		return err
	}
	limiter.addCost(max(len(data), minFrameCost))
	if len(data) > 0 && data[0] == fragmentMarker {
		if data, err = r.fragments.addFragment(data); err != nil {
			return r.validator.refuseMessage(r.peerLink, err)
		}
		progressTime := time.Since(r.validator.startTime)
		r.peerLink.transfer.Store(&engine.Transfer{Size: r.fragments.messageSize, ProgressTime: progressTime})
	}
	switch {
	case len(data) == 0:
		return nil
	case len(data) <= engine.MaxSmallMessageSize:
		return r.validator.acceptMessage(r.peerLink, data)
	}
	select {
	case largeMessages <- data:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (v *Validator) refuseMessage(peerLink *link, err error) error {
	v.metrics.malformedMessages.Inc()
	peerLink.inputLimiter.addCost(malformedMessageCost)
	return err
}

// acceptMessage does the costly work on a message, and queues it for the engine.
func (v *Validator) acceptMessage(peerLink *link, data []byte) error {
	message, err := v.decodeMessage(peerLink, data)
	if err != nil {
		return v.refuseMessage(peerLink, err)
	} else if message == nil {
		return nil
	}
	if len(message.Blocks) > 0 {
		if err := message.DecodeBlocks(v.view.Load().snapshot.Header.Height); err != nil {
			_ = v.refuseMessage(peerLink, err) // The earlier blocks count: this one may only have a newer version.
		}
	}
	if height, queue := message.GetSenderHeight(), peerLink.outgoing.Load(); height > 0 && queue != nil {
		queue.discardBlocks(height)
	}
	v.verifyMessageEntries(peerLink, message)
	return v.enqueueInput(peerLink.ctx, peerLink.peer.Key, message, peerLink.inputQuota, len(data))
}

// verifyMessageEntries fills the verification cache, so that the engine need not verify.
func (v *Validator) verifyMessageEntries(peerLink *link, message *engine.Message) {
	snapshot, now := v.view.Load().snapshot, v.readClocks().Wall
	entries, hasForgery := []protocol.Entry(message.Entries), false
	switch _, isValidator := snapshot.GetPeerRoster().GetValidatorKeys().FindDepot(peerLink.peer.Key); {
	case !isValidator:
		message.Entries = nil
		return
	case len(entries) > 0:
		// The engine ignores a known update unverified, but learns that the sender finds it overdue.
		message.Entries, hasForgery = v.verifier.filterSubmission(snapshot, entries, now)
		if v.verifier.isUpdateKnown(&entries[0]) {
			message.Entries = append(message.Entries, entries[0])
		}
	case message.GetKind() == engine.KindProposal && message.Consensus.GetHeight() > snapshot.Header.Height:
		entries = message.Consensus.Proposal.Block.Entries
		hasForgery = v.verifier.verifyBlockEntries(snapshot, &message.Consensus.Proposal.Block, now)
	default:
		return
	}
	peerLink.inputLimiter.addVerificationCost(entries, hasForgery)
}
