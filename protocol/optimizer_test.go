package protocol_test

import (
	"math"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestWeightsAreProportionalToCappedCounts(t *testing.T) {
	const unitCount, maxCount = 20000, 1000
	for sampleSize, fullWeight := range map[uint32]int{10: 1000, 2000: 16, 12000: 2, protocol.MaxSampleSize: 1} {
		config := testchain.NewConfig(1)
		config.Parameters.SampleSize, config.Parameters.MaxExampleCount = sampleSize, maxCount
		testutil.RequireEqual(t, "full weight", config.Parameters.GetFullWeight(), fullWeight)
		for count, expectedRatio := range map[uint32]float64{0: 1, 30: 0.03, 450: 0.45, 999: 0.999, math.MaxUint32: 1} {
			var update protocol.CommittedUpdate
			update.ExampleCount = count
			totalWeight := 0
			for index := range unitCount {
				update.Unit = protocol.PublicKey(protocol.HashValue(index))
				weight := config.ComputeSummand(5, protocol.Hash{}, &update).Weight
				if totalWeight += weight; weight > fullWeight || math.Abs(float64(weight)-expectedRatio*float64(fullWeight)) >= 1 {
					t.Fatalf("count %d has the weight %d of %d", count, weight, fullWeight)
				}
			}
			if ratio := float64(totalWeight) / unitCount / float64(fullWeight); math.Abs(ratio-expectedRatio) > 0.01 {
				t.Errorf("count %d has %v of the full weight %d, expected %v", count, ratio, fullWeight, expectedRatio)
			}
		}
	}
}

func TestServerOptimizerRanges(t *testing.T) {
	for _, testCase := range []struct {
		name          protocol.OptimizerName
		rate, epsilon float64
		rowCount      uint32
		isValid       bool
	}{
		{"", 16, 0, 1 << 14, true}, {"adam", 0, 0, 1 << 13, true}, {"yogi", 0x1p-40, 16, 1, true},
		{"sgd", 0, 0, 1, false}, {"", 0, 1, 1, false}, {"adam", 17, 0, 1, false}, {"adam", math.NaN(), 0, 1, false},
		{"adam", math.Copysign(0, -1), 0, 1, false}, {"yogi", 0, 0x1p-41, 1, false}, {"yogi", 0, 0, 1<<13 + 1, false},
	} {
		config := testchain.NewConfig(5)
		config.Schema.Tensors[0].Shape = []uint32{testCase.rowCount, 1 << 14}
		config.Parameters.ServerOptimizer = protocol.ServerOptimizer{Name: testCase.name,
			LearningRate: protocol.NewFloat32(float32(testCase.rate)), Epsilon: protocol.NewFloat32(float32(testCase.epsilon))}
		if err := config.Validate(protocol.DefaultCommittee); (err == nil) != testCase.isValid {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}

func TestMergedProposalsKeepARateWithItsOptimizer(t *testing.T) {
	base, current := testchain.NewConfig(5), testchain.NewConfig(5)
	current.Parameters.ServerOptimizer.LearningRate = protocol.NewFloat32(2)
	proposed := base.Parameters
	proposed.ServerOptimizer.Name = protocol.OptimizerAdam
	proposal := protocol.Proposal{Version: protocol.Version5, Action: protocol.Action{ChangeParameters: &proposed}}
	proposal.SetBase(base)
	merged := testutil.RequireValue(proposal.MergeConfig(current))
	testutil.RequireEqual(t, "optimizer", merged.Parameters.ServerOptimizer, proposed.ServerOptimizer)
}

func TestOptimizersAndWeightsNeedVersion5(t *testing.T) {
	var withRate, withCap protocol.Parameters
	var statement protocol.ModelStatement
	withRate.ServerOptimizer.LearningRate, withCap.MaxExampleCount, statement.Model.HasSecondMoments = 1, 1, true
	for _, value := range []any{&withRate, &withCap, &statement} {
		err := protocol.CheckFieldVersions("value", value, protocol.Version4)
		testutil.RequireEqual(t, "error code", protocol.GetErrorCode(err), protocol.CodeUnsupportedVersion)
	}
}
