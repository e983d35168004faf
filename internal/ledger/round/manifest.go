package round

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// Update is a committed update.
type Update struct {
	// EntryIndex is the position of the certificate in its block.
	EntryIndex  int
	Certificate *protocol.AvailabilityCertificate
	// Exclusion is nil for an included update.
	Exclusion *protocol.Exclusion
}

// GetTask returns the task of u.
func (u *Update) GetTask() protocol.TaskName { return u.Certificate.Envelope.Envelope.Task }

// SelectUpdates returns the elements of updates that belong to task. It returns updates itself if all do.
func SelectUpdates(updates []Update, task protocol.TaskName) (selected []Update) {
	if !slices.ContainsFunc(updates, func(update Update) bool { return update.GetTask() != task }) {
		return updates
	}
	for index := range updates {
		if updates[index].GetTask() == task {
			selected = append(selected, updates[index])
		}
	}
	return selected
}

// BuildManifest returns the manifest of the round in state, which is the view of a task and which cutoff closes.
func BuildManifest(state *protocol.State, cutoff *protocol.Header, sample []protocol.PublicKey, groupCount int, updates []Update) *protocol.Manifest {
	manifest := &protocol.Manifest{
		Version:      state.Version,
		Round:        state.Round.Number,
		CutoffHeight: cutoff.Height,
		CutoffTime:   cutoff.Time,
		BaseModel:    state.Round.BaseModel,
		Config:       state.Config,
		Sample:       sample,
		Updates:      slices.Grow([]protocol.CommittedUpdate(nil), len(updates)),
	}
	manifest.Task = state.Task
	for _, key := range sortByUnit(updates) {
		update := key.update
		manifest.Updates = append(manifest.Updates, update.Certificate.BuildRecord())
		if update.Exclusion != nil {
			manifest.Exclusions = append(manifest.Exclusions, *update.Exclusion)
		}
	}
	included := manifest.ListIncludedUpdates()
	for groupIndex := range groupCount {
		manifest.BoundUsage = append(manifest.BoundUsage, measureBoundUsage(included, groupIndex))
	}
	return manifest
}

// sortKey holds the first bytes of a unit's key, so that most comparisons follow no pointer.
type sortKey struct {
	prefix uint64
	update *Update
}

func sortByUnit(updates []Update) []sortKey {
	keys := make([]sortKey, len(updates))
	for index := range updates {
		keys[index] = sortKey{binary.BigEndian.Uint64(updates[index].Certificate.Envelope.Envelope.Unit[:]), &updates[index]}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return a.update.Certificate.Envelope.Envelope.Unit.Compare(b.update.Certificate.Envelope.Envelope.Unit)
	})
	return keys
}

func measureBoundUsage(included []protocol.CommittedUpdate, groupIndex int) protocol.BoundUsage {
	var usage protocol.BoundUsage
	squaredNorms := make([]uint64, len(included))
	for index := range included {
		squaredNorms[index] = included[index].SquaredNorms[groupIndex]
		if squaredNorms[index] >= protocol.ClippedSquaredNorm {
			usage.ClippedCount++
		}
	}
	usage.MedianSquaredNorm = selectLowerMedian(squaredNorms, cmp.Compare)
	return usage
}

// ComputeMedianLoss returns the lower median of the losses of the included updates. It
// orders by value and then by bit pattern, which separates the two zeros.
func ComputeMedianLoss(manifest *protocol.Manifest) protocol.Float32 {
	var losses []protocol.Float32
	for _, update := range manifest.ListIncludedUpdates() {
		losses = append(losses, update.Loss)
	}
	return selectLowerMedian(losses, func(a, b protocol.Float32) int {
		return cmp.Or(cmp.Compare(a.ToFloat(), b.ToFloat()), cmp.Compare(a, b))
	})
}

// selectLowerMedian sorts values and returns the lower median, or zero if there are none.
func selectLowerMedian[T any](values []T, compare func(a, b T) int) (median T) {
	if len(values) == 0 {
		return median
	}
	slices.SortFunc(values, compare)
	return values[(len(values)-1)/2]
}
