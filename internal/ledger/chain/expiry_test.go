package chain_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func signExpiringHold(ledger *testchain.Ledger, version uint64, expiryTime protocol.Timestamp) *protocol.SignedProposal {
	signed := &protocol.SignedProposal{Proposal: ledger.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{}}).Proposal.Proposal}
	signed.Proposal.Version, signed.Proposal.ExpiryTime = version, expiryTime
	for _, key := range ledger.OperatorKeys[:testcommittee.Quorum] {
		signed.AddSignature(ledger.Network.ID, key)
	}
	return signed
}

func TestExpiryTimeIsEnforcedAndNeedsVersion4(t *testing.T) {
	for _, testCase := range []struct {
		networkVersion, proposalVersion uint64
		remainingTime                   protocol.Milliseconds
		expected                        protocol.ErrorCode
	}{
		{protocol.Version4, protocol.Version4, 0, ""},
		{protocol.Version4, protocol.Version4, -1, protocol.CodeProposalExpired},
		{protocol.Version4, protocol.Version3, 0, protocol.CodeUnsupportedVersion},
		{protocol.Version3, protocol.Version3, 0, protocol.CodeUnsupportedVersion},
		{protocol.Version3, protocol.Version4, 0, protocol.CodeUnsupportedVersion},
	} {
		ledger := newReleaseLedger(t, testCase.networkVersion).Ledger
		blockTime := ledger.Chain.GetSnapshot().Header.Time + 1000
		entry := protocol.Entry{Proposal: signExpiringHold(ledger, testCase.proposalVersion, blockTime.Add(testCase.remainingTime))}
		if err := ledger.Chain.CheckEntry(&entry, blockTime); protocol.GetErrorCode(err) != testCase.expected {
			t.Errorf("error for %+v is %v", testCase, err)
		}
	}
}

func TestFieldOfALaterVersionIsRefusedWithTheVersionOfTheProposal(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version4).Ledger
	now := ledger.Chain.GetSnapshot().Header.Time + 1
	err := ledger.Chain.GetSnapshot().CheckProposal(signExpiringHold(ledger, protocol.Version3, now), now)
	if err == nil || !strings.Contains(err.Error(), "proposal has version 3, but a field of a later version") {
		t.Errorf("error is %v", err)
	}
}

// A store keeps a staged model until that round.
func TestLastValidRoundCoversTheExpiryTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 50 {
		ledger := newReleaseLedger(t, protocol.Version4).Ledger
		parameters := ledger.Chain.GetSnapshot().Config.Parameters
		parameters.RoundPeriod = protocol.Milliseconds(1000 * (10 + random.IntN(20)))
		snapshot := ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters})).Snapshot
		signed := signExpiringHold(ledger, protocol.Version4, snapshot.Header.Time+protocol.Timestamp(random.IntN(100_000)))
		lastRound := snapshot.ComputeLastValidRound(&signed.Proposal)
		for getRound(ledger).Deadline <= signed.Proposal.ExpiryTime {
			ledger.Append(min(signed.Proposal.ExpiryTime, getRound(ledger).Deadline+protocol.Timestamp(random.IntN(30_000))))
		}
		testutil.RequireNoError(t, ledger.Chain.GetSnapshot().CheckProposal(signed, signed.Proposal.ExpiryTime))
		if actual := getRound(ledger).Number; actual > lastRound || actual+2 < lastRound {
			t.Errorf("the proposal can commit until round %d, but its bound is %d", actual, lastRound)
		}
	}
}

func TestClockThatIsAheadExpiresNoProposal(t *testing.T) {
	ledger := newReleaseLedger(t, protocol.Version4).Ledger
	expiryTime := ledger.Chain.GetSnapshot().Header.Time + 1000
	signed := signExpiringHold(ledger, protocol.Version4, expiryTime)
	testutil.RequireNoError(t, ledger.Chain.GetSnapshot().CheckProposal(signed, expiryTime+1_000_000))
	err := ledger.Append(expiryTime+1).Snapshot.CheckProposal(signed, expiryTime+1)
	testutil.RequireEqual(t, "error code", protocol.GetErrorCode(err), protocol.CodeProposalExpired)
}
