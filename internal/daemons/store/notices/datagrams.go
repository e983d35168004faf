package notices

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// Run answers the datagrams to address until ctx is done. Units fall back to HTTP, so the store keeps running, and
// tries again, while the port is unusable.
func (s *Service) Run(ctx context.Context, stack transport.Stack, address string) {
	for hasWarned := false; ; hasWarned = true {
		socket, err := stack.OpenPacketListener(ctx, address)
		if err == nil {
			err = s.ServeDatagrams(ctx, socket)
		}
		if ctx.Err() != nil || errors.Is(err, errors.ErrUnsupported) {
			return
		}
		if !hasWarned {
			s.options.Logger.Warn("UDP port is unusable; units check in over HTTP until it is",
				"address", address, "error", err)
		}
		_ = notify.WaitForDuration(ctx, reopenInterval) // The next attempt notices the end of ctx.
	}
}

// receivedRequest is a request whose datagram had size bytes.
type receivedRequest struct {
	*notice.Request
	sender net.Addr
	size   int
}

// StatusForger is the socket of a simulated hostile store, which authenticates false statuses with the store's tokens.
type StatusForger interface {
	// SetTokenSource precedes all writes. findTokens returns nil for an unknown nonce.
	SetTokenSource(findTokens func(notice.Nonce) *notice.Tokens)
}

// ServeDatagrams answers the datagrams of socket, and closes it, once ctx is done or a read fails. Cached notices
// are answered at once, so neither a slow disk nor a flood of costly requests delays an ordinary check-in.
func (s *Service) ServeDatagrams(ctx context.Context, socket net.PacketConn) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if forger, isForger := socket.(StatusForger); isForger {
		forger.SetTokenSource(s.invitations.findTokens)
	}
	unsigned, uncached := make(chan receivedRequest, maxQueuedRequests), make(chan receivedRequest, maxQueuedRequests)
	workers.Go(func() { s.answerAttestations(ctx, socket, unsigned) })
	workers.Go(func() { s.answerUncached(ctx, socket, uncached) })
	workers.Go(func() { s.sendInvitations(ctx, socket) })
	workers.Go(func() {
		<-ctx.Done()
		_ = socket.Close() // It ends the read.
	})
	buffer := make([]byte, notice.MaxDatagramSize)
	for datagramCount := 0; ; datagramCount++ {
		if datagramCount%datagramsPerAdmission == 0 {
			if err := s.options.Admit(ctx); err != nil {
				return err
			}
		}
		readTime := time.Now()
		size, sender, err := socket.ReadFrom(buffer)
		if err != nil {
			return err
		}
		// Waking a thread costs more than an answer. While datagrams are frequent, one wake-up serves several.
		if idleDuration := time.Since(readTime); idleDuration > maxQueuedReadDuration && idleDuration < coalescingDelay/2 {
			time.Sleep(coalescingDelay)
		}
		request, err := notice.ParseDatagram(buffer[:size])
		if err != nil {
			s.metrics.malformed.Inc()
			continue
		}
		received, queue := receivedRequest{request, sender, size}, unsigned
		switch request.Kind {
		case notice.KindInvitation, notice.KindEarlyInvitation, notice.KindRenewedInvitation:
			// Only TLS leads a unit from a store without a head to its successor.
			invitation := &notice.Invitation{Nonce: request.Nonce, Status: notice.StatusUnknown}
			if s.options.GetHead() != nil {
				invitation = s.invitations.addRequest(received)
			}
			if invitation == nil {
				s.metrics.dropped.Inc()
			} else {
				s.sendResponse(socket, received, protocol.Encode(invitation), s.metrics.invitationRequests)
			}
			continue
		case notice.KindAttestation:
		case notice.KindNotice:
			if part := s.findCachedPart(request, s.options.GetHead(), size); part != nil {
				s.sendResponse(socket, received, part, s.metrics.notices)
				continue
			}
			queue = uncached
		}
		select {
		case queue <- received:
		default:
			s.metrics.dropped.Inc()
		}
	}
}

// sendResponse is the only write to socket, so no response exceeds its request. A nil response is dropped.
func (s *Service) sendResponse(socket net.PacketConn, request receivedRequest, response []byte, sent prometheus.Counter,
) {
	if response == nil || len(response) > request.size {
		sent = s.metrics.dropped
	} else if _, err := socket.WriteTo(response, request.sender); err != nil {
		sent = s.metrics.dropped
	}
	sent.Inc()
}

func (s *Service) answerUncached(ctx context.Context, socket net.PacketConn, requests <-chan receivedRequest) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case request := <-requests:
			// Most requests have waited for the same few notices. Only a build needs an admission.
			part := s.findCachedPart(request.Request, s.options.GetHead(), request.size)
			if part == nil && s.options.Admit(ctx) == nil {
				if head := s.options.GetHead(); head != nil {
					part, _ = s.buildPart(request.Request, head, request.size) // The request over HTTP reports the error.
				}
			}
			s.sendResponse(socket, request, part, s.metrics.notices)
		}
	}
}

// answerAttestations signs together the requests that have arrived during the previous signature, so a batch
// delays no request. It reads the head after the requests, which makes the attestation fresh.
func (s *Service) answerAttestations(ctx context.Context, socket net.PacketConn, requests <-chan receivedRequest) {
	for {
		var batch []receivedRequest
		select {
		case <-ctx.Done():
			return
		case request := <-requests:
			batch = append(batch, request)
		}
		for len(requests) > 0 && len(batch) < notice.MaxBatchSize {
			batch = append(batch, <-requests)
		}
		head := s.options.GetHead()
		if head == nil {
			s.metrics.dropped.Add(float64(len(batch)))
			continue
		}
		nonces := make([]notice.Nonce, len(batch))
		for index, request := range batch {
			nonces[index] = request.Nonce
		}
		for index, attestation := range s.signAttestations(head, nonces) {
			s.sendResponse(socket, batch[index], protocol.Encode(&attestation), s.metrics.attestations)
		}
	}
}
