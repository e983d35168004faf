package history

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"math"
	"slices"
)

// Extension keys of Parameters, ModelHashes, Envelope and CommittedUpdate, and constants of docs/model-formats.md.
const (
	serverOptimizerKey, maxExampleCountKey         = 15, 16
	secondMomentsKey                               = 4
	envelopeExampleCountKey, recordExampleCountKey = 3, 2
	momentsPrefix                                  = "FLOM\x01\x00\x00\x00"
	maxWeightSum                                   = 32767
)

type serverOptimizer struct {
	_                     struct{} `cbor:",toarray"`
	Name                  string
	LearningRate, Epsilon uint32
}

func (p *parameters) getOptimizer() serverOptimizer {
	return getField[serverOptimizer](p.Extension, serverOptimizerKey)
}

// buildRecordExtension returns the extension of the committed update whose envelope has the extension source.
func buildRecordExtension(source extension) extension {
	fields := map[int]uint{
		envelopeScoreKey:      getField[uint](source, envelopeScoreKey),
		recordExampleCountKey: getField[uint](source, envelopeExampleCountKey),
	}
	if maps.DeleteFunc(fields, func(_ int, value uint) bool { return value == 0 }); len(fields) == 0 {
		return ""
	}
	return extension(encode(fields))
}

func (p *parameters) getFullWeight() int64 {
	return max(1, min(getField[int64](p.Extension, maxExampleCountKey), maxWeightSum/int64(p.SampleSize)))
}

func (h *roundHistory) computeWeight(key publicKey) int64 {
	fullWeight := h.config.Parameters.getFullWeight()
	maxCount := getField[int64](h.config.Parameters.Extension, maxExampleCountKey)
	count := min(getField[int64](h.updates[key].Signed.Envelope.Extension, envelopeExampleCountKey), maxCount)
	if count == 0 {
		return fullWeight
	}
	hash := sha256.Sum256(slices.Concat(h.BaseModel.Model[:], littleEndian.AppendUint64(nil, h.Number), key[:]))
	return (count*fullWeight + int64(littleEndian.Uint64(hash[8:])%uint64(maxCount))) / maxCount
}

func (h *roundHistory) computeDivisor() float64 {
	var totalWeight int64
	for key := range h.updates {
		if _, isExcluded := h.exclusions[key]; !isExcluded {
			totalWeight += h.computeWeight(key)
		}
	}
	return float64(max(totalWeight, int64(h.config.Parameters.MinUpdates)*h.config.Parameters.getFullWeight()))
}

func (l schemaLayout) newOptimizerState(hasSecondMoments bool) []byte {
	if hasSecondMoments {
		return append([]byte(momentsPrefix), make([]byte, 2*l.optimizerSize)...)
	}
	return append([]byte(optimizerPrefix), make([]byte, l.optimizerSize)...)
}

func (l schemaLayout) countUsedElements(group int) (count float64) {
	for _, tensor := range l.tensors {
		if tensor.Group == group {
			count += float64(tensor.getUsedLength())
		}
	}
	return count
}

// changeFunction updates the state of the element with index, and returns the change of its weight.
type changeFunction func(index int, mean float32) float32

// bindState returns the rule of the tensor that starts at the element firstIndex of state.
func (o serverOptimizer) bindState(p *parameters, spreadBound float64, state []byte, firstIndex int, isReset bool,
) changeFunction {
	momentum, rate := math.Float32frombits(p.Momentum), math.Float32frombits(o.LearningRate)
	storeValue := func(index int, value float32) float32 {
		if o.Name != "" && max(value, -value) < 0x1p-100 {
			value = 0
		}
		littleEndian.PutUint32(state[4*index:], math.Float32bits(value))
		return value
	}
	if o.Name == "" {
		return func(index int, mean float32) float32 {
			velocity := storeValue(firstIndex+index, float32(momentum*readFloat(state, firstIndex+index))+mean)
			return float32(cmp.Or(rate, 1) * velocity)
		}
	}
	rate = cmp.Or(rate, float32(min(max(4*spreadBound, 0x1p-40), 16)))
	epsilon := cmp.Or(math.Float32frombits(o.Epsilon), max(rate/32, 0x1p-40))
	return func(index int, mean float32) float32 {
		index = 2 * (firstIndex + index)
		second, square := readFloat(state, index+1), float32(mean*mean)
		if isReset {
			second = float32(epsilon * epsilon)
		}
		if o.Name == "adam" {
			second = float32(0.99*second) + float32(0.01*square)
		} else {
			second -= float32(float32(0.01*square) * float32(cmp.Compare(second, square)))
		}
		first := storeValue(index, float32(momentum*readFloat(state, index))+float32((1-momentum)*mean))
		return float32(rate * (first / (float32(math.Sqrt(float64(storeValue(index+1, second)))) + epsilon)))
	}
}
