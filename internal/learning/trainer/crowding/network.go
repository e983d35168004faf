// Package crowding is the built-in trainer: a network with one hidden layer that predicts
// a stop's passenger count for the next hour. It works on log(1 + count), and its loss is
// the mean squared error on that scale.
//
// A Network is safe for concurrent predictions; training needs exclusive access.
package crowding

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/protocol"
)

// DefaultL2Bound is about half the median norm of early updates with the default Options.
const DefaultL2Bound float32 = 0.04

const hiddenCount = 56

// Tensor indexes in the schema.
const (
	hiddenBiasIndex = iota
	hiddenWeightIndex
	outputBiasIndex
	outputWeightIndex
)

// NewSchema returns the schema of the network. Names and shapes are those of two
// torch.nn.Linear layers named hidden and output, with a ReLU between them.
func NewSchema() *protocol.Schema {
	return &protocol.Schema{
		Tensors: []protocol.TensorSpec{
			hiddenBiasIndex:   {Name: "hidden.bias", DataType: protocol.DataTypeF32, Shape: []uint32{hiddenCount}},
			hiddenWeightIndex: {Name: "hidden.weight", DataType: protocol.DataTypeF32, Shape: []uint32{hiddenCount, FeatureCount}},
			outputBiasIndex:   {Name: "output.bias", DataType: protocol.DataTypeF32, Shape: []uint32{1}},
			outputWeightIndex: {Name: "output.weight", DataType: protocol.DataTypeF32, Shape: []uint32{1, hiddenCount}},
		},
		Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}},
	}
}

// NewInitialModel returns a model with uniform random weights and zero biases. It is the
// same on every architecture.
func NewInitialModel(seed uint64) *tensor.Model {
	random := rand.New(rand.NewPCG(seed, 0))
	model := tensor.NewModel(NewSchema())
	fillUniform := func(weights []float32, inputCount float64) {
		width := float32(2 / math.Sqrt(inputCount))
		for index := range weights {
			weights[index] = (random.Float32() - 0.5) * width
		}
	}
	fillUniform(model.Tensors[hiddenWeightIndex].Floats, FeatureCount)
	fillUniform(model.Tensors[outputWeightIndex].Floats, hiddenCount)
	return model
}

// Network is a view of a model's tensors. Training modifies that model.
type Network struct {
	hiddenWeights *[hiddenCount * FeatureCount]float32
	hiddenBiases  *[hiddenCount]float32
	outputWeights *[hiddenCount]float32
	outputBias    *float32
}

// NewNetwork returns a view of model, which must have the built-in schema.
func NewNetwork(model *tensor.Model) (*Network, error) {
	if err := model.CheckSchema(NewSchema()); err != nil {
		return nil, fmt.Errorf("model is not the built-in crowding network: %w", err)
	}
	return &Network{
		hiddenWeights: (*[hiddenCount * FeatureCount]float32)(model.Tensors[hiddenWeightIndex].Floats),
		hiddenBiases:  (*[hiddenCount]float32)(model.Tensors[hiddenBiasIndex].Floats),
		outputWeights: (*[hiddenCount]float32)(model.Tensors[outputWeightIndex].Floats),
		outputBias:    &model.Tensors[outputBiasIndex].Floats[0],
	}, nil
}

func (n *Network) getHiddenWeights(neuronIndex int) *[FeatureCount]float32 {
	return (*[FeatureCount]float32)(n.hiddenWeights[neuronIndex*FeatureCount:])
}

// runForward returns the predicted log(1 + count) and fills activations.
func (n *Network) runForward(example *Example, activations *[hiddenCount]float32) float32 {
	output, features := example.Baseline+*n.outputBias, &example.Features
	for neuronIndex := range activations {
		weights, total := n.getHiddenWeights(neuronIndex), n.hiddenBiases[neuronIndex]
		for index := 0; index <= FeatureCount-4; index += 4 {
			total += (weights[index]*features[index] + weights[index+1]*features[index+1]) +
				(weights[index+2]*features[index+2] + weights[index+3]*features[index+3])
		}
		activations[neuronIndex] = max(total, 0)
		output += n.outputWeights[neuronIndex] * activations[neuronIndex]
	}
	return output
}

// PredictCount returns the predicted passenger count in the hour of example.
func (n *Network) PredictCount(example *Example) float64 {
	var activations [hiddenCount]float32
	return math.Expm1(float64(min(max(n.runForward(example, &activations), 0), maxLogCount)))
}

// ComputeLoss returns the mean squared error on examples, which is not empty.
func (n *Network) ComputeLoss(examples []Example) float64 {
	var activations [hiddenCount]float32
	var total float64
	for index := range examples {
		residual := float64(n.runForward(&examples[index], &activations) - examples[index].Target)
		total += residual * residual
	}
	return total / float64(len(examples))
}

// TrainExample takes one step of gradient descent. The residual is clipped, as in the Huber
// loss, so that one faulty reading cannot make training diverge.
func (n *Network) TrainExample(example *Example, learningRate float32) {
	var activations [hiddenCount]float32
	step := learningRate * min(max(example.Target-n.runForward(example, &activations), -maxResidual), maxResidual)
	*n.outputBias += step
	for neuronIndex, activation := range &activations {
		if activation == 0 {
			continue
		}
		hiddenStep, weights := step*n.outputWeights[neuronIndex], n.getHiddenWeights(neuronIndex)
		n.outputWeights[neuronIndex] += step * activation
		n.hiddenBiases[neuronIndex] += hiddenStep
		for index, feature := range &example.Features {
			weights[index] += hiddenStep * feature
		}
	}
}
