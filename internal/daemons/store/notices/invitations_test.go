package notices_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/notices"
	"github.com/ciderlane/fedledger/internal/ledger/notice"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// invitationFixture is a service that has announced a sample of the first two units.
type invitationFixture struct {
	*fixture
	socket net.Conn
	// admissions receives one element for each batch that the store has room for.
	admissions                          chan struct{}
	isNearLimit, isOverloaded, isSingle atomic.Bool
	sequence                            uint16
}

func runInvitationTest(t *testing.T, test func(*testing.T, *invitationFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &invitationFixture{fixture: newFixture(t), admissions: make(chan struct{}, 100)}
		f.service = notices.NewService(notices.Options{
			NetworkID: f.Network.ID, Key: f.StoreKeys[0], Ledger: f, GetHead: f.head.Load,
			AdmitInvitations: func(ctx context.Context) int {
				_ = notify.WaitForChannel(ctx, f.admissions)
				if f.isSingle.Load() {
					return 1
				}
				return notices.InvitationsPerAdmission
			},
			HasSpareConnections: func() bool { return !f.isNearLimit.Load() },
			AdmitKeyExchanges: func(context.Context) error {
				if f.isOverloaded.Load() {
					return errors.New("round has closed")
				}
				return nil
			},
		})
		units := []protocol.PublicKey{f.UnitKeys[0].GetPublicKey(), f.UnitKeys[1].GetPublicKey()}
		f.service.AnnounceSample(protocol.Hash{1}, units)(t.Context())
		f.socket = f.connect(t)
		test(t, f)
	})
}

func (f *invitationFixture) computeTokens(unitIndex int) *notice.Tokens {
	secret := notice.ComputeSecret(f.UnitKeys[unitIndex], f.StoreKeys[0].GetPublicKey())
	return secret.DeriveTokens(f.Network.ID, protocol.Hash{1})
}

func (f *invitationFixture) formatRequest(unitIndex int, kind notice.Kind) []byte {
	f.sequence++
	return f.computeTokens(unitIndex).NewRequest(kind, f.sequence).FormatDatagram()
}

// listStatuses sends requests, and returns the statuses that arrive in the next second.
func (f *invitationFixture) listStatuses(requests ...[]byte) (statuses []notice.InvitationStatus) {
	for _, response := range exchange(f.socket, requests...) {
		statuses = append(statuses, testutil.RequireValue(protocol.Decode[notice.Invitation](response)).Status)
	}
	return statuses
}

func requireStatuses(t *testing.T, actual []notice.InvitationStatus, expected ...notice.InvitationStatus) {
	t.Helper()
	testutil.RequireEqual(t, "statuses", actual, expected)
}

func TestUnitIsInvitedOnceAndOnlyAfterTheOpeningAndItsAdmission(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		request := f.formatRequest(0, notice.KindInvitation)
		requireStatuses(t, f.listStatuses(request, request), notice.StatusQueued, notice.StatusQueued)
		f.service.OpenRound()
		requireStatuses(t, f.listStatuses(request), notice.StatusQueued)
		f.admissions <- struct{}{}
		f.admissions <- struct{}{}
		requireStatuses(t, f.listStatuses(), notice.StatusOpened)
		requireStatuses(t, f.listStatuses(request), notice.StatusOpened)
		late := f.formatRequest(1, notice.KindInvitation)
		requireStatuses(t, f.listStatuses(late), notice.StatusQueued, notice.StatusOpened)
	})
}

func TestEarlyInvitationNeedsRoomForAConnection(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		close(f.admissions)
		requireStatuses(t, f.listStatuses(f.formatRequest(0, notice.KindEarlyInvitation)), notice.StatusQueued, notice.StatusConnect)
		f.isNearLimit.Store(true)
		requireStatuses(t, f.listStatuses(f.formatRequest(1, notice.KindEarlyInvitation)), notice.StatusQueued)
		f.service.OpenRound()
		requireStatuses(t, f.listStatuses(), notice.StatusOpened)
	})
}

func TestRequestWithoutATokenIsNeverQueued(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		close(f.admissions)
		withHandshakeToken := &notice.Request{Kind: notice.KindInvitation, Nonce: f.computeTokens(0).Handshakes[0]}
		actual := f.listStatuses(f.formatRequest(2, notice.KindInvitation), withHandshakeToken.FormatDatagram())
		requireStatuses(t, actual, notice.StatusUnknown, notice.StatusUnknown)
		f.service.OpenRound()
		requireStatuses(t, f.listStatuses(withHandshakeToken.FormatDatagram()))
		f.service.AnnounceSample(protocol.Hash{2}, nil)(t.Context())
		requireStatuses(t, f.listStatuses(withHandshakeToken.FormatDatagram()), notice.StatusUnknown)
	})
}

func TestHandshakeTokenIsValidOnceAndUntilTheRoundAfterItsOwn(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		tokens := f.computeTokens(0)
		actual := []bool{
			f.service.RedeemToken(tokens.Handshakes[1]), f.service.RedeemToken(tokens.Handshakes[1]),
			f.service.RedeemToken(tokens.Invitation), f.service.RedeemToken(f.computeTokens(2).Handshakes[0]),
		}
		for _, token := range tokens.Handshakes[2:] {
			f.service.OpenRound()
			actual = append(actual, f.service.RedeemToken(token))
		}
		testutil.RequireEqual(t, "results", actual, []bool{true, false, false, false, true, false})
	})
}

