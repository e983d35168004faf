package history

import (
	"cmp"
	"math"
)

// Extension keys of Parameters, ModelHashes, Schema, GroupSpec and TensorSpec, and constants of docs/model-formats.md.
const (
	minBoundRatioKey, coordinateLimitKey = 10, 11
	boundReductionKey                    = 1
	frozenBaseKey, frozenBaseHashKey     = 1, 3
	minAlignedLengthKey                  = 3
	alignedKey, lookupTableKey           = 2, 2
	maxLookupRowCount                    = 256
	fullBoundScale                       = 65536
	clippedSquaredNorm                   = 15 << 28
	minSpreadLength                      = 1024
)

type plainModelHashes modelHashes

func (m modelHashes) MarshalCBOR() ([]byte, error) {
	return encodeExtensible(plainModelHashes(m), m.Extension)
}

func (m *modelHashes) UnmarshalCBOR(data []byte) error {
	return decodeExtensible(data, (*plainModelHashes)(m), 3)
}

func (m modelHashes) getBoundReduction() int { return getField[int](m.Extension, boundReductionKey) }

func (p *parameters) getFloat(key int) float64 {
	return float64(math.Float32frombits(getField[uint32](p.Extension, key)))
}

func (p *parameters) clampBoundScale(scale int64) int64 {
	return min(max(scale, int64(math.Ceil(cmp.Or(p.getFloat(minBoundRatioKey), 1)*fullBoundScale))), fullBoundScale)
}

func (h *roundHistory) getBoundScale() int64 {
	return h.config.Parameters.clampBoundScale(int64(fullBoundScale - h.BaseModel.getBoundReduction()))
}

// getBound returns the bound of group in a round with boundScale.
func (c *config) getBound(group int, boundScale int64) float32 {
	bound := math.Float32frombits(c.Parameters.L2Bounds[group])
	if c.Schema.Groups[group].HasMomentum {
		return float32(float64(bound) * float64(boundScale) / fullBoundScale)
	}
	return bound
}

// computeModelExtension returns the extension of the model after a round with an included update.
func (h *roundHistory) computeModelExtension(quantized []byte) extension {
	var includedCount, clippedCount int64
	for key, update := range h.updates {
		if _, isExcluded := h.exclusions[key]; isExcluded {
			continue
		}
		includedCount++
		for group, spec := range h.config.Schema.Groups {
			if spec.HasMomentum && group < len(update.SquaredNorms) && update.SquaredNorms[group] >= clippedSquaredNorm {
				clippedCount++
				break
			}
		}
	}
	scale := h.config.Parameters.clampBoundScale(h.getBoundScale() * (21*includedCount + 5*clippedCount) / (25 * includedCount))
	fields := map[int]any{}
	if scale != fullBoundScale {
		fields[boundReductionKey] = fullBoundScale - scale
	}
	if layout := computeLayout(h.config.Schema); getField[bool](h.config.Parameters.Extension, ditheredCopiesKey) {
		fields[ditheredHashesKey] = []digest{layout.hashDitheredCopy(quantized, 1), layout.hashDitheredCopy(quantized, 2)}
	}
	if base := getField[[]any](h.config.Schema.Extension, frozenBaseKey); len(base) > 0 {
		fields[frozenBaseHashKey] = base[0]
	}
	if h.config.Parameters.getOptimizer().Name != "" {
		fields[secondMomentsKey] = true
	}
	if len(fields) == 0 {
		return ""
	}
	return extension(encode(fields))
}

func (t tensorLayout) getUsedLength() int {
	if getField[bool](t.Extension, lookupTableKey) {
		return min(t.elementCount, maxLookupRowCount*int(t.Shape[1]))
	}
	return t.elementCount
}

// limitCoordinates returns the elements of the sum for tensor after the limit per coordinate.
func (l schemaLayout) limitCoordinates(p *parameters, tensor tensorLayout, steps []int64, divisor float64) []int64 {
	coordinateLimit, groupLength := p.getFloat(coordinateLimitKey), 0
	if coordinateLimit == 0 || !tensor.hasMomentum {
		return steps
	}
	for _, other := range l.tensors {
		if other.Group == tensor.Group {
			groupLength += other.elementCount
		}
	}
	spreadLength := max(tensor.getUsedLength(), min(groupLength, minSpreadLength))
	limit, limited := int64(math.Ceil(coordinateLimit*stepsPerBound*divisor/math.Sqrt(float64(spreadLength)))), make([]int64, len(steps))
	for index, step := range steps {
		limited[index] = min(max(step, -limit), limit)
	}
	return limited
}
