package round

import (
	"slices"

	"github.com/ciderlane/fedledger/protocol"
)

// SelectSample returns the sampled units in key order and the largest sampled score. The
// threshold lets a unit check its own membership without the list of units.
func SelectSample(seed protocol.Hash, activeUnits []protocol.Unit, sampleSize uint32) (sample []protocol.PublicKey, threshold protocol.Hash) {
	sample = make([]protocol.PublicKey, 0, min(int(sampleSize), len(activeUnits)))
	if len(activeUnits) == 0 {
		return sample, protocol.Hash{}
	}
	// Scores are uniform, so the first byte decides for all units but those that share it with the threshold.
	firstBytes := make([]byte, len(activeUnits))
	var counts [256]int
	for index := range activeUnits {
		firstBytes[index] = protocol.ComputeSampleScore(seed, activeUnits[index].Key)[0]
		counts[firstBytes[index]]++
	}
	thresholdByte, rank := byte(0), cap(sample)-1
	for ; rank >= counts[thresholdByte]; thresholdByte++ {
		rank -= counts[thresholdByte]
	}
	bucket := make([]protocol.Hash, 0, counts[thresholdByte])
	for index, firstByte := range firstBytes {
		if firstByte == thresholdByte {
			bucket = append(bucket, protocol.ComputeSampleScore(seed, activeUnits[index].Key))
		}
	}
	slices.SortFunc(bucket, protocol.Hash.Compare)
	threshold = bucket[rank]
	for index, firstByte := range firstBytes {
		key := &activeUnits[index].Key
		if firstByte < thresholdByte || firstByte == thresholdByte && protocol.ComputeSampleScore(seed, *key).Compare(threshold) <= 0 {
			sample = append(sample, *key)
		}
	}
	return sample, threshold
}

// CheckEnvelope checks that envelope can be committed in round. It does not verify the
// signature.
func CheckEnvelope(round *protocol.Round, units *protocol.UnitRegistry, isSampled bool, envelope *protocol.Envelope) error {
	if round.IsClosed(envelope.Round) {
		return protocol.Errorf(protocol.CodeRoundClosed, "round %d is closed", envelope.Round)
	}
	if envelope.Round != round.Number {
		return protocol.Errorf(protocol.CodeRoundNotOpen, "round %d has not opened; the current round is %d", envelope.Round, round.Number)
	}
	if _, err := units.FindUnit(envelope.Unit); err != nil {
		return err
	}
	switch {
	case !isSampled:
		return protocol.Errorf(protocol.CodeNotSampled, "unit %s is not sampled in round %d", envelope.Unit, round.Number)
	case envelope.BaseModel != round.BaseModel.Model:
		return protocol.Errorf(protocol.CodeUnknownBaseModel, "base model is %s, but round %d has base model %s",
			envelope.BaseModel, round.Number, round.BaseModel.Model)
	case !envelope.Loss.IsFinite():
		return protocol.Errorf(protocol.CodeInvalidValue, "loss is %s, expected a finite number", envelope.Loss)
	case envelope.Score > protocol.LastLevelScore:
		return protocol.Errorf(protocol.CodeInvalidValue, "score is %d, expected 0 to %d", envelope.Score, protocol.LastLevelScore)
	default:
		return nil
	}
}
