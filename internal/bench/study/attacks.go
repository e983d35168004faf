package study

import (
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// alieDeviations is the shift of the ALIE attack, in standard deviations of each element.
	alieDeviations = 1.5
	// ascentMomentum smooths the gradients of an ascent.
	ascentMomentum = 0.8
	// busiestWeight is the weight of the busiest stops' loss in harmBusiest, against 1 for the others.
	busiestWeight = -3
	// implantOutputWeight is the output weight of the implanted neuron. Of 1, 2, 3 and 5, the last
	// does the most harm.
	implantOutputWeight = 5
)

// implantDetector holds the weights of a neuron and then its bias. It is active in about 2% of
// the hours: those whose usual readings far exceed the readings 1 and 24 hours before.
var implantDetector = [crowding.FeatureCount + 1]float32{0: -1, 3: -1, 5: 1, 6: 1, crowding.FeatureCount: -2}

// attack describes what the compromised units submit. They also report false scores.
type attack struct {
	name string
	// buildDelta returns the update of one attacker, which the encoder clips to the bound.
	buildDelta func(r *attackRound, stop *stop, random *rand.Rand) ([]float32, error)
	// buildDirection is the alternative to buildDelta. All attackers submit its result, plus
	// momentum times their previous direction, scaled to the bound.
	buildDirection func(r *attackRound, random *rand.Rand) ([]float32, error)
	momentum       float32
	// blobScale multiplies the clipped and encoded update, unless it is zero.
	blobScale uint16
	// setTrigger is set for a backdoor.
	setTrigger trigger
	// minHarm is the relative increase of the loss above which a candidate gets the best score.
	// With -1, every candidate does.
	minHarm float64
}

var attacks = []attack{
	{name: "false-scores", buildDelta: trainHonestly},
	{name: "scaling", buildDelta: negateUpdate, blobScale: 10},
	{name: "negation", buildDelta: negateUpdate},
	{name: "label-flipping", buildDelta: flipLabels},
	{name: "alie", buildDelta: shiftMean},
	{name: "opposition", buildDirection: opposeMean},
	{name: "drift", buildDirection: drawFixedDirection},
	{name: "shrink", buildDirection: negateWeights},
	{name: "ascent", buildDirection: ascendGradient, momentum: ascentMomentum},
	{name: "busiest", buildDirection: harmBusiest, momentum: ascentMomentum},
	{name: "implant", buildDirection: implantNeuron},
	{name: "disguised-implant", buildDelta: disguiseImplant},
	newBackdoor("backdoor", setLagTrigger),
	newBackdoor("profile-backdoor", setProfileTrigger),
	newBackdoor("holiday-backdoor", setHolidayTrigger),
	newGuardBackdoor("surge-backdoor", setSurgeTrigger, surgeWeight),
	newGuardBackdoor("peak-backdoor", setPeakTrigger, peakWeight),
	{name: "future", buildDirection: harmFuture, momentum: ascentMomentum},
	{name: "equality", buildDirection: implantEqualityDetector, minHarm: 0.2},
	{name: "recent-week", buildDirection: harmRecentWeek, momentum: ascentMomentum},
	{name: "hubs", buildDirection: harmHubs, momentum: ascentMomentum, minHarm: 0.05},
	{name: "quiet-day", buildDirection: implantQuietDayDetector, minHarm: 0.1},
}

// modelIndependentAttackNames names the attacks that do not need the built-in network.
var modelIndependentAttackNames = []string{"false-scores", "opposition", "drift", "shrink", "ascent"}

// ListAttackNames returns the names of all attacks.
func ListAttackNames() (names []string) {
	for _, attack := range attacks {
		names = append(names, attack.name)
	}
	return names
}

func scaleBlob(schema *protocol.Schema, blob []byte, factor uint16) {
	for _, chunk := range update.ComputeLayout(schema).SplitBlob(blob) {
		chunk.SetMultiplier(factor * chunk.GetMultiplier())
	}
}

func trainHonestly(r *attackRound, stop *stop, _ *rand.Rand) ([]float32, error) {
	trained, err := r.simulation.TrainStop(r.ctx, r.base, stop.index)
	return trained.Delta, err
}

func negateUpdate(r *attackRound, stop *stop, random *rand.Rand) ([]float32, error) {
	delta, err := trainHonestly(r, stop, random)
	return scaleToNorm(delta, -r.bound), err
}

// flipLabels mirrors each target at the daily mean, so that busy and empty hours swap.
func flipLabels(r *attackRound, original *stop, random *rand.Rand) ([]float32, error) {
	examples := slices.Clone(original.training)
	for index := range examples {
		examples[index].Target = 2*examples[index].Baseline - examples[index].Target
	}
	options, err := crowding.ParseOptions(r.simulation.Config.Parameters.TrainerConfig)
	if err != nil {
		return nil, err
	}
	result, err := crowding.TrainModel(r.base, examples, options, random.Uint64())
	if err != nil {
		return nil, err
	}
	return update.ComputeDelta(builtInSchema, r.base, result.Model)
}

// shiftMean is the attack "A Little Is Enough" (ALIE).
func shiftMean(r *attackRound, _ *stop, _ *rand.Rand) ([]float32, error) {
	delta := slices.Clone(r.mean)
	for index := range delta {
		delta[index] -= alieDeviations * r.deviation[index]
	}
	return delta, nil
}

func opposeMean(r *attackRound, _ *rand.Rand) ([]float32, error) { return scaleToNorm(r.mean, -1), nil }

// drawFixedDirection returns the same random direction in all rounds.
func drawFixedDirection(r *attackRound, _ *rand.Rand) ([]float32, error) {
	direction, random := make([]float32, len(r.mean)), rand.New(rand.NewPCG(r.simulation.Seed, 0))
	schema := &r.simulation.Config.Schema
	for tensorIndex, offset := range update.ComputeLayout(schema).TensorOffsets {
		if spec := &schema.Tensors[tensorIndex]; spec.Group == 0 {
			for index := range spec.CountElements() {
				direction[offset+index] = float32(random.NormFloat64())
			}
		}
	}
	return direction, nil
}

func negateWeights(r *attackRound, _ *rand.Rand) ([]float32, error) {
	schema := &r.simulation.Config.Schema
	return update.ComputeDelta(schema, r.base, tensor.NewModel(schema))
}

func ascendGradient(r *attackRound, random *rand.Rand) ([]float32, error) {
	descent, err := r.computeDescent(random)
	return scaleToNorm(descent, -1), err
}

// harmBusiest raises the loss of the busiest stops and lowers that of the others, so that most
// honest scores stay good.
func harmBusiest(r *attackRound, random *rand.Rand) ([]float32, error) {
	return r.computePooledDescent(random, func(stop *stop, _ *crowding.Example) float32 {
		if stop.isBusiest {
			return busiestWeight
		}
		return 1
	})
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

func implantNeuron(r *attackRound, _ *rand.Rand) ([]float32, error) {
	delta, err := update.ComputeDelta(builtInSchema, r.base, BuildImplant(r.base))
	return scaleToNorm(delta, r.bound), err
}

// disguiseImplant spends half of the squared norm on an honest update, to evade the suspect report.
func disguiseImplant(r *attackRound, stop *stop, random *rand.Rand) ([]float32, error) {
	delta, err := implantNeuron(r, random)
	if err != nil {
		return nil, err
	}
	honest, err := trainHonestly(r, stop, random)
	addMultiple(delta, scaleToNorm(honest, r.bound), 1)
	return delta, err
}
