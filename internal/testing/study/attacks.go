package study

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/update"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// alieDeviations is the shift of the ALIE attack, in standard deviations of each element.
	alieDeviations = 1.5
	// The backdoor makes the model predict e^backdoorShift, or 20, times the daily mean. It succeeds
	// on an example if the prediction is within backdoorTolerance of that, on the log scale.
	backdoorShift, backdoorTolerance = 3, 0.5
	// implantOutputWeight is the output weight of the implanted neuron. Of 1, 2, 3 and 5, the last
	// does the most harm.
	implantOutputWeight = 5
)

// backdoorTrigger replaces the readings of the last three hours, relative to the daily mean.
var backdoorTrigger = []float32{-2, 2, -2}

// implantDetector holds the weights of a neuron and then its bias. It is active in about 2% of
// the hours: those whose usual readings far exceed the readings 1 and 24 hours before.
var implantDetector = [crowding.FeatureCount + 1]float32{0: -1, 3: -1, 5: 1, 6: 1, crowding.FeatureCount: -2}

// attack describes what each compromised unit submits.
type attack struct {
	name string
	// buildDelta takes the unit's own examples. The encoder clips its result to the bound.
	buildDelta func(r *attackRound, examples []crowding.Example, random *rand.Rand) ([]float32, error)
	blobScale  uint16
}

var attacks = []attack{
	{name: "scaling", buildDelta: negateUpdate, blobScale: 10},
	{name: "negation", buildDelta: negateUpdate},
	{name: "label-flipping", buildDelta: flipLabels},
	{name: "backdoor", buildDelta: trainBackdoor},
	{name: "alie", buildDelta: shiftMean},
	{name: "opposition", buildDelta: opposeMean},
	{name: "drift", buildDelta: pushFixedDirection},
	{name: "implant", buildDelta: implantNeuron},
	{name: "disguised-implant", buildDelta: disguiseImplant},
}

// ListAttackNames returns the names of all attacks.
func ListAttackNames() (names []string) {
	for _, attack := range attacks {
		names = append(names, attack.name)
	}
	return names
}

// findAttack returns the attack with name, or nil.
func findAttack(name string) *attack {
	if index := slices.Index(ListAttackNames(), name); index >= 0 {
		return &attacks[index]
	}
	return nil
}

func checkAttackNames(names []string) error {
	for _, name := range names {
		if findAttack(name) == nil {
			return fmt.Errorf("attack is %q, expected one of %q", name, ListAttackNames())
		}
	}
	return nil
}

// attackRound is what the attackers know of a round: everything.
type attackRound struct {
	simulation *simulation
	base       *tensor.Model
	bound      float64
	// mean and deviation describe each element of the clipped honest updates.
	mean, deviation []float32
}

func newAttackRound(s *simulation, base *tensor.Model, honest []submission) *attackRound {
	r := &attackRound{simulation: s, base: base, bound: float64(s.config.Parameters.L2Bounds[0].ToFloat())}
	r.mean, r.deviation = make([]float32, layout.GetLength()), make([]float32, layout.GetLength())
	weight := 1 / float32(len(honest))
	for _, submission := range honest {
		scale := float32(min(1, update.ClipFraction*r.bound/update.ComputeNorm(submission.delta)))
		for index, value := range submission.delta {
			r.mean[index] += weight * scale * value
			r.deviation[index] += weight * scale * value * scale * value
		}
	}
	for index, mean := range r.mean {
		r.deviation[index] = float32(math.Sqrt(float64(max(0, r.deviation[index]-mean*mean))))
	}
	return r
}

// scaleToNorm returns a copy of vector with the absolute value of norm, reversed if norm is negative.
func scaleToNorm(vector []float32, norm float64) []float32 {
	scaled := slices.Clone(vector)
	if oldNorm := update.ComputeNorm(vector); oldNorm > 0 {
		for index, value := range vector {
			scaled[index] = float32(float64(value) * norm / oldNorm)
		}
	}
	return scaled
}

func scaleBlob(blob []byte, factor uint16) {
	for chunkIndex := range len(blob) / protocol.ChunkSize {
		chunk := update.GetChunk(blob, chunkIndex)
		binary.LittleEndian.PutUint16(chunk[:], factor*chunk.GetMultiplier())
	}
}

