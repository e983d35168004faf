package history

import (
	"crypto/sha256"
	"maps"
	"slices"
	"sort"
)

// getBlockAfter returns the latest block that can have existed when event returned.
func (c *checker) getBlockAfter(event *Event) *chainBlock {
	count := sort.Search(len(c.chain), func(height int) bool { return c.chain[height].createdAfter.After(event.ReturnedAt) })
	return c.chain[max(count, 1)-1]
}

// isFinal reports whether event belongs to a final probe that was repeated until its success or its timeout.
func (c *checker) isFinal(event *Event) bool { return event.IsFinal && !c.Coverage.IsInterrupted }

// checkReplicas checks the blob probes. A blob survives two Byzantine holders and two stopped depots only if
// every honest holder has it, so each must serve it once the faults have ended. Before that, a
// holder may be recovering, but three honest holders cannot all have lost it.
func (c *checker) checkReplicas() {
	type blobID struct {
		round uint64
		unit  publicKey
	}
	var probedBlobs []blobID
	lastAnswers := map[blobID]*[maxDepotCount]*Event{}
	for _, event := range c.events[KindStoreBlob] {
		rounds := c.listRounds(event.Round)
		index := slices.IndexFunc(rounds, func(history *roundHistory) bool { return history.updates[event.Key] != nil })
		if index < 0 {
			continue
		}
		history := rounds[index]
		if event.Failure == "" {
			c.Coverage.ReplicaCount++
			if event.Hash != history.updates[event.Key].Signed.Envelope.Blob {
				c.reportf(RuleContent, "%s served other bytes than the blob of round %d and unit %x", event.Client, event.Round, event.Key)
			}
		} else if !c.getBlockAfter(event).requiresBlobs(history) || !event.IsRefusal && !c.isFinal(event) {
			continue
		}
		id := blobID{event.Round, event.Key}
		if lastAnswers[id] == nil {
			probedBlobs, lastAnswers[id] = append(probedBlobs, id), new([maxDepotCount]*Event)
		}
		lastAnswers[id][event.Depot] = event
	}
	for _, id := range probedBlobs {
		answers := slices.DeleteFunc(lastAnswers[id][:], func(answer *Event) bool { return answer == nil })
		failures := slices.DeleteFunc(slices.Clone(answers), func(answer *Event) bool { return answer.Failure == "" })
		members := c.getMembers(c.listRounds(id.round)[0].OpenHeight)
		isLost := len(failures) == len(answers) && len(failures) > countToleratedFaults(members)
		if index := slices.IndexFunc(failures, func(failure *Event) bool { return isLost || c.isFinal(failure) }); index >= 0 {
			c.reportf(RuleContent, "%d of %d probed holders did not serve the retained blob of round %d and unit %x; %s: %s",
				len(failures), len(answers), id.round, id.unit, failures[index].Client, failures[index].Failure)
		}
	}
}

// checkModelFiles checks that each honest depot ends with every retained model file.
func (c *checker) checkModelFiles() {
	type replicaID struct {
		depot int
		file  digest
	}
	isDecided := map[replicaID]bool{}
	for _, event := range slices.Backward(c.events[KindStoreModel]) {
		id := replicaID{event.Depot, event.Key}
		if event.Failure == "" && event.Hash != event.Key {
			c.reportf(RuleContent, "%s served other bytes than the model file %x", event.Client, event.Key)
		}
		if event.Failure != "" && c.isFinal(event) && !isDecided[id] &&
			event.Round >= c.getBlockAfter(event).getView(c.findTask(event.Task)).modelsRequiredFrom {
			c.reportf(RuleContent, "%s did not serve the retained model file %x of round %d: %s", event.Client, event.Key, event.Round, event.Failure)
		}
		isDecided[id] = true
	}
}

// recomputeRounds recomputes the norms of every recorded blob, and each model whose inputs are all recorded.
func (c *checker) recomputeRounds() {
	for _, task := range c.tasks {
		for _, number := range slices.Sorted(maps.Keys(task.rounds)) {
			history := task.rounds[number]
			if sum, isComplete := c.sumIncludedBlobs(history); isComplete && history.certifiedModel != nil {
				c.recomputeModel(history, sum)
			}
		}
	}
}

func (c *checker) sumIncludedBlobs(history *roundHistory) (sum []int64, isComplete bool) {
	layout := computeLayout(history.config.Schema)
	isComplete = true
	for _, key := range slices.SortedFunc(maps.Keys(history.updates), compareKeys) {
		update := history.updates[key]
		_, isExcluded := history.exclusions[key]
		blob, isRecorded := c.record.Bodies[update.Signed.Envelope.Blob]
		if !isRecorded {
			isComplete = isComplete && isExcluded
			continue
		}
		if len(blob) != layout.getBlobSize() {
			c.reportf(RuleNorm, "the blob of round %d and unit %x has %d bytes, expected %d", history.Number, key, len(blob), layout.getBlobSize())
			return nil, false
		}
		vector := layout.decodeBlob(blob, computeSliceByte(history.BaseModel.Model, history.Number, key[:]))
		if norms := layout.computeSquaredNorms(vector); !slices.Equal(norms, update.SquaredNorms) {
			c.reportf(RuleNorm, "round %d commits the squared norms %v for unit %x, but its blob has %v", history.Number, update.SquaredNorms, key, norms)
		}
		if isExcluded {
			continue
		}
		if sum == nil {
			sum = make([]int64, len(vector))
		}
		weight := history.computeWeight(key)
		for index, element := range vector {
			sum[index] += weight * element
		}
	}
	return sum, isComplete
}

func (c *checker) recomputeModel(history *roundHistory, sum []int64) {
	expected := history.BaseModel
	if len(history.updates) > len(history.exclusions) {
		base := modelFiles{c.record.Bodies[expected.Model], c.record.Bodies[expected.Quantized], c.record.Bodies[expected.Optimizer]}
		if base.model == nil || base.quantized == nil || base.optimizer == nil {
			return
		}
		computeLayout(history.config.Schema).invertRotation(sum, history.Number)
		files, err := computeNextModel(history.config, history.getBoundScale(), base, sum, history.computeDivisor())
		if err != nil {
			c.reportf(RuleModel, "base model of round %d: %v", history.Number, err)
			return
		}
		expected = modelHashes{Model: sha256.Sum256(files.model), Quantized: sha256.Sum256(files.quantized), Optimizer: sha256.Sum256(files.optimizer)}
		expected.Extension = history.computeModelExtension(files.quantized)
	}
	c.Coverage.RecomputedModelCount++
	if expected != *history.certifiedModel {
		c.reportf(RuleModel, "round %d commits the model files %x and bound_reduction %d, but its blobs give %x and %d", history.Number,
			history.certifiedModel.listFiles(), history.certifiedModel.getBoundReduction(), expected.listFiles(), expected.getBoundReduction())
	}
}
