package repair

import (
	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

// progressIDSuffix ends the name of the file that holds the vfs.GetFileID of the progress file.
const progressIDSuffix = "-id"

// saveProgressID lets the next start tell the progress file that this store has written from a copy.
func (r *Repairer) saveProgressID() error {
	id := vfs.GetFileID(r.config.FS, r.getProgressPath())
	if id == "" {
		return nil
	}
	return vfs.WriteFileAtomic(r.config.FS, r.getProgressPath()+progressIDSuffix, []byte(id))
}

// isProgressOriginal reports whether a store has written the progress file in this directory. A copy
// may be newer than the files beside it.
func (r *Repairer) isProgressOriginal() bool {
	savedID, err := vfs.ReadFile(r.config.FS, r.getProgressPath()+progressIDSuffix)
	return err == nil && len(savedID) > 0 && string(savedID) == vfs.GetFileID(r.config.FS, r.getProgressPath())
}

// resumeChecks relies on the saved results of all but the newest and the incomplete rounds, until
// they have been checked again in the background.
func (p *progress) resumeChecks() {
	p.resumedBelow, p.recheckBelow = p.QueuedBelow, p.QueuedBelow
	start := max(p.QueuedBelow, startupRoundCount+1) - startupRoundCount
	p.removeUnchecked(start, p.QueuedBelow)
	p.QueuedBelow = start
	for index := range p.Incomplete {
		p.Incomplete[index].RetryTime, p.Incomplete[index].Shortfall.isUnknown = 0, true
	}
}

// contradictsSavedResult reports whether found shows that files were deleted while the store was stopped.
func (p *progress) contradictsSavedResult(round uint64, found shortfall) bool {
	return round < p.resumedBelow && found.HeldBlobs+found.ModelFiles > 0 && p.findIncomplete(round) < 0
}
