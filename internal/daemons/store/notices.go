package store

import (
	"context"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/daemons/store/notices"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpserver"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

func (s *Store) openNotices() error {
	c := &s.config
	s.notices = notices.NewService(notices.Options{
		NetworkID: c.Network.ID, Key: c.Key, Ledger: s.ledger.GetDB(), GetHead: s.getNoticeHead,
		Admit: s.admission.WaitForNotices, Logger: c.Logger, Registerer: c.Registerer,
		AdmitKeyExchanges: func(ctx context.Context) error {
			return s.admission.Wait(ctx, flow.AdmissionRequest{Work: flow.WorkKeyExchange})
		},
		HasSpareConnections: httpserver.HasSpareConnections, AdmitInvitations: s.admitInvitations,
	})
	return nil
}

// admitInvitations implements notices.Options.AdmitInvitations. Each start of an excess download permits one admission,
// so a whole batch for each would lengthen their queue by units that cost a handshake and expire with the round.
func (s *Store) admitInvitations(ctx context.Context) (unitCount int) {
	takeRoom := func() bool { return httpserver.TakeRoomForUnits(notices.InvitationsPerAdmission) }
	// The units of a closed round get their invitations too, and so learn of the next round.
	_ = s.admission.Wait(ctx, flow.AdmissionRequest{Work: flow.WorkInvitation, TryStart: takeRoom})
	if s.admission.HasExcessBacklog() {
		return 1
	}
	return notices.InvitationsPerAdmission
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
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	for announced := (&protocol.State{}); ctx.Err() == nil; {
		state, snapshot := s.ledger.GetHead().GetState(), s.ledger.GetSnapshot()
		// The open round has another sample after a restart, skipped rounds or a change of the sample size.
		isAnnounced := state.Round.Seed == announced.NextSeed && state.Round.SampleThreshold == announced.NextSampleThreshold
		if !isAnnounced && snapshot.State.Round.Seed == state.Round.Seed {
			sample := s.listSample(snapshot, state.Round.Number, snapshot.FindSampledTask)
			exchangeKeys := s.notices.AnnounceSample(state.Round.Seed, sample)
			s.notices.OpenRound()
			exchanges.Go(func() { exchangeKeys(ctx) })
		}
		roundContext, endRound := context.WithCancel(ctx)
		// A snapshot of a later round announces another sample, and its head follows at once.
		if snapshot.State.NextSeed == state.NextSeed {
			announced = state
			sample := s.listSample(snapshot, state.Round.Number+1, snapshot.FindNextSampledTask)
			exchangeKeys := s.notices.AnnounceSample(state.NextSeed, sample)
			delay := state.Round.GetDuration() / tokenDelayDivisor
			delay = min(delay, state.Round.OpenTime.ToTime().Add(delay).Sub(s.ledger.GetLedgerTime()))
			exchanges.Go(func() {
				_ = notify.WaitForDuration(roundContext, delay) // An early opening ends it.
				exchangeKeys(ctx)
			})
		}
		s.ledger.WaitForRound(ctx, state.Round.Number)
		endRound()
		s.notices.OpenRound()
	}
	return nil
}

// listSample returns the units of round for which findTask succeeds, and that ask this store first within its depot, or
// second after a failure. Any other has no token here, and so holds a long poll.
func (s *Store) listSample(snapshot *chain.Snapshot, round uint64,
	findTask func(protocol.PublicKey) (protocol.TaskName, bool),
) (sample []protocol.PublicKey) {
	depotIndex, isMember := snapshot.StoreKeys.FindDepot(s.config.Key.GetPublicKey())
	isSelf := func(store protocol.Store) bool { return store.Name == s.config.Name }
	for _, unit := range snapshot.Units.Active {
		if _, isSampled := findTask(unit.Key); isSampled &&
			(!isMember || slices.IndexFunc(snapshot.Roster.RankStores(depotIndex, round, unit.Key), isSelf) <= 1) {
			sample = append(sample, unit.Key)
		}
	}
	return sample
}
