package tensor

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func newFloatTensor(name string, values ...float32) Tensor {
	return Tensor{Name: name, DataType: protocol.DataTypeF32, Shape: []uint32{uint32(len(values))}, Floats: values}
}

func TestParseAcceptsWhatTheLibraryLoads(t *testing.T) {
	entry := formatEntry("a", "BF16", "[]", 0, 2)
	for _, test := range []struct {
		file     []byte
		expected string
	}{
		{buildFile(" \n{"+entry+"}\t", "\x80\x3f"), "[] [1] []"},
		{buildFile(`{"__metadata__":null,`+entry+","+entry+"}", "\x80\x3f"), "[] [1] []"},
		{buildFile(`{"__metadata__":{"tokenizer":"`+strings.Repeat("a", 5<<20)+`"},`+entry+"}", "\x80\x3f"), "[] [1] []"},
		{buildSingleTensorFile("F32", "[3,0]", ""), "[3 0] [] []"},
		{buildSingleTensorFile("U64", "[]", "\xfe\xff\xff\xff\xff\xff\xff\xff"), "[] [] [-2]"},
		{buildSingleTensorFile("C64", "[1]", "\x00\x00\x80\x3f\x00\x00\xc0\xbf"), "[1 2] [1 -1.5] []"},
		{buildSingleTensorFile("F8_E4M3", "[4]", "\x01\xbc\x7e\x7f"), "[4] [0.001953125 -1.5 448 NaN] []"},
		{buildSingleTensorFile("F8_E5M2", "[4]", "\xbe\x7b\xfc\x7d"), "[4] [-1.5 57344 -Inf NaN] []"},
		{buildSingleTensorFile("F8_E4M3FNUZ", "[3]", "\xc4\x7f\x80"), "[3] [-1.5 240 NaN] []"},
		{buildSingleTensorFile("F8_E5M2FNUZ", "[3]", "\xc2\x7f\x80"), "[3] [-1.5 57344 NaN] []"},
		{buildSingleTensorFile("F8_E8M0", "[3]", "\x7e\x82\xff"), "[3] [0.5 8 NaN] []"},
		{buildSingleTensorFile("F6_E2M3", "[4]", "\x1f\x00\xfc"), "[4] [7.5 0 0 -7.5] []"},
		{buildSingleTensorFile("F6_E3M2", "[4]", "\xc0\x07\x00"), "[4] [0 28 0 0] []"},
		{buildSingleTensorFile("F4", "[4]", "\xf1\x38"), "[4] [0.5 -6 0 1.5] []"},
	} {
		model, err := loadOpened(OpenModel(testutil.RequireValue(ReadStream(bytes.NewReader(test.file)))))
		testutil.RequireNoError(t, err)
		parsed := model.Tensors[0]
		testutil.RequireEqual(t, fmt.Sprintf("tensor of %.60q", test.file), fmt.Sprint(parsed.Shape, parsed.Floats, parsed.Integers), test.expected)
	}
}

func TestReadStopsAfterTheDeclaredData(t *testing.T) {
	for _, file := range [][]byte{nil, nonCanonicalFile} {
		zeros := bytes.NewReader(make([]byte, 1000))
		content, err := ReadStream(io.MultiReader(bytes.NewReader(file), zeros))
		if err == nil {
			_, err = OpenModel(content)
		}
		if err == nil || zeros.Len() < 990 {
			t.Errorf("error is %v with %d unread bytes, expected an early refusal", err, zeros.Len())
		}
	}
}

func parseTrained(file []byte, base *Model) (*Model, error) {
	return loadOpened(OpenTrained(bytes.NewReader(file), base))
}

