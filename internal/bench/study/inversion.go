package study

import (
	"math"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
)

const (
	// inversionStepCount and inversionStepSize configure Adam, whose step size falls to zero.
	inversionStepCount, inversionStepSize = 400, 0.15
	// maxResidual is the value at which the trainer clips a residual.
	maxResidual = 2
	// covarianceRidge is the fraction of the mean variance that is added to each variance.
	covarianceRidge = 0.01
)

// exampleValues holds the features of an example, and then its target less its baseline.
type exampleValues [crowding.FeatureCount + 1]float64

// seriesTerm is the derivative of one value of one example by the log count of one hour.
type seriesTerm struct {
	exampleIndex, valueIndex, hourIndex int
	slope                               float64
}

// updateModel is an observer's differentiable model of an update: the mean gradient of a stop's
// examples, as a function of its log counts. The examples are affine in those.
type updateModel struct {
	parameters []float64
	// stepLength is the learning rate times the steps that one example gets on average.
	stepLength float64
	constants  []exampleValues
	terms      []seriesTerm
}

func listExampleValues(timeSeries *series.Series) (allValues []exampleValues) {
	examples, _ := crowding.SplitExamples(timeSeries)
	for _, example := range examples {
		values := exampleValues{crowding.FeatureCount: float64(example.Target - example.Baseline)}
		copy(values[:], convertFloats(example.Features[:]))
		allValues = append(allValues, values)
	}
	return allValues
}

func convertFloats(values []float32) []float64 {
	converted := make([]float64, len(values))
	for index, value := range values {
		converted[index] = float64(value)
	}
	return converted
}

func flattenModel(model *tensor.Model) (parameters []float64) {
	for _, current := range model.Tensors {
		parameters = append(parameters, convertFloats(current.Floats)...)
	}
	return parameters
}

// splitParameters returns the tensors of flattenModel for the built-in schema.
func splitParameters(parameters []float64) (hiddenBiases, hiddenWeights []float64, outputBias *float64, outputWeights []float64) {
	neuronCount := len(parameters) / (crowding.FeatureCount + 2)
	biasIndex := len(parameters) - neuronCount - 1
	return parameters[:neuronCount], parameters[neuronCount:biasIndex], &parameters[biasIndex], parameters[biasIndex+1:]
}

// newUpdateModel measures the affine map by probing the product's feature code with each hour.
func newUpdateModel(base *tensor.Model, options crowding.Options, startHour int64, hourCount int) *updateModel {
	probe := &series.Series{StartHour: startHour, Counts: make([]float32, hourCount)}
	m := &updateModel{parameters: flattenModel(base), constants: listExampleValues(probe)}
	m.stepLength = float64(options.LearningRate) * float64(options.StepCount) / float64(len(m.constants))
	for hourIndex := range hourCount {
		clear(probe.Counts)
		probe.Counts[hourIndex] = math.E - 1
		for exampleIndex, values := range listExampleValues(probe) {
			for valueIndex, value := range values {
				if slope := value - m.constants[exampleIndex][valueIndex]; slope != 0 {
					m.terms = append(m.terms, seriesTerm{exampleIndex, valueIndex, hourIndex, slope})
				}
			}
		}
	}
	return m
}

// forwardPass holds one example with the activations and the residual of the network.
type forwardPass struct {
	values      exampleValues
	activations []float64
	residual    float64
}

func (m *updateModel) predictUpdate(logCounts []float64) (delta []float64, passes []forwardPass) {
	passes, delta = make([]forwardPass, len(m.constants)), make([]float64, len(m.parameters))
	for index := range passes {
		passes[index].values = m.constants[index]
	}
	for _, term := range m.terms {
		passes[term.exampleIndex].values[term.valueIndex] += term.slope * logCounts[term.hourIndex]
	}
	hiddenBiases, hiddenWeights, outputBias, outputWeights := splitParameters(m.parameters)
	hiddenBiasDeltas, hiddenWeightDeltas, outputBiasDelta, outputWeightDeltas := splitParameters(delta)
	for index := range passes {
		pass := &passes[index]
		features := pass.values[:crowding.FeatureCount]
		pass.activations = make([]float64, len(hiddenBiases))
		for neuron, bias := range hiddenBiases {
			pass.activations[neuron] = max(0, bias+computeInnerProduct(features, hiddenWeights[neuron*len(features):]))
		}
		pass.residual = min(max(pass.values[len(features)]-*outputBias-computeInnerProduct(pass.activations, outputWeights), -maxResidual), maxResidual)
		step := m.stepLength * pass.residual
		*outputBiasDelta += step
		addScaledVector(outputWeightDeltas, step, pass.activations)
		for neuron, activation := range pass.activations {
			if activation > 0 {
				hiddenBiasDeltas[neuron] += step * outputWeights[neuron]
				addScaledVector(hiddenWeightDeltas[neuron*len(features):], step*outputWeights[neuron], features)
			}
		}
	}
	return delta, passes
}

