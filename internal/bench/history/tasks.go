package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// The keys of the section "Tasks" of docs/protocol.md.
const (
	keyTasks        = 16
	keyDefaultRound = 17
	keyIdleRounds   = 21

	envelopeTaskKey       = 2
	statementTaskKey      = 1 // Also that of a manifest.
	proposalTaskKey       = 4
	roundIntervalKey      = 13
	aggregationTimeoutKey = 14

	phaseIdle       = "idle"
	maxReplayWindow = 2016
)

// networkParameterKeys belong to the extension of the parameters, and are the same for all tasks.
var networkParameterKeys = []int{5, 6, aggregationTimeoutKey}

// networkStateKeys belong to the extension of a state, and are absent from that of a task.
var networkStateKeys = []int{stateTimeOffsetKey, keyNextSeed, keyNextSampleThreshold}

type taskSample struct {
	_       struct{} `cbor:",toarray"`
	Indexes []int
	Limits  []uint32
}

type taskSet struct {
	_                    struct{} `cbor:",toarray"`
	Directory, States    digest
	Sample, NextSample   taskSample
	Overdue, ReleaseTags []uint16
}

type taskSpec struct {
	_                                   struct{} `cbor:",toarray"`
	Name, Status                        string
	Source                              *string
	FirstBucket, BucketCount, UnitCount uint32
	Units, UnitPages                    digest
	Initial                             roundModel
}

// taskView is a state with the fields of one task.
type taskView struct {
	*state
	spec taskSpec
	// blobsRequiredFrom and modelsRequiredFrom are the first rounds that stores must serve after the block.
	blobsRequiredFrom, modelsRequiredFrom uint64
	// voidBlobsRequiredFrom is a further limit for the blobs of void rounds.
	voidBlobsRequiredFrom uint64
}

func (v *taskView) hasEnded() bool { return v.spec.Status == "removed" && v.Round.Phase == phaseIdle }

// loadViews returns the view of each task of network by index. load decodes the object with hash into value.
func loadViews(network *state, load func(hash digest, value any) error) ([]*taskView, error) {
	views := []*taskView{{state: new(*network), spec: taskSpec{Status: "active"}}}
	if own := getField[round](network.Extension, keyDefaultRound); own.Phase != "" {
		views[0].Round = own
	}
	set := getField[taskSet](network.Extension, keyTasks)
	if set.Directory == (digest{}) {
		return views, nil
	}
	var directory [1][]taskSpec
	var states [1][]digest
	if err := load(set.Directory, &directory); err != nil {
		return nil, err
	} else if err := load(set.States, &states); err != nil {
		return nil, err
	}
	for index, spec := range directory[0][:min(len(directory[0]), 1+len(states[0]))] {
		if index > 0 {
			own := new(state)
			if err := load(states[0][index-1], own); err != nil {
				return nil, err
			}
			own.Version, own.Roster, own.Units = network.Version, network.Roster, network.Units
			own.Extension = own.Extension.copyFields(network.Extension, networkStateKeys)
			views = append(views, &taskView{state: own})
		}
		views[index].spec = spec
	}
	return views, nil
}

// newInitialView returns the view that precedes the first one, added, of a task.
func newInitialView(added *taskView) *taskView {
	initial := &state{Version: added.Version, Round: round{Phase: phaseGenesis, BaseModel: added.spec.Initial.Model}}
	view := &taskView{state: initial, spec: added.spec}
	view.spec.Status = "paused" // It had no announced sample.
	return view
}

// copyFields returns e with the fields of source that have keys.
func (e extension) copyFields(source extension, keys []int) extension {
	fields := map[int]cbor.RawMessage{}
	_ = cbor.Unmarshal([]byte(e), &fields) // An absent extension has no fields.
	for _, key := range keys {
		if fields[key] = getField[cbor.RawMessage](source, key); fields[key] == nil {
			delete(fields, key)
		}
	}
	return extension(encode(fields))
}

// hashOwnConfig returns the hash of c without the parameters of the network.
func hashOwnConfig(c config) digest {
	p := &c.Parameters
	p.RoundPeriodMs, p.MinRoundDurationMs, p.WriteQuorum, p.MinBlockIntervalMs = 0, 0, 0, 0
	p.ViewTimeoutMs, p.MaxClockSkewMs, p.RepairDelayMs = 0, 0, 0
	p.Extension = p.Extension.copyFields("", networkParameterKeys)
	return hashValue(c)
}

