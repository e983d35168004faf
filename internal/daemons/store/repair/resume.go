package repair

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// progressIDSuffix ends the name of the file that holds the encoded progressID.
const progressIDSuffix = "-id"

// progressID lets the next start tell the progress file that this store has written from a copy.
type progressID struct {
	_ struct{} `cbor:",toarray"`
	// Checksum is the protocol.HashValue of the vfs.GetFileID of the progress file and of Siblings.
	Checksum protocol.Hash
	Siblings siblingProgress
}

// computeProgressID reports whether the filesystem identifies files.
func (r *Repairer) computeProgressID(siblings siblingProgress) (id progressID, isSupported bool) {
	fileID := vfs.GetFileID(r.config.FS, r.getProgressPath())
	return progressID{Checksum: protocol.HashValue([]any{[]byte(fileID), &siblings}), Siblings: siblings}, fileID != ""
}

func (r *Repairer) saveProgressID(siblings siblingProgress) error {
	id, isSupported := r.computeProgressID(siblings)
	if !isSupported {
		return nil
	}
	return vfs.WriteFileAtomic(r.config.FS, r.getProgressPath()+progressIDSuffix, protocol.Encode(&id))
}

// loadProgressID reports whether a store has written the progress file in this directory. A copy
// may be newer than the files beside it.
func (r *Repairer) loadProgressID() (siblings *siblingProgress, isOriginal bool) {
	data, err := vfs.ReadFile(r.config.FS, r.getProgressPath()+progressIDSuffix)
	if err != nil {
		return nil, false
	}
	saved, err := protocol.Decode[progressID](data)
	if err != nil {
		return nil, false
	}
	expected, isSupported := r.computeProgressID(saved.Siblings)
	return &saved.Siblings, isSupported && *saved == expected
}

// resumeChecks relies on the saved results of all but the newest and the incomplete rounds, until
// they have been checked again in the background.
func (p *progress) resumeChecks() {
	p.resumedBelow, p.recheckBelow, p.uncheckedAtStart = p.QueuedBelow, p.QueuedBelow, slices.Clone(p.Unchecked)
	start := max(p.QueuedBelow, startupRoundCount+1) - startupRoundCount
	p.removeUnchecked(start, p.QueuedBelow)
	p.QueuedBelow = start
	for index := range p.Incomplete {
		p.Incomplete[index].RetryTime, p.Incomplete[index].Shortfall.isUnknown = 0, true
	}
}

// contradictsSavedResult reports whether found shows that files were deleted while the store was stopped.
func (p *progress) contradictsSavedResult(round uint64, found shortfall) bool {
	return round < p.resumedBelow && found.HeldBlobs+found.ModelFiles > 0 && p.findIncomplete(round) < 0 &&
		!slices.ContainsFunc(p.uncheckedAtStart, func(rounds roundRange) bool { return rounds.Start <= round && round < rounds.End })
}