// addGradient adds the derivative, by each log count, of the inner product of direction with the
// update of passes.
func (m *updateModel) addGradient(gradient []float64, passes []forwardPass, direction []float64) {
	_, hiddenWeights, _, outputWeights := splitParameters(m.parameters)
	hiddenBiasParts, hiddenWeightParts, outputBiasPart, outputWeightParts := splitParameters(direction)
	valueGradients := make([]exampleValues, len(passes))
	for index, pass := range passes {
		// The example contributes stepLength * residual * projection.
		var outputSlopes, projectionSlopes [crowding.FeatureCount]float64
		projection := *outputBiasPart + computeInnerProduct(pass.activations, outputWeightParts)
		for neuron, activation := range pass.activations {
			if start, end := neuron*crowding.FeatureCount, (neuron+1)*crowding.FeatureCount; activation > 0 {
				projection += outputWeights[neuron] * (hiddenBiasParts[neuron] + computeInnerProduct(hiddenWeightParts[start:end], pass.values[:]))
				addScaledVector(outputSlopes[:], outputWeights[neuron], hiddenWeights[start:end])
				addScaledVector(projectionSlopes[:], outputWeights[neuron], hiddenWeightParts[start:end])
				addScaledVector(projectionSlopes[:], outputWeightParts[neuron], hiddenWeights[start:end])
			}
		}
		if math.Abs(pass.residual) == maxResidual {
			projection = 0
		}
		valueGradients[index][crowding.FeatureCount] = projection
		addScaledVector(valueGradients[index][:], pass.residual, projectionSlopes[:])
		addScaledVector(valueGradients[index][:], -projection, outputSlopes[:])
	}
	for _, term := range m.terms {
		gradient[term.hourIndex] += m.stepLength * term.slope * valueGradients[term.exampleIndex][term.valueIndex]
	}
}

// observation is the mean of a stop's updates, with the log counts from which they were trained.
type observation struct{ delta, logCounts []float64 }

// inverter recovers log counts by gradient matching. It learns from shadow stops, whose data the
// observer has, how log counts are distributed and how updates differ from updateModel.
type inverter struct {
	model                *updateModel
	shadows              []observation
	prior, modelingError gaussian
	// shadowNorms holds the squared Mahalanobis norm of each shadow's update.
	shadowNorms []float64
}

func newInverter(model *updateModel, shadows []observation) *inverter {
	var allLogCounts, modelingErrors [][]float64
	for _, shadow := range shadows {
		predicted, _ := model.predictUpdate(shadow.logCounts)
		allLogCounts, modelingErrors = append(allLogCounts, shadow.logCounts), append(modelingErrors, subtractVectors(predicted, shadow.delta))
	}
	i := &inverter{model: model, shadows: shadows, prior: fitGaussian(allLogCounts), modelingError: fitGaussian(modelingErrors)}
	for _, shadow := range shadows {
		i.shadowNorms = append(i.shadowNorms, computeInnerProduct(shadow.delta, i.modelingError.multiplyPrecision(shadow.delta)))
	}
	return i
}

// recoverLogCounts maximizes the posterior, from the shadow stop with the nearest update.
func (i *inverter) recoverLogCounts(delta []float64) []float64 {
	weighted, distances := i.modelingError.multiplyPrecision(delta), slices.Clone(i.shadowNorms)
	for index, shadow := range i.shadows {
		distances[index] -= 2 * computeInnerProduct(weighted, shadow.delta)
	}
	logCounts := slices.Clone(i.shadows[slices.Index(distances, slices.Min(distances))].logCounts)
	velocities, variances := make([]float64, len(logCounts)), make([]float64, len(logCounts))
	for step := range inversionStepCount {
		predicted, passes := i.model.predictUpdate(logCounts)
		gradient := i.prior.computeGradient(logCounts)
		i.model.addGradient(gradient, passes, i.modelingError.computeGradient(subtractVectors(predicted, delta)))
		for index, slope := range gradient {
			velocities[index] += 0.1 * (slope - velocities[index])
			variances[index] += max(0.02, 1/float64(step+1)) * (slope*slope - variances[index])
			logCounts[index] -= inversionStepSize * (1 - float64(step)/inversionStepCount) * velocities[index] / math.Sqrt(variances[index]+1e-12)
		}
	}
	return logCounts
}
