// Package diagnosis derives the health of stores and of the network from the ledger and from unsigned
// statuses. It performs no I/O.
package diagnosis

import (
	"encoding/json"

	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/protocol"
)

// Health is the condition of a store, from its own unverified Status.
type Health string

// Conditions of a store.
const (
	HealthOK                Health = "ok"
	HealthUnreachable       Health = "unreachable"
	HealthInvalid           Health = "invalid_status"
	HealthNoValidator       Health = "validator_unreachable"
	HealthValidatorNotReady Health = "validator_not_ready"
	HealthCatchingUp        Health = "catching_up"
	HealthBehind            Health = "behind"
	HealthDiskFull          Health = "disk_full"
	HealthWrongName         Health = "wrong_name"
)

// maxBlockTimeLag is the block time by which a healthy store may trail the reader.
const maxBlockTimeLag protocol.Milliseconds = 10_000

// An idle network starts a block after idleBlockInterval. It commits within f + 2 view
// timeouts: those of f faulty leaders and an honest one, and one more for busy machines.
const idleBlockInterval protocol.Milliseconds = 5000

// AssessStatus interprets the body of httpapi.PathStatus. blockTime is the time of the last block
// that the reader knows, or zero. The status is nil for HealthInvalid.
func AssessStatus(body []byte, networkID protocol.Hash, blockTime protocol.Timestamp) (Health, *httpapi.Status) {
	status := &httpapi.Status{}
	switch err := json.Unmarshal(body, status); {
	case err != nil || status.NetworkID != networkID:
		return HealthInvalid, nil
	case status.ListedStoreName != "":
		return HealthWrongName, status
	case status.IsDiskFull:
		return HealthDiskFull, status
	case !status.IsValidatorReachable:
		return HealthNoValidator, status
	case status.ValidatorFault != "" && !hasOldLastBlock(status, blockTime): // Without a quorum, intact validators are not ready either.
		return HealthValidatorNotReady, status
	case status.IsCatchingUp && !isAtEndOfStalledLedger(status, blockTime):
		return HealthCatchingUp, status
	case IsBehind(status, blockTime):
		return HealthBehind, status
	default:
		return HealthOK, status
	}
}

// IsBehind reports whether a store trails the reader, whose last block has blockTime, by more than a healthy one does.
func IsBehind(status *httpapi.Status, blockTime protocol.Timestamp) bool {
	return status.BlockTime < blockTime.Add(-maxBlockTimeLag)
}

// AssessListedStore is AssessStatus for the store that the roster lists as listedName. A store with
// another name does not hold the blobs that the roster assigns to its address.
func AssessListedStore(body []byte, networkID protocol.Hash, blockTime protocol.Timestamp, listedName string) (Health, *httpapi.Status) {
	health, status := AssessStatus(body, networkID, blockTime)
	if status != nil && status.StoreName != "" && status.StoreName != listedName {
		health, status.ListedStoreName = HealthWrongName, listedName
	}
	return health, status
}

// hasOldLastBlock reports whether the last block of s is old, and is that of the reader, which has blockTime.
func hasOldLastBlock(s *httpapi.Status, blockTime protocol.Timestamp) bool {
	return blockTime > 0 && s.BlockTime == blockTime && getHeldTime(s) > blockTime.Add(maxBlockTimeLag)
}

// isAtEndOfStalledLedger reports whether s is catching up only because its last block is old,
// although the reader, whose last block has blockTime, knows no later one.
func isAtEndOfStalledLedger(s *httpapi.Status, blockTime protocol.Timestamp) bool {
	return hasOldLastBlock(s, blockTime) &&
		s.MissingBlobCount == s.LostBlobCount && s.MissingModelFileCount == 0 && s.UncheckedRoundCount == 0 && s.MissingBlockCount == 0
}
