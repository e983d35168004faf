package history

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSampleMustBeTheAnnouncedOne(t *testing.T) {
	ledger := testhistory.New(testchain.Options{UnitCount: testUnitCount, Config: newTestConfig()})
	announced := ledger.Chain.GetSnapshot().State
	findAnnouncedKey := func(getKey func(int) *protocol.PrivateKey) protocol.PublicKey {
		for index := 0; ; index++ {
			if key := getKey(index).GetPublicKey(); announced.IsSampledNext(key) {
				return key
			}
		}
	}
	newKey := findAnnouncedKey(func(index int) *protocol.PrivateKey { return testchain.DeriveKey("new", index) })
	revokedKey := findAnnouncedKey(func(index int) *protocol.PrivateKey { return ledger.UnitKeys[index] })
	ledger.AppendNext(ledger.SignProposal(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: newKey, Name: "new"}}}}))
	ledger.AppendNext(ledger.SignProposal(protocol.Action{RevokeUnits: &protocol.RevokeUnits{Keys: []protocol.PublicKey{revokedKey}}}))
	ledger.AppendRounds(2)
	honest := recordRun(t, ledger, nil, time.Minute)
	if violations := Check(honest.Record).Violations; len(violations) > 0 {
		t.Errorf("violations: %q", violations)
	}
	for _, field := range []protocol.Hash{announced.NextSeed, announced.NextSampleThreshold} {
		run := honest.clone()
		run.editState(1, func(v *state) {
			v.Extension = extension(strings.Replace(string(v.Extension), string(field[:]), strings.Repeat("x", len(field)), 1))
		})
		requireViolation(t, run, RuleManifest, "announces the sample threshold")
	}
}

func TestSampleOfAPagedRegistryIsChecked(t *testing.T) {
	ledger := testhistory.New(testchain.Options{UnitCount: 2, ExtraUnitCount: protocol.MaxUnpagedUnitCount, Config: newTestConfig()})
	revocation := &protocol.RevokeUnits{Keys: []protocol.PublicKey{ledger.UnitKeys[0].GetPublicKey()}}
	ledger.AppendRound(testhistory.Round{IsEmpty: true, Proposals: []protocol.Action{{RevokeUnits: revocation}}})
	ledger.AppendRound(testhistory.Round{IsEmpty: true})
	if violations := Check(recordRun(t, ledger, nil, time.Minute).Record).Violations; len(violations) > 0 {
		t.Errorf("violations: %q", violations)
	}
}

func TestSampleIsThePrefixOfAllUnitsByScore(t *testing.T) {
	units := make([]unit, 500)
	for index := range units {
		units[index].Key = sha256.Sum256([]byte{byte(index), byte(index >> 8)})
	}
	computeScore := func(key publicKey) digest { return sha256.Sum256(append(make([]byte, 32), key[:]...)) }
	byScore, _ := drawSample(units, digest{}, len(units))
	slices.SortFunc(byScore, func(a, b publicKey) int { return compareKeys(computeScore(a), computeScore(b)) })
	for _, sampleSize := range []int{1, 2, 30, 250, 499} {
		sample, threshold := drawSample(units, digest{}, sampleSize)
		expected := slices.SortedFunc(slices.Values(byScore[:sampleSize]), compareKeys)
		if !slices.Equal(sample, expected) || threshold != computeScore(byScore[sampleSize-1]) {
			t.Errorf("sample of %d units is not that of the lowest scores", sampleSize)
		}
	}
}