func TestStoreWithoutACurrentHeadAsksForALongPoll(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		f.head.Store(nil)
		requireStatuses(t, f.listStatuses(f.formatRequest(0, notice.KindInvitation)), notice.StatusUnknown)
	})
}

func TestOverloadedStoreHasTokensOnlyForCachedSecrets(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		f.isOverloaded.Store(true)
		units := []protocol.PublicKey{f.UnitKeys[2].GetPublicKey(), f.UnitKeys[0].GetPublicKey()}
		f.service.AnnounceSample(protocol.Hash{1}, units)(t.Context())
		actual := f.listStatuses(f.formatRequest(2, notice.KindInvitation), f.formatRequest(0, notice.KindInvitation))
		requireStatuses(t, actual, notice.StatusUnknown, notice.StatusQueued)
	})
}

func TestReplayedAndForgedRequestsNeitherRedirectNorAdvanceAnInvitation(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		close(f.admissions)
		older, latest := f.formatRequest(0, notice.KindInvitation), f.formatRequest(0, notice.KindInvitation)
		requireStatuses(t, f.listStatuses(older, latest), notice.StatusQueued, notice.StatusQueued)
		early, later := testutil.RequireValue(notice.ParseDatagram(latest)), testutil.RequireValue(notice.ParseDatagram(latest))
		early.Kind, later.Sequence = notice.KindEarlyInvitation, later.Sequence+1
		otherSocket := f.connect(t)
		responses := exchange(otherSocket, older, latest, early.FormatDatagram(), later.FormatDatagram())
		testutil.RequireEqual(t, "responses to two replays and two forgeries", len(responses), 2)
		requireStatuses(t, f.listStatuses())
		f.service.OpenRound()
		requireStatuses(t, f.listStatuses(), notice.StatusOpened)
		testutil.RequireEqual(t, "invitations at the other address", len(exchange(otherSocket)), 0)
	})
}

func TestRenewalWaitsForAnotherAdmissionUpToALimit(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		f.service.OpenRound()
		var renewal []byte
		for range 1 + 8 {
			renewal = f.formatRequest(0, notice.KindRenewedInvitation)
			requireStatuses(t, f.listStatuses(renewal), notice.StatusQueued)
			f.admissions <- struct{}{}
			requireStatuses(t, f.listStatuses(), notice.StatusOpened)
			requireStatuses(t, f.listStatuses(renewal), notice.StatusOpened)
		}
		requireStatuses(t, f.listStatuses(f.formatRequest(0, notice.KindRenewedInvitation)), notice.StatusOpened)
	})
}

func TestUnitBehindASlowQueueLearnsItsDelay(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		f.service.OpenRound()
		f.listStatuses(f.formatRequest(0, notice.KindInvitation))
		time.Sleep(19 * time.Second)
		f.admissions <- struct{}{}
		requireStatuses(t, f.listStatuses(), notice.StatusOpened)
		var delays []uint16
		for _, response := range exchange(f.socket, f.formatRequest(1, notice.KindInvitation), f.formatRequest(0, notice.KindRenewedInvitation)) {
			delays = append(delays, testutil.RequireValue(protocol.Decode[notice.Invitation](response)).Delay)
		}
		testutil.RequireEqual(t, "milliseconds", delays, []uint16{0, 10_000})
	})
}

func TestUnitsOfAnExpiredRoundGetTheirStatusOnlyOnRequest(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		requireStatuses(t, f.listStatuses(f.formatRequest(0, notice.KindInvitation)), notice.StatusQueued)
		f.service.OpenRound()
		head := *f.head.Load()
		head.Last.Header.Time = head.Last.State.Round.Deadline
		f.head.Store(&head)
		close(f.admissions)
		requireStatuses(t, f.listStatuses())
		requireStatuses(t, f.listStatuses(f.formatRequest(0, notice.KindInvitation)), notice.StatusOpened)
	})
}

func TestKeyExchangesContinueAfterTheOpeningAndEndAtTheNext(t *testing.T) {
	for openingCount, expected := range map[int]notice.InvitationStatus{1: notice.StatusQueued, 2: notice.StatusUnknown} {
		runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
			exchangeKeys := f.service.AnnounceSample(protocol.Hash{1}, []protocol.PublicKey{f.UnitKeys[2].GetPublicKey()})
			for range openingCount {
				f.service.OpenRound()
				f.service.AnnounceSample(protocol.Hash{2}, nil)
			}
			exchangeKeys(t.Context())
			requireStatuses(t, f.listStatuses(f.formatRequest(2, notice.KindInvitation)), expected)
		})
	}
}

func TestAdmissionOfOneUnitSendsOneInvitation(t *testing.T) {
	runInvitationTest(t, func(t *testing.T, f *invitationFixture) {
		f.isSingle.Store(true)
		f.service.OpenRound()
		f.listStatuses(f.formatRequest(0, notice.KindInvitation), f.formatRequest(1, notice.KindInvitation))
		f.admissions <- struct{}{}
		requireStatuses(t, f.listStatuses(), notice.StatusOpened)
	})
}
