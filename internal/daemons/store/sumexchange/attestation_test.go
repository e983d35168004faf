package sumexchange

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzParseAttestation(f *testing.F) {
	key, networkID, manifest := testchain.DeriveKey("store", 0), protocol.Hash{1}, protocol.Hash{2}
	var authentic [][]byte
	for _, attestation := range []Attestation{
		{Sum: &SumStatement{Manifest: manifest, Holders: testchain.FirstQuorum, Size: 9}},
		{Model: &protocol.ModelStatement{Round: 1, Manifest: manifest}},
		{Sum: &SumStatement{Manifest: protocol.Hash{3}}},
		{Sum: &SumStatement{Manifest: manifest}, Model: &protocol.ModelStatement{Manifest: manifest}},
	} {
		attestation.Signature = key.Sign(attestation.BuildMessage(networkID))
		f.Add(protocol.Encode(&attestation))
		authentic = append(authentic, protocol.Encode(&attestation))
	}
	authentic = authentic[:2]
	f.Add(protocol.Encode(&Attestation{}))
	f.Add(protocol.Encode(&Attestation{Sum: &SumStatement{Manifest: manifest}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, err := ParseAttestation(data, networkID, manifest, key.GetPublicKey())
		if isAuthentic := slices.ContainsFunc(authentic, func(signed []byte) bool { return bytes.Equal(signed, data) }); isAuthentic != (err == nil) {
			t.Fatalf("error for %x is %v, but authenticity is %t", data, err, isAuthentic)
		}
	})
}

func TestBallotCountsTheFirstStatementOfEachDepot(t *testing.T) {
	var votes ballot[string]
	addStatement := func(depotIndex int, storeName, statement string) {
		votes.addStatement(Store{DepotIndex: depotIndex, Name: storeName}, statement, protocol.Signature{})
	}
	for _, storeName := range []string{"a", "b", "c"} {
		addStatement(0, storeName, "false")
		addStatement(1, storeName, "false")
	}
	addStatement(0, "a", "true")
	addStatement(2, "a", "true")
	addStatement(3, "a", "true")
	if actual := votes.findQuorum(protocol.DefaultCommittee); actual != nil {
		t.Fatalf("two depots reached a quorum on %q", actual.statement)
	}
	addStatement(6, "a", "true")
	actual := votes.findQuorum(protocol.DefaultCommittee)
	if actual == nil || actual.statement != "true" || actual.signatures.Signers != 0b1001100 || len(actual.stores) != 3 || votes.listConflictingSigners(protocol.DefaultCommittee) != 0b11 {
		t.Fatalf("quorum is %+v with conflicting signers %07b, expected depots 2, 3 and 6 against 0 and 1", actual, votes.listConflictingSigners(protocol.DefaultCommittee))
	}
}
