package repair

import (
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/mirror"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelsync"
	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/protocol"
)

// committedBlob is the blob of a committed update, with the depots that attested it.
type committedBlob struct {
	key     blobfiles.Key
	holders protocol.DepotSet
	size    int
}

// repairPlan is the difference between the disk and what the ledger obliges the store to hold of one round.
type repairPlan struct {
	round uint64
	// heldBlobs were attested by this depot, and substituteBlobs by a lost one.
	heldBlobs, substituteBlobs []committedBlob
	misplacedBlobs             []blobfiles.Key
	modelFiles                 []modelsync.ModelFile
	// No store has lostBlobs and lostModelFiles. The other lists exclude them.
	lostBlobs      []committedBlob
	lostModelFiles []modelsync.ModelFile
	// awaitedBlobs were attested by this depot, and the sibling that they belong to has yet to fetch them.
	awaitedBlobs []committedBlob
}

func (p *repairPlan) getShortfall() shortfall {
	return shortfall{
		HeldBlobs: uint64(len(p.heldBlobs)), SubstituteBlobs: uint64(len(p.substituteBlobs)),
		MisplacedBlobs: uint64(len(p.misplacedBlobs)), ModelFiles: uint64(len(p.modelFiles)),
		lostFiles: uint64(len(p.lostBlobs) + len(p.lostModelFiles)),
	}
}

// planRepair compares the stored keys and file names of a finished round with the ledger.
func (r *Repairer) planRepair(layout *placement, content *mirror.ClosedRound) (*repairPlan, error) {
	plan := &repairPlan{round: content.Last}
	tasks := r.config.Mirror.GetSnapshot().ListTasks()
	for _, file := range listModelFiles(content) {
		// The syncer fetches the current model, without a rate limit.
		if r.config.Models.HasFile(file.Hash) || slices.ContainsFunc(tasks, func(task *chain.Snapshot) bool {
			return containsFile(&task.State.Round.BaseModel, file.Hash)
		}) {
			continue
		}
		if status, err := r.GetModelStatus(file.Hash); err != nil {
			return nil, err
		} else if status == ModelRetained && !r.losses.hasExpiredInState(contentID{modelFile: file.Hash}) {
			r.addMissingModelFile(plan, file)
		}
	}
	blobs := r.listRetainedBlobs(content)
	if len(blobs) == 0 {
		return plan, nil
	}
	localCount, err := r.addMissingBlobs(plan, layout, blobs)
	r.recordRoundSize(content, float64(localCount)/float64(len(blobs)))
	return plan, err
}

// listRetainedBlobs returns the committed blobs of the tasks for which the round has not expired.
func (r *Repairer) listRetainedBlobs(content *mirror.ClosedRound) (blobs []committedBlob) {
	for _, task := range content.Tasks {
		if task.Summary != nil && r.config.Mirror.GetRetention()[task.Name].HasExpiredBlobs(task.Summary) ||
			task.Name == protocol.DefaultTask && r.losses.hasExpiredInState(newRoundID(content.Last)) {
			continue
		}
		size := task.Schema.GetBlobSize()
		for index := range task.Manifest.Updates {
			update := &task.Manifest.Updates[index]
			blobs = append(blobs, committedBlob{blobfiles.NewUpdateKey(content.Last, update), update.Holders, size})
		}
	}
	return blobs
}

func (r *Repairer) addMissingModelFile(plan *repairPlan, file modelsync.ModelFile) {
	list := &plan.modelFiles
	if r.losses.contains(contentID{modelFile: file.Hash}) {
		list = &plan.lostModelFiles
	}
	if !slices.Contains(*list, file) {
		*list = append(*list, file)
	}
}

// addMissingBlobs compares blobs, which it shuffles, with the disk. It returns the number of local blobs of the round.
func (r *Repairer) addMissingBlobs(plan *repairPlan, layout *placement, blobs []committedBlob) (localCount int, err error) {
	localKeys, err := r.config.Blobs.ListBlobs(plan.round)
	if err != nil {
		return 0, err
	}
	isLocal := make(map[blobfiles.Key]bool, len(localKeys))
	for _, key := range localKeys {
		isLocal[key] = true
	}
	fullNames, isListed := r.listFullSiblings(layout), layout.isListed()
	rand.Shuffle(len(blobs), func(i, j int) { blobs[i], blobs[j] = blobs[j], blobs[i] }) // Unavailable blobs must not always be first.
	for _, blob := range blobs {
		switch id, isHolder := (contentID{blob: blob.key}), blob.holders.Contains(layout.self.depotIndex); {
		case !layout.isResponsible(blob.key):
			if !isListed || isLocal[blob.key] && !r.config.Blobs.IsCorrupt(blob.key) {
				r.losses.removeLoss(id)
			} else if r.losses.contains(id) { // coverSiblings has found that.
				plan.lostBlobs = append(plan.lostBlobs, blob)
			}
			// Scrubbing starts the handover to a full sibling once it has space.
			if isLocal[blob.key] && !slices.Contains(fullNames, layout.getResponsibleStore(layout.self.depotIndex, blob.key).name) {
				plan.misplacedBlobs = append(plan.misplacedBlobs, blob.key)
			}
		case isLocal[blob.key] && !r.config.Blobs.IsCorrupt(blob.key):
			r.losses.removeLoss(id)
		case !isHolder && !layout.isSubstitute(blob.key, blob.holders):
		case r.losses.contains(id):
			plan.lostBlobs = append(plan.lostBlobs, blob)
		case isHolder:
			plan.heldBlobs = append(plan.heldBlobs, blob)
		default:
			plan.substituteBlobs = append(plan.substituteBlobs, blob)
		}
	}
	return len(localKeys), nil
}
