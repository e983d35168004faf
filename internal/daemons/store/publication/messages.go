package publication

import (
	"encoding/binary"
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
	var encodedSets []byte
	for _, holders := range holderSets {
		encodedSets = binary.AppendUvarint(encodedSets, uint64(holders))
	}
	return fmt.Sprintf("%s%s/%s/%x", aggregationPrefix, manifest, resource, encodedSets)
}

// ParseHolderSets parses the path wildcard holders: one or more subsets of committee in
// ascending order, as hexadecimal varints.
func ParseHolderSets(committee protocol.Committee, text string) (holderSets []protocol.DepotSet, err error) {
	encodedSets, err := hex.DecodeString(text)
	for len(encodedSets) > 0 && err == nil {
		value, size := binary.Uvarint(encodedSets)
		isCanonical := size == len(binary.AppendUvarint(nil, value))
		if !isCanonical || value&^uint64(committee) != 0 || len(holderSets) > 0 && uint64(holderSets[len(holderSets)-1]) >= value {
			return nil, protocol.Errorf(protocol.CodeMalformed, "holders is %.80q, expected depot sets in ascending order", text)
		}
		holderSets, encodedSets = append(holderSets, protocol.DepotSet(value)), encodedSets[size:]
	}
	if err != nil || len(holderSets) == 0 {
		return nil, protocol.Errorf(protocol.CodeMalformed, "holders is %.80q, expected hexadecimal depot sets", text)
	}
	return holderSets, nil
}
