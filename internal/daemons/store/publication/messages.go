package publication

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Patterns of the peer paths, for http.ServeMux. The wildcard manifest is the hash of a
// committed or speculative manifest, and ParseSumRequest reads resource and name.
const (
	// PatternAttestations streams frames that each hold one sumexchange.Attestation of the store.
	PatternAttestations = aggregationPrefix + "{manifest}/attestations"
	// PatternSum serves the segments of an encoded sum that the store has attested.
	PatternSum = aggregationPrefix + "{manifest}/sums/{name}"
	// PatternSiblingSum serves a range of one of the resources below, within a depot.
	PatternSiblingSum = aggregationPrefix + "{manifest}/{resource}/{name}"

	aggregationPrefix = httpapi.PathPeerPrefix + "aggregations/"
)

// Resources of PatternSiblingSum.
const (
	// resourceRunningSum is the encoded runningsums.Sum of a holder set at the store, and resourceDepotSum that of
	// all stores of the depot together.
	resourceRunningSum = "running-sums"
	resourceDepotSum   = "depot-sums"
	// resourceSubtotal is the encoded sum of several holder sets, and resourceTotal that of all.
	resourceSubtotal = "subtotals"
	resourceTotal    = "totals"
)

// SumRequest selects a range of a sum of a manifest.
type SumRequest struct {
	Resource   string
	HolderSets []protocol.DepotSet
	Range      aggregate.SumRange
}

func formatAttestationsPath(manifest protocol.Hash) string {
	return fmt.Sprintf("%s%s/attestations", aggregationPrefix, manifest)
}

func (r SumRequest) formatPath(manifest protocol.Hash) string {
	var encodedSets []byte
	for _, holders := range r.HolderSets {
		encodedSets = binary.AppendUvarint(encodedSets, uint64(holders))
	}
	path := fmt.Sprintf("%s%s/%s/%x", aggregationPrefix, manifest, r.Resource, encodedSets)
	if r.Range == aggregate.WholeSum {
		return path
	}
	return fmt.Sprintf("%s-%d-%d", path, r.Range.Index, r.Range.Count)
}

// ParseSumRequest parses name: the holder sets, optionally followed by "-INDEX-COUNT" of a range.
func ParseSumRequest(committee protocol.Committee, resource, name string) (request SumRequest, err error) {
	request = SumRequest{Resource: resource, Range: aggregate.WholeSum}
	holders, rangeText, hasRange := strings.Cut(name, "-")
	if r := &request.Range; hasRange {
		_, err := fmt.Sscanf(rangeText, "%d-%d", &r.Index, &r.Count)
		if err != nil || r.Index < 0 || r.Index >= r.Count || r.Count > protocol.MaxStoresPerDepot {
			return request, protocol.Errorf(protocol.CodeMalformed,
				"range is %.80q, expected an index below a count of at most %d", rangeText, protocol.MaxStoresPerDepot)
		}
	}
	request.HolderSets, err = parseHolderSets(committee, holders)
	return request, err
}

// parseHolderSets parses one or more subsets of committee in ascending order, as hexadecimal varints.
func parseHolderSets(committee protocol.Committee, text string) (holderSets []protocol.DepotSet, err error) {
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