// taskHistory is what the blocks say about one task, by the checker's own rules.
type taskHistory struct {
	index     int
	name      string
	rounds    map[uint64]*roundHistory
	summaries []*summary
	// replays holds the latest closed round that committed each blob.
	replays map[digest]uint64
	// These are set by replayEvaluations for each block.
	review                      review
	hasEvaluators, isUnapproved bool
}

func (c *checker) findTask(name string) *taskHistory {
	if index := slices.IndexFunc(c.tasks, func(task *taskHistory) bool { return task.name == name }); index >= 0 {
		return c.tasks[index]
	}
	return &taskHistory{}
}

// findRound returns the round of the task that offered names, or nil.
func (c *checker) findRound(offered envelope) *roundHistory {
	return c.findTask(getField[string](offered.Extension, envelopeTaskKey)).rounds[offered.Round]
}

// listRounds returns the round with number of each task that has opened it.
func (c *checker) listRounds(number uint64) (rounds []*roundHistory) {
	for _, task := range c.tasks {
		if history := task.rounds[number]; history != nil {
			rounds = append(rounds, history)
		}
	}
	return rounds
}

// drawSamples returns by index the keys of each task in served, and of the default task if it draws, and the threshold
// of the latter. It checks the limits of served.
func (c *checker) drawSamples(units []unit, seed digest, window seedWindow, served taskSample, views []*taskView,
	hasDefault bool) (samples map[int][]publicKey, threshold digest) {
	samples = map[int][]publicKey{}
	indexes := served.Indexes
	if hasDefault && len(indexes) == 0 && c.getTenure(views[0]) <= 1 {
		samples[0], threshold = drawSample(units, seed, int(c.decodeConfig(views[0].Config).Parameters.SampleSize))
		return samples, threshold
	} else if hasDefault {
		indexes = append(slices.Clone(indexes), 0)
	}
	scores, isTaken := make([]uint64, len(units)), make([]bool, len(units))
	for position, unit := range units {
		score := sha256.Sum256(append(seed[:], unit.Key[:]...))
		scores[position] = binary.BigEndian.Uint64(score[:])
	}
	var limits []uint32
	for drawIndex, index := range indexes {
		if index < 0 || index >= len(views) || c.decodeConfig(views[index].Config) == nil {
			break
		}
		taskScores, seeds := map[int]uint32{}, c.selectSeeds(window, drawIndex, views[index])
		for _, position := range c.listEligible(units, &views[index].spec) {
			if score := scores[position]; !isTaken[position] && len(seeds) > 0 {
				taskScores[position] = computeTenureScore(seeds, units[position].Key, index)
			} else if !isTaken[position] {
				taskScores[position] = (uint32(score>>32) + uint32(index)*uint32(score)) / 2
			}
		}
		sampleSize := int(c.decodeConfig(views[index].Config).Parameters.SampleSize)
		limit := append(slices.Sorted(maps.Values(taskScores)), 1<<31)[min(len(taskScores), sampleSize)]
		for position, score := range taskScores {
			if score < limit {
				samples[index], isTaken[position] = append(samples[index], units[position].Key), true
			}
		}
		slices.SortFunc(samples[index], compareKeys)
		if index > 0 {
			limits = append(limits, limit)
		} else if limit > 0 {
			threshold = digest(append(binary.BigEndian.AppendUint32(nil, 2*limit-1), bytes.Repeat([]byte{0xff}, 28)...))
		}
	}
	if !slices.Equal(limits, served.Limits) {
		c.reportf(RuleManifest, "the tasks %v have the sample limits %v, expected %v", indexes, served.Limits, limits)
	}
	return samples, threshold
}

// listEligible returns the positions of the units that the task of spec may sample.
func (c *checker) listEligible(units []unit, spec *taskSpec) (positions []int) {
	listed := new([]publicKey)
	if spec.UnitCount > 0 {
		if listed = decodeCachedBody(c, c.unitLists, spec.Units); listed == nil {
			return nil
		}
	}
	for position, unit := range units {
		_, isListed := slices.BinarySearchFunc(*listed, unit.Key, compareKeys)
		isInFraction := uint32(binary.BigEndian.Uint16(unit.Key[:]))-spec.FirstBucket < spec.BucketCount
		if isListed || isInFraction || spec.UnitCount == 0 && spec.BucketCount == 0 {
			positions = append(positions, position)
		}
	}
	return positions
}
