package crowding

// The inputs of the local model are the features, followed by these.
const (
	constantInput = FeatureCount + iota
	// substituteInput is the previous hour's reading if the usual reading is missing, else zero.
	// Without it, the first days of a history distort the weights of all later ones.
	substituteInput
	localInputCount
)

const (
	previousHourFeature = 0
	// usualFeature is the usual reading of the predicted hour, between those of its neighbors.
	usualFeature = len(lags) + 1
	// ridgePenalty is the weight of priorWeights, in examples with inputs of magnitude 1.
	ridgePenalty = 40
)

type localVector [localInputCount]float64

func (v *localVector) computeDotProduct(other *localVector) (total float64) {
	for index, value := range v {
		total += value * other[index]
	}
	return total
}

func buildLocalInputs(example *Example) (inputs localVector) {
	for index, feature := range &example.Features {
		inputs[index] = float64(feature)
	}
	inputs[constantInput] = 1
	if inputs[usualFeature] == 0 {
		inputs[substituteInput] = inputs[previousHourFeature]
	}
	return inputs
}

// priorWeights is the local model of a stop without history: a smoothed usual reading.
var priorWeights = localVector{previousHourFeature: 0.1, usualFeature - 1: 0.25, usualFeature: 0.4, usualFeature + 1: 0.2, substituteInput: 0.4}

// localModel is a ridge regression toward priorWeights on the examples of one stop. No other
// unit has any influence on it.
type localModel struct {
	weights localVector
	// covariance is the inverse of the regularized Gram matrix of the inputs.
	covariance [localInputCount]localVector
	// minInputs and maxInputs span the fitted inputs, and at least -1 to 1. A prediction limits its
	// inputs to them, because the examples say nothing about the slope beyond.
	minInputs, maxInputs localVector
}

// fitLocalModel solves the regression by recursive least squares.
func fitLocalModel(examples []Example) *localModel {
	m := &localModel{weights: priorWeights}
	for index := range m.covariance {
		m.covariance[index][index] = 1.0 / ridgePenalty
		m.minInputs[index], m.maxInputs[index] = -1, 1
	}
	for exampleIndex := range examples {
		example := &examples[exampleIndex]
		for index, input := range buildLocalInputs(example) {
			m.minInputs[index], m.maxInputs[index] = min(m.minInputs[index], input), max(m.maxInputs[index], input)
		}
		gain, leverage := m.computeGain(example)
		residual := float64(example.Target) - m.predictLogCount(example)
		for row := range gain {
			factor := gain[row] / (1 + leverage)
			m.weights[row] += factor * residual
			for column := range gain {
				m.covariance[row][column] -= factor * gain[column]
			}
		}
	}
	return m
}

// computeGain returns covariance times the inputs of example, and its dot product with them.
func (m *localModel) computeGain(example *Example) (gain localVector, leverage float64) {
	inputs := buildLocalInputs(example)
	for row := range gain {
		gain[row] = m.covariance[row].computeDotProduct(&inputs)
	}
	return gain, gain.computeDotProduct(&inputs)
}

func (m *localModel) predictLogCount(example *Example) float64 {
	inputs := buildLocalInputs(example)
	for index, input := range inputs {
		inputs[index] = min(max(input, m.minInputs[index]), m.maxInputs[index])
	}
	return float64(example.Baseline) + m.weights.computeDotProduct(&inputs)
}

// predictLeftOut returns the prediction for a fitted example by the regression on all others.
func (m *localModel) predictLeftOut(example *Example) float64 {
	_, leverage := m.computeGain(example)
	target := float64(example.Target)
	return target - (target-m.predictLogCount(example))/(1-leverage)
}
