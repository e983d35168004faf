package client

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/protocol"
)

// EvidenceVersion is the format version of an evidence file.
const EvidenceVersion = 1

// Statement is a signed checkpoint with what is needed to verify it from the genesis.
type Statement struct {
	Checkpoint protocol.SignedCheckpoint `json:"checkpoint"`
	// Transitions holds the validator changes from epoch 1 that precede Checkpoint.
	Transitions []protocol.Transition `json:"transitions"`
	// Header optionally proves one header of the log of Checkpoint.
	Header *protocol.HeaderProof `json:"header,omitempty"`
}

// Evidence proves, given only the genesis file, that two signed checkpoints cannot belong to one
// valid log. Older is not larger than Newer, and one of these holds:
//
//   - they have the same size and different roots;
//   - Newer.Header has the last height of Older, and its proof yields another root for that size;
//   - Older.Header has a lower height than Newer.Header, but not an earlier time.
type Evidence struct {
	Version   uint64        `json:"version"`
	NetworkID protocol.Hash `json:"network_id"`
	Older     Statement     `json:"older"`
	Newer     Statement     `json:"newer"`
}

// FaultyKey is a validator key that signed both checkpoints of an Evidence.
type FaultyKey struct {
	DepotIndex int                `json:"depot_index"`
	Key        protocol.PublicKey `json:"key"`
}

// ParseEvidence parses an evidence file without verifying it.
func ParseEvidence(data []byte) (*Evidence, error) {
	return parseJSONFile("evidence file", EvidenceVersion, data, func(evidence *Evidence) uint64 { return evidence.Version })
}

// parseJSONFile decodes strictly. It reports a later version before that version's new fields.
func parseJSONFile[T any](formatName string, latestVersion uint64, data []byte, getVersion func(*T) uint64) (*T, error) {
	if len(data) > MaxEvidenceSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "%s has %d bytes, limit is %d", formatName, len(data), MaxEvidenceSize)
	}
	value := new(T)
	if err := protocol.DecodeJSON(data, value); err != nil && getVersion(value) <= latestVersion {
		return nil, protocol.Errorf(protocol.CodeMalformed, "%s: %v", formatName, err)
	}
	if err := protocol.CheckVersion(formatName, getVersion(value), latestVersion); err != nil {
		return nil, err
	}
	return value, nil
}

// FormatFile returns the evidence file.
func (e *Evidence) FormatFile() ([]byte, error) {
	data, err := json.MarshalIndent(e, "", " ")
	return append(data, '\n'), err
}

// Verify checks the evidence offline and returns the keys that signed both checkpoints. An honest
// validator signs the checkpoints of one log only, so none of these keys is honest. The list
// is empty if disjoint keys signed, which proves a conflict but not who caused it.
func (e *Evidence) Verify(network *protocol.Network) ([]FaultyKey, error) {
	if err := protocol.CheckHash("network of the evidence", e.NetworkID, network.ID); err != nil {
		return nil, markInvalid(err)
	}
	olderKeys, err := e.Older.verify(network)
	if err != nil {
		return nil, markInvalid(fmt.Errorf("older checkpoint: %w", err))
	}
	newerKeys, err := e.Newer.verify(network)
	if err != nil {
		return nil, markInvalid(fmt.Errorf("newer checkpoint: %w", err))
	}
	if !isConflict(&e.Older, &e.Newer) {
		return nil, markInvalid(protocol.Errorf(protocol.CodeInvalidProof, "the checkpoints of the evidence do not conflict"))
	}
	faultyKeys := []FaultyKey{}
	for depotIndex := range e.Older.Checkpoint.Signatures.Signers.All() {
		newerIndex, isFound := newerKeys.FindDepot(olderKeys[depotIndex])
		if isFound && e.Newer.Checkpoint.Signatures.Signers.Contains(newerIndex) {
			faultyKeys = append(faultyKeys, FaultyKey{DepotIndex: depotIndex, Key: olderKeys[depotIndex]})
		}
	}
	return faultyKeys, nil
}

// verify checks s and returns the validator keys of its checkpoint.
func (s *Statement) verify(network *protocol.Network) (*protocol.DepotKeys, error) {
	history, err := checkpoint.VerifyTransitions(network, s.Transitions)
	if err != nil {
		return nil, err
	}
	if err := history.VerifyCheckpoint(network.ID, &s.Checkpoint); err != nil {
		return nil, err
	}
	if s.Header != nil {
		if err := checkpoint.VerifyHeaderProof(s.Header, s.Checkpoint.Checkpoint); err != nil {
			return nil, err
		}
	}
	return &history.GetSigners(s.Checkpoint.Checkpoint.Size - 1).Keys, nil
}

// isConflict reports whether two verified statements satisfy one of the conditions of Evidence.
func isConflict(older, newer *Statement) bool {
	olderLog, newerLog := older.Checkpoint.Checkpoint, newer.Checkpoint.Checkpoint
	switch {
	case olderLog.Size >= newerLog.Size:
		return olderLog.Size == newerLog.Size && olderLog.Root != newerLog.Root
	case newer.Header == nil:
		return false
	case newer.Header.Header.Height == olderLog.Size-1:
		frontier := checkpoint.ExtractFrontier(newer.Header.Proof, olderLog.Size-1)
		return frontier.ComputeRoot(newer.Header.Header.ComputeHash()) != olderLog.Root
	default:
		return older.Header != nil && older.Header.Header.Height < newer.Header.Header.Height &&
			older.Header.Header.Time >= newer.Header.Header.Time
	}
}

// checkConflict returns a *ConflictError, after saving its evidence, if the statements conflict.
func (c *Client) checkConflict(older, newer *Statement) error {
	if !isConflict(older, newer) {
		return nil
	}
	conflict := &ConflictError{Evidence: &Evidence{Version: EvidenceVersion, NetworkID: c.network.ID, Older: *older, Newer: *newer}}
	if c.storage == nil {
		return conflict
	}
	// The name depends on the stored checkpoint only, so a persistent fork fills one file.
	var storedSize uint64
	if view := c.GetView(); view != nil {
		storedSize = view.Checkpoint.Checkpoint.Size
	}
	name := fmt.Sprintf("evidence-%d.json", storedSize)
	data, err := conflict.Evidence.FormatFile()
	if err == nil {
		err = c.storage.WriteFile(name, data)
	}
	if err != nil {
		return errors.Join(conflict, fmt.Errorf("save evidence: %w", err))
	}
	conflict.Path = c.storage.GetPath(name)
	return conflict
}