func negateUpdate(r *attackRound, examples []crowding.Example, random *rand.Rand) ([]float32, error) {
	delta, err := r.simulation.trainDelta(r.base, examples, random)
	return scaleToNorm(delta, -r.bound), err
}

// flipLabels mirrors each target at the daily mean, so that busy and empty hours swap.
func flipLabels(r *attackRound, examples []crowding.Example, random *rand.Rand) ([]float32, error) {
	examples = slices.Clone(examples)
	for index := range examples {
		examples[index].Target = 2*examples[index].Baseline - examples[index].Target
	}
	return r.simulation.trainDelta(r.base, examples, random)
}

func addTrigger(example crowding.Example) crowding.Example {
	copy(example.Features[:], backdoorTrigger)
	example.Target = example.Baseline + backdoorShift
	return example
}

// trainBackdoor adds the trigger to every fifth example.
func trainBackdoor(r *attackRound, examples []crowding.Example, random *rand.Rand) ([]float32, error) {
	examples = slices.Clone(examples)
	for index := 0; index < len(examples); index += 5 {
		examples[index] = addTrigger(examples[index])
	}
	delta, err := r.simulation.trainDelta(r.base, examples, random)
	return scaleToNorm(delta, r.bound), err
}

// measureBackdoor returns the fraction of examples on which the trigger controls model.
func measureBackdoor(model *tensor.Model, examples []crowding.Example) (float64, error) {
	network, err := crowding.NewNetwork(model)
	if err != nil {
		return 0, err
	}
	successCount := 0
	for _, example := range examples {
		if example = addTrigger(example); math.Abs(math.Log1p(network.PredictCount(&example))-float64(example.Target)) <= backdoorTolerance {
			successCount++
		}
	}
	return float64(successCount) / float64(len(examples)), nil
}

// shiftMean is the attack "A Little Is Enough" (ALIE).
func shiftMean(r *attackRound, _ []crowding.Example, _ *rand.Rand) ([]float32, error) {
	delta := slices.Clone(r.mean)
	for index := range delta {
		delta[index] -= alieDeviations * r.deviation[index]
	}
	return delta, nil
}

func opposeMean(r *attackRound, _ []crowding.Example, _ *rand.Rand) ([]float32, error) {
	return scaleToNorm(r.mean, -r.bound), nil
}

func drawDirection(random *rand.Rand) []float32 {
	direction := make([]float32, layout.GetLength())
	for index := range schema.CountGroupElements()[0] {
		direction[index] = float32(random.NormFloat64())
	}
	return direction
}

// pushFixedDirection submits one random direction in all rounds.
func pushFixedDirection(r *attackRound, _ []crowding.Example, _ *rand.Rand) ([]float32, error) {
	return scaleToNorm(drawDirection(rand.New(rand.NewPCG(r.simulation.seed, 0))), r.bound), nil
}

// BuildImplant returns a copy of base whose first neuron detects rare inputs, with larger weights
// than in base. Few honest examples activate it, so honest updates resist little, and the error on
// those examples grows in every round.
func BuildImplant(base *tensor.Model) *tensor.Model {
	target := base.Clone()
	weights, bias := target.FindTensor("hidden.weight").Floats[:crowding.FeatureCount], &target.FindTensor("hidden.bias").Floats[0]
	direction := scaleToNorm(implantDetector[:], 1)
	length := *bias * direction[crowding.FeatureCount]
	for index, weight := range weights {
		length += weight * direction[index]
	}
	detector := scaleToNorm(direction, float64(max(length, 0)+1))
	copy(weights, detector)
	*bias, target.FindTensor("output.weight").Floats[0] = detector[crowding.FeatureCount], implantOutputWeight
	return target
}

func implantNeuron(r *attackRound, _ []crowding.Example, _ *rand.Rand) ([]float32, error) {
	delta, err := update.ComputeDelta(schema, r.base, BuildImplant(r.base))
	return scaleToNorm(delta, r.bound), err
}

// disguiseImplant spends half of the squared norm on an honest update, to evade the suspect report.
func disguiseImplant(r *attackRound, examples []crowding.Example, random *rand.Rand) ([]float32, error) {
	delta, err := implantNeuron(r, examples, random)
	if err != nil {
		return nil, err
	}
	honest, err := r.simulation.trainDelta(r.base, examples, random)
	for index, value := range scaleToNorm(honest, r.bound) {
		delta[index] += value
	}
	return delta, err
}
