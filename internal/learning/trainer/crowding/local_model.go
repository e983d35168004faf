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

type localMatrix [localInputCount]localVector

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
	covariance localMatrix
	// minInputs and maxInputs span the fitted inputs, and at least -1 to 1. A prediction limits its
	// inputs to them, because the examples say nothing about the slope beyond.
	minInputs, maxInputs localVector
}

// fitLocalModel solves the normal equations of the regression.
func fitLocalModel(examples []Example) *localModel {
	m := &localModel{}
	var gram localMatrix
	var moments localVector
	for index := range gram {
		gram[index][index], moments[index] = ridgePenalty, ridgePenalty*priorWeights[index]
		m.minInputs[index], m.maxInputs[index] = -1, 1
	}
	for exampleIndex := range examples {
		example := &examples[exampleIndex]
		inputs, target := buildLocalInputs(example), float64(example.Target)-float64(example.Baseline)
		for row, input := range &inputs {
			m.minInputs[row], m.maxInputs[row] = min(m.minInputs[row], input), max(m.maxInputs[row], input)
			moments[row] += input * target
			for column := 0; column <= row; column++ {
				gram[row][column] += input * inputs[column]
			}
		}
	}
	m.covariance = invertMatrix(gram)
	for row := range m.weights {
		m.weights[row] = m.covariance[row].computeDotProduct(&moments)
	}
	return m
}

// invertMatrix returns the inverse of the symmetric, positive definite matrix whose lower triangle
// is given. Gauss-Jordan elimination needs no pivoting for such a matrix.
func invertMatrix(matrix localMatrix) localMatrix {
	for row := range matrix {
		for column := range row {
			matrix[column][row] = matrix[row][column]
		}
	}
	for index := range matrix {
		pivot := matrix[index][index]
		matrix[index][index] = 1
		for column := range matrix {
			matrix[index][column] /= pivot
		}
		for row := range matrix {
			if factor := matrix[row][index]; row != index {
				matrix[row][index] = 0
				for column := range matrix {
					matrix[row][column] -= factor * matrix[index][column]
				}
			}
		}
	}
	return matrix
}

// computeLeverage returns the quadratic form of covariance at the inputs of example.
func (m *localModel) computeLeverage(example *Example) (leverage float64) {
	inputs := buildLocalInputs(example)
	for row, input := range &inputs {
		total := m.covariance[row][row] * input / 2
		for column := range row {
			total += m.covariance[row][column] * inputs[column]
		}
		leverage += 2 * input * total
	}
	return leverage
}

func (m *localModel) predictLogCount(example *Example) float64 {
	inputs := buildLocalInputs(example)
	for index, input := range inputs {
		inputs[index] = min(max(input, m.minInputs[index]), m.maxInputs[index])
	}
	return float64(example.Baseline) + m.weights.computeDotProduct(&inputs)
}

// predictLeftOut returns the prediction for a fitted example by the regression on all others, and
// the example's leverage.
func (m *localModel) predictLeftOut(example *Example) (logCount, leverage float64) {
	leverage = m.computeLeverage(example)
	target := float64(example.Target)
	return target - (target-m.predictLogCount(example))/(1-leverage), leverage
}