func TestOpenTrainedRemovesTheRoundingOfTheBase(t *testing.T) {
	// The trainer leaves the first two elements as it loaded them, and adds 1 to the third.
	for dataType, test := range map[string]struct {
		tie  float32
		data string
	}{
		"BF16":    {1 + 0x1p-8, "\x80\x3f\xc0\xbf\x00\x40"},
		"F16":     {1 + 0x1p-11, "\x00\x3c\x00\xbe\x00\x40"},
		"F8_E4M3": {1 + 0x1p-4, "\x38\xbc\x40"},
	} {
		base := &Model{Tensors: []Tensor{newFloatTensor("a", test.tie, -1.4999, test.tie)}}
		trained, err := parseTrained(buildSingleTensorFile(dataType, "[3]", test.data), base)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, dataType+" elements", [3]float32(trained.Tensors[0].Floats), [3]float32{test.tie, -1.4999, test.tie + 1})
	}
}

func TestStatisticsOfEachFrameworkAreRecognized(t *testing.T) {
	for name, expected := range map[string]string{
		"batch_normalization/moving_variance:0": "statistics true",
		"batch_normalization/moving_mean:0":     "statistics false",
		"moving_variance":                       "statistics true",
		"bn0_moving_var":                        "statistics true",
		"batch_stats.BatchNorm_0.var":           "statistics true",
		"batch_stats/BatchNorm_0/mean":          "statistics false",
		"norm._variance":                        "statistics true",
		"encoder.log_variance":                  "weights false",
		"params.prior.var":                      "weights false",
		"running_var.weight":                    "weights false",
	} {
		schema := testutil.RequireValue(InferSchema(&Model{Tensors: []Tensor{newFloatTensor(name, 1)}}, SchemaOptions{}))
		testutil.RequireEqual(t, name, fmt.Sprint(schema.Groups[0].Name, " ", schema.Tensors[0].IsNonNegative), expected)
	}
}

func TestOnlyFrozenTensorsHoldInfinities(t *testing.T) {
	model := &Model{Tensors: []Tensor{newFloatTensor("empty"), newFloatTensor("layer/mask:0", 0, float32(math.Inf(-1))), newFloatTensor("weight", 1)}}
	_, err := InferSchema(model, SchemaOptions{})
	checkError(t, err, "--freeze")
	schema := testutil.RequireValue(InferSchema(model, SchemaOptions{FrozenPatterns: []string{"*/mask:0"}}))
	testutil.RequireNoError(t, testutil.RequireValue(parseTrained(model.Encode(), model)).CheckSchema(schema))
	checkError(t, protocol.CheckFieldVersions("schema", schema, protocol.Version1), "needs protocol version 2")
	model.Tensors[1].Floats[0] = float32(math.NaN())
	checkError(t, model.CheckSchema(schema), "has NaN")
	schema.Tensors[1].Group = 0
	checkError(t, schema.Validate(), "not frozen")
}

func TestFrozenPatternsMatchNamesOfAnyDepth(t *testing.T) {
	model := &Model{}
	for _, name := range []string{"encoder/block_0/kernel", "encoder/table", "head/kernel", "layers[0].bias", "scale"} {
		model.Tensors = append(model.Tensors, newFloatTensor(name, 1))
	}
	for pattern, expected := range map[string][]string{
		"encoder/*":       {"encoder/block_0/kernel", "encoder/table"},
		"encoder/**":      {"encoder/block_0/kernel", "encoder/table"},
		"encoder*":        {"encoder/block_0/kernel", "encoder/table"},
		"*/kernel":        {"encoder/block_0/kernel", "head/kernel"},
		"head?kernel":     {"head/kernel"},
		"*/block_[0-3]/*": {"encoder/block_0/kernel"},
		"layers[0].bias":  {"layers[0].bias"},
	} {
		var frozenNames []string
		for _, spec := range testutil.RequireValue(InferSchema(model, SchemaOptions{FrozenPatterns: []string{pattern}})).Tensors {
			if spec.Group == protocol.FrozenGroup {
				frozenNames = append(frozenNames, spec.Name)
			}
		}
		testutil.RequireEqual(t, "frozen tensors of "+pattern, frozenNames, expected)
	}
}
