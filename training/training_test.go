package training_test

import (
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
	"github.com/ciderlane/fedledger/training"
)

func TestEncodeUpdateRefusesElementsThatDoNotMatchTheShape(t *testing.T) {
	base, config := mockstore.NewModel(300), testchain.NewConfig(8)
	config.Schema = *testutil.RequireValue(tensor.InferSchema(base, tensor.SchemaOptions{}))
	for _, elementCount := range []int{300, 299, 301} {
		trained := base.Clone()
		trained.Tensors[0].Floats = make([]float32, elementCount)
		trained.Tensors[0].Floats[0] = 0.125
		_, err := training.EncodeUpdate(config, base, trained, &protocol.Round{Number: 1}, protocol.PublicKey{})
		if (err == nil) != (elementCount == 300) {
			t.Fatalf("error for %d elements in a shape of 300 is %v", elementCount, err)
		}
	}
}
