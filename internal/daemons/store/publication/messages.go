package publication

import (
	"encoding/hex"
	"fmt"

	"github.com/ciderlane/fedledger/internal/platform/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Patterns of the peer paths, for http.ServeMux. The wildcard manifest is the hash of a
// committed or speculative manifest, and holders is one byte per holder set, in hexadecimal.
const (
	// PatternAttestations streams frames that each hold one sumexchange.Attestation of the store.
	PatternAttestations = aggregationPrefix + "{manifest}/attestations"
	// PatternSum serves the segments of an encoded sum that the store has attested.
	PatternSum = aggregationPrefix + "{manifest}/sums/{holders}"
	// PatternRunningSum serves, within a depot, one frame with the []protocol.PublicKey of
	// the updates in the store's running sum, followed by the encoded sum if there are any.
	PatternRunningSum = aggregationPrefix + "{manifest}/running-sums/{holders}"
	// PatternSubtotal serves, within a depot, the encoded sum of several holder sets.
	PatternSubtotal = aggregationPrefix + "{manifest}/subtotals/{holders}"

	aggregationPrefix = httpapi.PathPeerPrefix + "aggregations/"
)

func formatAttestationsPath(manifest protocol.Hash) string {
	return fmt.Sprintf("%s%s/attestations", aggregationPrefix, manifest)
}

func formatSumPath(manifest protocol.Hash, resource string, holderSets ...protocol.DepotSet) string {
	encodedSets := make([]byte, len(holderSets))
	for index, holders := range holderSets {
		encodedSets[index] = byte(holders)
	}
	return fmt.Sprintf("%s%s/%s/%x", aggregationPrefix, manifest, resource, encodedSets)
}

// ParseHolderSets parses the path wildcard holders: 1 to MaxHolderSetCount sets in
// ascending order.
func ParseHolderSets(text string) ([]protocol.DepotSet, error) {
	encodedSets, err := hex.DecodeString(text)
	if err != nil || len(encodedSets) == 0 || len(encodedSets) > MaxHolderSetCount {
		return nil, protocol.Errorf(protocol.CodeMalformed, "holders is %.80q, expected 1 to %d hexadecimal bytes", text, MaxHolderSetCount)
	}
	holderSets := make([]protocol.DepotSet, len(encodedSets))
	for index, encoded := range encodedSets {
		holderSets[index] = protocol.DepotSet(encoded)
		if holderSets[index] > protocol.AllDepots || index > 0 && encodedSets[index-1] >= encoded {
			return nil, protocol.Errorf(protocol.CodeMalformed, "holders is %q, expected depot sets in ascending order", text)
		}
	}
	return holderSets, nil
}
