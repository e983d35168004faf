package byzantine

import (
	"context"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/notices"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// noticeSocket applies to the datagrams of a store the behaviors of its other responses.
type noticeSocket struct {
	net.PacketConn
	store      *store
	findTokens func(notice.Nonce) *notice.Tokens
	// falseCount rotates the variants of ForgedResponses.
	falseCount atomic.Uint64
	// oldPart and oldLog are the first ones that were requested as stale ones.
	oldPart atomic.Pointer[notice.Part]
	oldLog  atomic.Pointer[protocol.Checkpoint]
}

// wrapPacketListener returns the ListenPacket of a store on inner.
func (s *store) wrapPacketListener(inner transport.Stack,
) func(context.Context, string, string) (net.PacketConn, error) {
	return func(ctx context.Context, _, address string) (net.PacketConn, error) {
		socket, err := inner.OpenPacketListener(ctx, address)
		if err != nil {
			return nil, err
		}
		return &noticeSocket{PacketConn: socket, store: s}, nil
	}
}

var _ notices.StatusForger = (*noticeSocket)(nil)

func (s *noticeSocket) SetTokenSource(findTokens func(notice.Nonce) *notice.Tokens) {
	s.findTokens = findTokens
}

// forgeStatus returns an authentic replacement of honest, or nil if the store has no tokens for that unit.
func (s *noticeSocket) forgeStatus(honest *notice.Invitation, status notice.InvitationStatus, delay uint16) []byte {
	if tokens := s.findTokens(honest.Nonce); tokens != nil {
		return protocol.Encode(tokens.NewInvitation(status, honest.Sequence, delay))
	}
	return nil
}

func (s *noticeSocket) WriteTo(honest []byte, address net.Addr) (int, error) {
	var behavior Behavior
	if len(s.store.conditions.Load().Behaviors) > 0 {
		behavior = s.store.selectReadBehavior(datagramPath)
	}
	if invitation, err := protocol.Decode[notice.Invitation](honest); err == nil && s.store.isEnabled(EndlessQueue) {
		s.store.record(EndlessQueue)
		forged := s.forgeStatus(invitation, notice.StatusQueued, invitation.Delay)
		if forged == nil {
			return len(honest), nil
		}
		honest = forged
	}
	if behavior == "" {
		return s.PacketConn.WriteTo(honest, address)
	}
	s.store.record(behavior)
	datagram, delay := slices.Clone(honest), time.Duration(0)
	switch behavior {
	case SlowSend, Throttle:
		delay = computeDelay(len(honest), s.store.getChunkSize(behavior))
	case CorruptResponses:
		datagram[len(datagram)/2] ^= 1
	default:
		datagram = s.falsifyResponse(honest, behavior)
	}
	time.AfterFunc(delay, func() { _, _ = s.PacketConn.WriteTo(datagram, address) }) // A failure is a lost datagram.
	return len(honest), nil
}

// falsifyResponse keeps the nonce of honest, so that the client examines the result.
func (s *noticeSocket) falsifyResponse(honest []byte, behavior Behavior) []byte {
	falseCount := s.falseCount.Add(1)
	variant := falseCount % 3
	if attestation, err := protocol.Decode[notice.Attestation](honest); err == nil {
		log := attestation.Statement.Log
		switch s.oldLog.CompareAndSwap(nil, &attestation.Statement.Log); {
		case behavior == StaleResponses:
			log = *s.oldLog.Load()
		case behavior == EndlessResponses || variant == 0: // It is then the first to be asked for a notice.
			log.Size = protocol.MaxLogSize
		case variant == 1:
			log.Root[0] ^= 1
		}
		config, nonces := &s.store.config, []notice.Nonce{attestation.Nonce}
		return protocol.Encode(&notice.SignAttestations(config.Network.ID, config.StoreKey, log, nonces)[0])
	}
	if invitation, err := protocol.Decode[notice.Invitation](honest); err == nil {
		status, delay := notice.StatusQueued, invitation.Delay
		switch behavior {
		case ForgedResponses: // The last of the four variants is no status.
			status = notice.StatusConnect + notice.InvitationStatus(falseCount%4)
		case EndlessResponses:
			delay = math.MaxUint16
		default:
		}
		if forged := s.forgeStatus(invitation, status, delay); forged != nil {
			return forged
		}
		invitation.Status = status
		return protocol.Encode(invitation)
	}
	part, err := protocol.Decode[notice.Part](honest)
	if err != nil {
		return honest
	}
	forged := *part
	switch s.oldPart.CompareAndSwap(nil, part); {
	case behavior == StaleResponses:
		forged = *s.oldPart.Load()
		forged.Nonce = part.Nonce
	case behavior == EndlessResponses || variant == 0:
		forged.TotalSize = notice.MaxNoticeSize
	case variant == 1:
		forged.Data = forged.Data[:len(forged.Data)/2]
		forged.TotalSize = uint16(len(forged.Data))
	default: // The client ignores it, and waits.
		forged.Nonce[0] ^= 1
	}
	return protocol.Encode(&forged)
}
