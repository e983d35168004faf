package publication

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/notify"
	"github.com/ciderlane/fedledger/internal/store/peers"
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
		_, err := parseAttestation(data, networkID, manifest, key.GetPublicKey())
		if isAuthentic := slices.ContainsFunc(authentic, func(signed []byte) bool { return bytes.Equal(signed, data) }); isAuthentic != (err == nil) {
			t.Fatalf("error for %x is %v, but authenticity is %t", data, err, isAuthentic)
		}
	})
}

func FuzzParseHolderSets(f *testing.F) {
	for _, seed := range []string{"", "1f", "001f7c", "1f1f", "80", "1", "zz"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		holderSets, err := ParseHolderSets(text)
		if err != nil {
			testchain.RequireCode(t, err, protocol.CodeMalformed)
			return
		}
		if len(holderSets) == 0 || !slices.IsSorted(holderSets) || len(slices.Compact(holderSets)) != len(text)/2 || slices.Max(holderSets) > protocol.AllDepots {
			t.Fatalf("%q was accepted as %v", text, holderSets)
		}
	})
}

func FuzzSplitRunningSum(f *testing.F) {
	f.Add(encodeRunningSum(nil))
	f.Add(encodeRunningSum(&runningSum{sum: aggregate.NewSum(&testchain.NewConfig(1).Schema), members: []protocol.PublicKey{{1}, {2}}}))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, body []byte) {
		members, encodedSum, err := splitRunningSum(body)
		if actual := append(protocol.AppendFrame(nil, protocol.Encode(members)), encodedSum...); err == nil && !bytes.Equal(actual, body) {
			t.Fatalf("parts of %x encode to %x", body, actual)
		}
	})
}

func TestBallotCountsTheFirstStatementOfEachDepot(t *testing.T) {
	var votes ballot[string]
	addStatement := func(depotIndex int, storeName, statement string) {
		votes.addStatement(peers.Peer{DepotIndex: depotIndex, Name: storeName}, statement, protocol.Signature{})
	}
	for _, storeName := range []string{"a", "b", "c"} {
		addStatement(0, storeName, "false")
		addStatement(1, storeName, "false")
	}
	addStatement(0, "a", "true")
	addStatement(2, "a", "true")
	addStatement(3, "a", "true")
	if actual := votes.findQuorum(); actual != nil {
		t.Fatalf("two depots reached a quorum on %q", actual.statement)
	}
	addStatement(6, "a", "true")
	actual := votes.findQuorum()
	if actual == nil || actual.statement != "true" || actual.signatures.Signers != 0b1001100 || len(actual.stores) != 3 || votes.findDissenters() != 0b11 {
		t.Fatalf("quorum is %+v with dissenters %07b, expected depots 2, 3 and 6 against 0 and 1", actual, votes.findDissenters())
	}
}

func TestHedgingWaitsOnceForTwoStalledSources(t *testing.T) {
	const hedgeDelay = time.Second
	stall := func(ctx context.Context) (int, error) { return 0, notify.WaitForDuration(ctx, time.Hour) }
	fail := func(context.Context) (int, error) { return 0, errors.New("source failed") }
	succeed := func(context.Context) (int, error) { return 7, nil }
	for index, test := range []struct {
		attempts         []attempt[int]
		expectedValue    int
		expectedDuration time.Duration
	}{
		{[]attempt[int]{fail, fail, succeed}, 7, 0},
		{[]attempt[int]{stall, stall, succeed}, 7, hedgeDelay},
		{[]attempt[int]{stall, fail, stall, fail, succeed}, 7, hedgeDelay},
		{[]attempt[int]{fail, fail}, 0, 0},
		{nil, 0, 0},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				actual, err := runHedged(t.Context(), time.After(hedgeDelay), test.attempts...)
				if actual != test.expectedValue || (err == nil) != (actual != 0) || time.Since(startTime) != test.expectedDuration {
					t.Fatalf("result is %d, %v after %s of virtual time, expected %d after %s",
						actual, err, time.Since(startTime), test.expectedValue, test.expectedDuration)
				}
			})
		})
	}
}
