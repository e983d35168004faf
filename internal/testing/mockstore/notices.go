package mockstore

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ciderlane/fedledger/internal/daemons/store/notices"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/protocol"
)

// DatagramFault returns the datagrams that replace an honest response.
type DatagramFault func(honest []byte) [][]byte

// DropDatagrams is the fault of a blocked UDP port.
func DropDatagrams([]byte) [][]byte { return nil }

// SetDatagramFault replaces the fault of the store's datagrams. Without one, they are honest unless the store has a
// Fault. They are then truncated, so that a client proceeds to that fault at once.
func (s *Store) SetDatagramFault(fault DatagramFault) { s.datagramFault.Store(&fault) }

// SetBusy makes the store keep all units in its queue of invitations.
func (s *Store) SetBusy(isBusy bool) {
	s.isBusy.Store(isBusy)
	s.busyChanged.Broadcast()
}

// RewriteHeads lets change modify the head of httpapi.PathHead and of each notice. It replaces the Fault.
func (s *Store) RewriteHeads(change func(*protocol.Head)) {
	s.headChange.Store(&change)
	s.SetFault(RewriteValue(change).RestrictTo(httpapi.PathHead))
	s.SetDatagramFault(func(honest []byte) [][]byte { return [][]byte{honest} })
	s.SetHistory(s.history.Load())
}

// startNotices answers notice requests from the current history, until stopNotices.
func (s *Store) startNotices() {
	history := s.history.Load()
	service := notices.NewService(notices.Options{
		NetworkID: history.Network.ID, Key: s.privateKey, Ledger: noticeLedger{history},
		AdmitInvitations: func(ctx context.Context) int {
			_ = s.busyChanged.WaitUntil(ctx, func() bool { return !s.isBusy.Load() }) // The service checks ctx.
			return notices.InvitationsPerAdmission
		},
		GetHead: func() *protocol.Head {
			history.mutex.Lock()
			defer history.mutex.Unlock()
			head := history.ledger.GetHead(cmp.Or(s.frozenSize.Load(), uint64(len(history.ledger.Blocks))))
			if change := s.headChange.Load(); change != nil {
				(*change)(head)
			}
			return head
		},
	})
	s.notices.Store(service)
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	// Another process may have that UDP port of the loopback address. Clients then use HTTP.
	if socket, err := s.stack.OpenPacketListener(ctx, s.socket.Addr().String()); err == nil {
		server.Go(func() { _ = service.ServeDatagrams(ctx, faultySocket{socket, s}) })
	}
	server.Go(func() { history.announceSamples(ctx, service) })
	s.endNotices.Store(new(func() {
		cancel()
		server.Wait()
	}))
}

// announceSamples tells service of each opening and each announced sample, until ctx ends.
func (h *History) announceSamples(ctx context.Context, service *notices.Service) {
	for ctx.Err() == nil {
		state := h.GetHead().Last.State
		var units []protocol.PublicKey
		for _, key := range h.UnitKeys {
			if state.IsSampledNext(key.GetPublicKey()) {
				units = append(units, key.GetPublicKey())
			}
		}
		service.AnnounceSample(state.NextSeed, units)(ctx)
		_ = h.changed.WaitUntil(ctx, func() bool { return h.GetHead().Last.State.Round.Number > state.Round.Number })
		service.OpenRound()
	}
}

// stopNotices reports whether the store was answering.
func (s *Store) stopNotices() bool {
	end := s.endNotices.Swap(nil)
	if end != nil {
		(*end)()
	}
	return end != nil
}

func (s *Store) redeemToken(token transport.Token) bool {
	isValid := s.notices.Load().RedeemToken(token)
	if isValid {
		s.TokenCount.Add(1)
	}
	return isValid
}

func (s *Store) serveNotice(writer http.ResponseWriter, request *http.Request) error {
	return s.notices.Load().ServeRequest(writer, request)
}

type faultySocket struct {
	net.PacketConn
	store *Store
}

func (s faultySocket) WriteTo(honest []byte, address net.Addr) (_ int, err error) {
	s.store.DatagramCount.Add(1)
	datagrams := [][]byte{honest}
	if fault := *cmp.Or(s.store.datagramFault.Load(), new(DatagramFault)); fault != nil {
		datagrams = fault(honest)
	} else if *cmp.Or(s.store.fault.Load(), new(Fault)) != nil {
		datagrams[0] = honest[:2+len(notice.Nonce{})]
	}
	for _, datagram := range datagrams {
		_, err = s.PacketConn.WriteTo(datagram, address)
	}
	return len(honest), err
}

// noticeLedger implements notices.Ledger.
type noticeLedger struct{ *History }

func (l noticeLedger) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ledger.Log.ReadHashes(indexes)
}

func (l noticeLedger) BuildHeaderProof(height, size uint64) (*protocol.HeaderProof, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.ledger.GetHeaderProof(height, size), nil
}

func (l noticeLedger) ListSummaries(start, end uint64) ([]protocol.Summary, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return query{History: l.History, size: uint64(len(l.ledger.Blocks))}.listSummaries()[start:end], nil
}
