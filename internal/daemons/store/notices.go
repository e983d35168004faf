package store

import (
	"context"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/notices"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/protocol"
)

func (s *Store) openNotices() error {
	c := &s.config
	takeRoom := func() bool { return httpserver.TakeRoomForUnits(notices.InvitationsPerAdmission) }
	s.notices = notices.NewService(notices.Options{
		NetworkID: c.Network.ID, Key: c.Key, Ledger: s.ledger.GetDB(), GetHead: s.getNoticeHead,
		Admit: s.admission.WaitForNotices, Logger: c.Logger, Registerer: c.Registerer,
		AdmitKeyExchanges: func(ctx context.Context) error {
			return s.admission.Wait(ctx, flow.AdmissionRequest{Work: flow.WorkKeyExchange})
		},
		HasSpareConnections: httpserver.HasSpareConnections, AdmitInvitations: func(ctx context.Context) {
			// The units of a closed round get their invitations too, and so learn of the next round.
			_ = s.admission.Wait(ctx, flow.AdmissionRequest{Work: flow.WorkInvitation, TryStart: takeRoom})
		},
	})
	return nil
}

// getNoticeHead returns nil while the store knows that its stored head is old. Units then use TLS, over which
// forwardingRoutes leads them to a successor.
func (s *Store) getNoticeHead() *protocol.Head {
	if s.ledger.GetUnstoredLedger() != nil {
		return nil
	}
	return s.ledger.GetHead().Value
}

// serveDatagrams uses the address and port number of the TLS listener, so the roster needs no further address.
func (s *Store) serveDatagrams(ctx context.Context) error {
	s.notices.Run(ctx, s.config.Stack, s.config.Listener.Addr().String())
	return nil
}

// announceSamples tells s.notices of each opening and of each announced sample, until ctx is done.
func (s *Store) announceSamples(ctx context.Context) error {
	for ctx.Err() == nil {
		state := s.ledger.GetHead().GetState()
		roundContext, endRound := context.WithCancel(ctx)
		var announcement sync.WaitGroup
		announcement.Go(func() {
			exchangeDelay := state.Round.GetDuration() / tokenDelayDivisor
			// A snapshot of a later round announces another sample, and its head follows at once.
			if snapshot := s.ledger.GetSnapshot(); snapshot.State.NextSeed == state.NextSeed {
				s.notices.AnnounceSample(roundContext, state.NextSeed, s.listNextSample(snapshot), exchangeDelay)
			}
		})
		s.ledger.WaitForRound(ctx, state.Round.Number)
		endRound()
		announcement.Wait()
		s.notices.OpenRound()
	}
	return nil
}

// listNextSample returns the units of the next sample that ask this store first within its depot, or second after a
// failure. Any other has no token here, and so holds a long poll.
func (s *Store) listNextSample(snapshot *chain.Snapshot) (sample []protocol.PublicKey) {
	depotIndex, isMember := snapshot.StoreKeys.FindDepot(s.config.Key.GetPublicKey())
	isSelf := func(store protocol.Store) bool { return store.Name == s.config.Name }
	round := snapshot.State.Round.Number + 1
	for _, unit := range snapshot.Units.Active {
		if _, isSampled := snapshot.FindNextSampledTask(unit.Key); isSampled &&
			(!isMember || slices.IndexFunc(snapshot.Roster.RankStores(depotIndex, round, unit.Key), isSelf) <= 1) {
			sample = append(sample, unit.Key)
		}
	}
	return sample
}
