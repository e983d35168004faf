package publication

import (
	"bytes"
	"encoding/hex"
	"fmt"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// DomainSum separates the signatures on a SumStatement.
const DomainSum protocol.Domain = "sum"

// TotalHolders takes the role of a holder set for the sum of all included updates.
const TotalHolders protocol.DepotSet = 0

// Patterns of the peer paths, for http.ServeMux. The wildcard manifest is the hash of a
// committed or speculative manifest, and holders is one byte per holder set, in hexadecimal.
const (
	// PatternAttestations streams frames that each hold one Attestation of the store.
	PatternAttestations = aggregationPrefix + "{manifest}/attestations"
	// PatternSum serves an encoded sum that the store has attested.
	PatternSum = aggregationPrefix + "{manifest}/sums/{holders}"
	// PatternRunningSum serves, within a depot, one frame with the []protocol.PublicKey of
	// the updates in the store's running sum, followed by the encoded sum if there are any.
	PatternRunningSum = aggregationPrefix + "{manifest}/running-sums/{holders}"
	// PatternSubtotal serves, within a depot, the encoded sum of several holder sets.
	PatternSubtotal = aggregationPrefix + "{manifest}/subtotals/{holders}"
	// PatternModelFile serves a local model file without waiting for it.
	PatternModelFile = modelFilePrefix + "{hash}"

	aggregationPrefix = httpapi.PathPeerPrefix + "aggregations/"
	modelFilePrefix   = httpapi.PathPeerPrefix + "models/"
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

// SumStatement states the sum of the included updates of a manifest that have one holder set.
type SumStatement struct {
	_        struct{} `cbor:",toarray"`
	Manifest protocol.Hash
	Holders  protocol.DepotSet
	// Hash and Size describe the canonical encoding of the sum.
	Hash protocol.Hash
	Size uint32
}

// Attestation is a statement that a depot has signed with its store key. Exactly one of
// Sum and Model is set.
type Attestation struct {
	_         struct{} `cbor:",toarray"`
	Sum       *SumStatement
	Model     *protocol.ModelStatement
	Signature protocol.Signature
}

// BuildMessage returns the message that Signature covers.
func (a *Attestation) BuildMessage(networkID protocol.Hash) []byte {
	if a.Sum != nil {
		return protocol.BuildSignedMessage(DomainSum, networkID, a.Sum)
	}
	return a.Model.BuildMessage(networkID)
}

// parseAttestation decodes an attestation about manifest and verifies its signature.
func parseAttestation(data []byte, networkID, manifest protocol.Hash, storeKey protocol.PublicKey) (*Attestation, error) {
	attestation, err := protocol.Decode[Attestation](data)
	if err != nil {
		return nil, err
	}
	sum, model := attestation.Sum, attestation.Model
	if (sum == nil) == (model == nil) || sum != nil && sum.Manifest != manifest || model != nil && model.Manifest != manifest {
		return nil, protocol.Errorf(protocol.CodeMalformed, "attestation does not hold exactly one statement about manifest %s", manifest)
	}
	if !storeKey.Verify(attestation.BuildMessage(networkID), attestation.Signature) {
		return nil, protocol.Errorf(protocol.CodeInvalidSignature, "attestation has an invalid signature for store key %s", storeKey)
	}
	return attestation, nil
}

// encodeRunningSum returns the body of PatternRunningSum. running may be nil.
func encodeRunningSum(running *runningSum) []byte {
	if running == nil {
		return protocol.AppendFrame(nil, protocol.Encode([]protocol.PublicKey{}))
	}
	running.mutex.Lock()
	defer running.mutex.Unlock()
	return append(protocol.AppendFrame(nil, protocol.Encode(running.members)), running.sum.Encode()...)
}

// splitRunningSum returns the members and the encoded sum of a body of PatternRunningSum.
func splitRunningSum(body []byte) (members []protocol.PublicKey, encodedSum []byte, err error) {
	reader := bytes.NewBuffer(body)
	frame, err := protocol.ReadFrame(reader, min(len(body), maxMemberListSize))
	if err != nil {
		return nil, nil, err
	}
	decoded, err := protocol.Decode[[]protocol.PublicKey](frame)
	if err != nil {
		return nil, nil, err
	}
	return *decoded, reader.Bytes(), nil
}

func getMaxSiblingResponseSize(schema *protocol.Schema) int {
	return maxMemberListSize + aggregate.GetMaxEncodedSumSize(schema)
}
