package history

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

// Heights of the proposals in the ledger of buildGovernedLedger.
type proposalHeights struct{ delegation, endpoints, swap uint64 }

// buildGovernedLedger returns a ledger that passes through every protocol version from firstVersion, and has a
// proposal of each authority in each of them.
func buildGovernedLedger(firstVersion uint64) (ledger *testhistory.History, heights proposalHeights) {
	ledger = testhistory.New(testchain.Options{Version: firstVersion, UnitCount: testUnitCount})
	appendProposal := func(entry protocol.Entry) uint64 { return ledger.AppendNext(entry).Block.Header.Height }
	delegateKey := testchain.DeriveKey("delegate", 0)
	for version := firstVersion; ; version++ {
		heights.delegation = appendProposal(ledger.SignProposal(protocol.Action{SetDelegate: &protocol.SetDelegate{Key: delegateKey.GetPublicKey(), SwapsPerDay: 9}}))
		appendProposal(ledger.SignDepotReplacement(2, fmt.Sprint("replacement-", version)))
		ledger.AppendRound(testhistory.Round{IsEmpty: true})
		heights.endpoints = appendProposal(ledger.SignProposal(protocol.Action{SetEndpoints: &protocol.SetEndpoints{DepotIndex: 2, Endpoints: ledger.Chain.GetSnapshot().Roster[2].Endpoints}}))
		swap := &protocol.SwapUnit{
			Delegate: delegateKey.GetPublicKey(), OldKey: ledger.UnitKeys[version].GetPublicKey(), NewKey: testchain.DeriveKey("swapped", int(version)).GetPublicKey(),
		}
		signed := &protocol.SignedProposal{Proposal: protocol.Proposal{
			Version: version, Sequence: 1 + version - firstVersion, ExpiryRound: 1000, Action: protocol.Action{SwapUnit: swap},
		}}
		signed.AddSignature(ledger.Network.ID, delegateKey)
		heights.swap = appendProposal(protocol.Entry{Proposal: signed})
		for range 2 * depotCount {
			ledger.AppendRound(testhistory.Round{IsEmpty: true})
		}
		if version == protocol.LatestVersion {
			return ledger, heights
		}
		ledger.AppendUpgrade()
		ledger.AppendRound(testhistory.Round{IsEmpty: true})
	}
}

func TestSeedsAndProposalsOfEveryVersionPass(t *testing.T) {
	for version := uint64(1); version <= protocol.LatestVersion; version++ {
		ledger, _ := buildGovernedLedger(version)
		if violations := Check(recordRun(t, ledger, nil, time.Minute).Record).Violations; len(violations) > 0 {
			t.Errorf("violations from version %d: %q", version, violations)
		}
	}
}

func TestProposalWithoutAuthorityIsDetected(t *testing.T) {
	ledger, heights := buildGovernedLedger(protocol.LatestVersion)
	honestRun := recordRun(t, ledger, nil, time.Minute)
	for _, defect := range []struct {
		fragment string
		height   uint64
		edit     func(*signedProposal)
	}{
		{"below the threshold of 5", heights.delegation, func(v *signedProposal) { v.Signatures = v.Signatures[:quorumSize-1] }},
		{"repeated", heights.delegation, func(v *signedProposal) { v.Signatures[1] = v.Signatures[0] }},
		{"is invalid", heights.delegation, func(v *signedProposal) { v.Proposal.ExpiryRound++ }},
		{"is 2, expected 1", heights.delegation, func(v *signedProposal) { v.Proposal.Sequence++ }},
		{"has expired", heights.swap, func(v *signedProposal) { v.Proposal.ExpiryRound = 1 }},
		{"has expired", heights.swap, func(v *signedProposal) { v.Proposal.Extension = extension(encode(map[int]int{keyExpiryTime: 1})) }},
		{"has no authority", heights.endpoints, func(v *signedProposal) { v.Signatures[0].Key = ledger.Network.Genesis.Depots[2].OperatorKey }},
		{"is no delegate", heights.delegation + 1, func(v *signedProposal) { *v = *readBlock(honestRun, heights.swap).Block.Entries[0].Proposal }},
	} {
		run := honestRun.clone()
		run.editBlock(defect.height, func(v *committedBlock) { defect.edit(v.Block.Entries[0].Proposal) })
		requireViolation(t, run, RuleAuthority, defect.fragment)
	}
}

func TestWrongSeedIsDetected(t *testing.T) {
	ledger, _ := buildGovernedLedger(protocol.LatestVersion)
	honestRun := recordRun(t, ledger, nil, time.Minute)
	var proofHeight, plainHeight, demotionHeight uint64
	for height := uint64(2); height < uint64(len(ledger.Blocks)); height++ {
		if len(ledger.Blocks[height].Block.Header.SeedProof) > 0 {
			proofHeight = height
		} else {
			plainHeight = height
		}
		if ledger.Results[height].Snapshot.State.DemotedDepots != ledger.Results[height-1].Snapshot.State.DemotedDepots {
			demotionHeight = height
		}
	}
	firstSeed := ledger.Results[1].Snapshot.State.NextSeed
	for _, defect := range []struct {
		fragment string
		edit     func(*testRun)
	}{
		{"due, and invalid", func(r *testRun) { r.editBlock(proofHeight, func(v *committedBlock) { v.Block.Header.SeedProof[40]++ }) }},
		{"due, and invalid", func(r *testRun) { r.editBlock(proofHeight, func(v *committedBlock) { v.Block.Header.SeedProof = nil }) }},
		{"not due", func(r *testRun) {
			r.editBlock(plainHeight, func(v *committedBlock) { v.Block.Header.SeedProof = []byte{1} })
		}},
		{"block 1 has the seeds", func(r *testRun) {
			r.editState(1, func(v *state) {
				v.Extension = extension(strings.Replace(string(v.Extension), string(firstSeed[:]), strings.Repeat("x", len(firstSeed)), 1))
			})
		}},
		{fmt.Sprintf("block %d has the seeds", demotionHeight), func(r *testRun) {
			// demoted_depots is the last field of the extension.
			r.editState(demotionHeight, func(v *state) {
				v.Extension = v.Extension[:len(v.Extension)-1] + extension([]byte{v.Extension[len(v.Extension)-1] ^ 1})
			})
		}},
	} {
		run := honestRun.clone()
		defect.edit(run)
		requireViolation(t, run, RuleSeed, defect.fragment)
	}
}
