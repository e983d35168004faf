package proposalcmd

import (
	"fmt"
	"os"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestReplacementWithADownloadedModelKeepsItsFrozenTensorsAndLookupTables(t *testing.T) {
	model := &tensor.Model{}
	for _, name := range []string{"embedding.weight", "mask", "route.weight"} {
		model.Tensors = append(model.Tensors, tensor.Tensor{
			Name: name, DataType: protocol.DataTypeF32, Shape: []uint32{300, 2}, Floats: make([]float32, 600),
		})
	}
	schema := testutil.RequireValue(tensor.InferSchema(model, tensor.SchemaOptions{
		FrozenPatterns: []string{"mask"}, LookupPatterns: []string{"route.*"}, Version: protocol.Version5,
	}))
	t.Chdir(t.TempDir())
	mockstore.RunInVirtualTime(t, mockstore.Options{Model: model, Schema: schema}, func(t *testing.T, network *mockstore.Network) {
		clitest.SetUpUnit(t, network)
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "wrote", "model get --output model.safetensors")
		for flags, expected := range map[string]string{
			"":                      "tables [route.weight], frozen [mask]",
			"--train *":             "tables [route.weight], frozen []",
			"--freeze embedding.*":  "tables [route.weight], frozen [embedding.weight]",
			"--lookup-table embed*": "tables [embedding.weight], frozen [mask]",
		} {
			testutil.RequireNoError(t, os.RemoveAll("proposal.json"))
			clitest.RequireOutput(t, cmdutil.ExitSuccess, "",
				"proposal create replace-model model.safetensors --l2-bound 1 --output proposal.json "+flags)
			file := testutil.RequireValue(readProposalFile("proposal.json", network.Network))
			var tables, frozen []string
			for _, spec := range file.Proposal.Action.ReplaceModel.Config.Schema.Tensors {
				if spec.IsLookupTable {
					tables = append(tables, spec.Name)
				} else if spec.Group == protocol.FrozenGroup {
					frozen = append(frozen, spec.Name)
				}
			}
			testutil.RequireEqual(t, "marks with "+flags, fmt.Sprintf("tables %v, frozen %v", tables, frozen), expected)
		}
	})
}
