package history

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// The extension keys of the field "metrics".
const parametersMetricsKey, envelopeMetricsKey, manifestMetricsKey, summaryMetricsKey = 20, 4, 2, 5

type metricSpec struct {
	_          struct{} `cbor:",toarray"`
	Name       string
	Min, Max   uint32
	IsUnmasked bool
}

// computeMetricsHash checks the metrics of all updates of a closed round, and returns the hash of their statistics.
func (c *checker) computeMetricsHash(history *roundHistory) (hash digest) {
	specs := getField[[]metricSpec](history.config.Parameters.Extension, parametersMetricsKey)
	included := make([][]float32, len(specs))
	for key, update := range history.updates {
		encoded := getField[[]byte](update.Signed.Envelope.Extension, envelopeMetricsKey)
		if len(encoded) > 0 && len(encoded) != 4*len(specs) {
			c.reportf(RuleManifest, "unit %x has undeclared metrics in round %d", key, history.Number)
			continue
		}
		for index, spec := range specs[:len(encoded)/4] {
			bits := binary.BigEndian.Uint32(encoded[4*index:])
			_, isExcluded := history.exclusions[key]
			switch value := math.Float32frombits(bits); {
			case bits == math.MaxUint32:
			case !(value >= math.Float32frombits(spec.Min) && value <= math.Float32frombits(spec.Max)):
				c.reportf(RuleManifest, "metric %s of unit %x is out of range in round %d",
					spec.Name, key, history.Number)
			case !isExcluded:
				included[index] = append(included[index], value)
			}
		}
	}
	var statistics [][]any
	for index, values := range included {
		slices.SortFunc(values, func(a, b float32) int {
			return cmp.Or(cmp.Compare(a, b), cmp.Compare(math.Float32bits(b), math.Float32bits(a)))
		})
		var figures [4]uint32
		var sum float64
		for _, value := range values {
			sum += float64(value)
		}
		for quartile := 1; quartile <= 3 && len(values) > 0; quartile++ {
			figures[0] = math.Float32bits(float32(sum / float64(len(values))))
			figures[quartile] = math.Float32bits(values[(len(values)-1)*quartile/4])
		}
		statistics = append(statistics,
			[]any{specs[index], len(values), figures[0], figures[1], figures[2], figures[3]})
	}
	if len(specs) > 0 {
		hash = hashValue(statistics)
	}
	return hash
}
