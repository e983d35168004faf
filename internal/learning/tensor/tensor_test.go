package tensor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func buildFile(header, data string) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+data...)
}

func formatEntry(name, dataType, shape string, start, end int) string {
	return fmt.Sprintf(`%q:{"dtype":%q,"shape":%s,"data_offsets":[%d,%d]}`, name, dataType, shape, start, end)
}

func buildSingleTensorFile(dataType, shape, data string) []byte {
	return buildFile("{"+formatEntry("a", dataType, shape, 0, len(data))+"}", data)
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if protocol.GetErrorCode(err) == "" || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected a typed error with %q", err, expected)
	}
}

var nonCanonicalFile = buildFile(`{ "a\"\\<\u2028": {"shape": [1, 1], "data_offsets": [0, 2], "dtype": "F16"},
	"__metadata__": {"format": "pt"}, "n": {"dtype": "I8", "shape": [], "data_offsets": [2, 3]}}  `, "\x00\x3c\x07")

func TestEncodeIsCanonical(t *testing.T) {
	model, err := Parse(nonCanonicalFile)
	if err != nil {
		t.Fatal(err)
	}
	expected := buildFile(`{"n":{"dtype":"I64","shape":[],"data_offsets":[0,8]},"a\"\\<`+"\u2028"+
		`":{"dtype":"F32","shape":[1,1],"data_offsets":[8,12]}}   `, "\x07\x00\x00\x00\x00\x00\x00\x00\x00\x00\x80\x3f")
	if actual := model.Encode(); !bytes.Equal(actual, expected) {
		t.Errorf("file is %q, expected %q", actual, expected)
	}
}

func TestParseConvertsDataTypes(t *testing.T) {
	for _, testCase := range []struct{ dataType, data, expected string }{
		{"F64", "\x00\x00\x00\x00\x00\x00\xf8\xbf", "F32[-1.5][]"},
		{"F32", "\x00\x00\xc0\xbf", "F32[-1.5][]"},
		{"F16", "\x00\xbe", "F32[-1.5][]"},
		{"F16", "\x01\x00", "F32[5.9604645e-08][]"},
		{"BF16", "\xc0\xbf", "F32[-1.5][]"},
		{"I64", "\xfe\xff\xff\xff\xff\xff\xff\xff", "I64[][-2]"},
		{"I32", "\xfe\xff\xff\xff", "I64[][-2]"},
		{"I16", "\xfe\xff", "I64[][-2]"},
		{"I8", "\xfe", "I64[][-2]"},
		{"U32", "\xfe\xff\xff\xff", "I64[][4294967294]"},
		{"U16", "\xfe\xff", "I64[][65534]"},
		{"U8", "\xfe", "I64[][254]"},
		{"BOOL", "\x01", "I64[][1]"},
	} {
		model, err := Parse(buildSingleTensorFile(testCase.dataType, "[]", testCase.data))
		if err != nil {
			t.Fatal(err)
		}
		parsed := model.Tensors[0]
		if actual := fmt.Sprintf("%s%v%v", parsed.DataType, parsed.Floats, parsed.Integers); actual != testCase.expected {
			t.Errorf("%s gives %s, expected %s", testCase.dataType, actual, testCase.expected)
		}
	}
}

func listInvalidFiles() map[string][]byte {
	first := formatEntry("a", "U8", "[1]", 0, 1)
	return map[string][]byte{
		"not torch.save":                     []byte("PK\x03\x04 a zip archive"),
		"limit is":                           []byte("\xff\xff\xff\xff\xff\xff\xff\xff{}"),
		"file ends after":                    buildFile("{}  ", "")[:10],
		"not valid UTF-8 JSON":               buildFile("{"+first+"}x", "1"),
		"starts at data offset 1":            buildFile("{"+first+","+formatEntry("a", "U8", "[1]", 1, 2)+"}", "12"),
		"starts at data offset 0":            buildFile("{"+first+","+formatEntry("b", "U8", "[1]", 0, 1)+"}", "1"),
		"starts at data offset 2":            buildFile("{"+first+","+formatEntry("b", "U8", "[1]", 2, 3)+"}", "123"),
		"2 bytes of tensor data, expected 1": buildFile("{"+first+"}", "12"),
		"0 bytes of tensor data, expected 1": buildFile("{"+first+"}", ""),
		"control character":                  buildFile("{"+formatEntry("a\n", "U8", "[1]", 0, 1)+"}", "1"),
		"needs a shape":                      buildSingleTensorFile("U8", "null", "1"),
		`header entry "a"`:                   buildSingleTensorFile("U8", "[-1]", "1"),
		`dtype "F128"`:                       buildSingleTensorFile("F128", "[1]", "1"),
		"has 1 bytes, expected 4":            buildSingleTensorFile("F32", "[1]", "1"),
		"parameters":                         buildSingleTensorFile("U8", "[65536,65536,65536,65536]", ""),
		"tensors":                            buildFile("{"+strings.Repeat(first+",", protocol.MaxTensorCount)+first+"}", "1"),
	}
}

func TestParseRefusesInvalidFiles(t *testing.T) {
	for expected, file := range listInvalidFiles() {
		_, err := Parse(file)
		checkError(t, err, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(nonCanonicalFile)
	for _, file := range listInvalidFiles() {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		model, err := Parse(file)
		if err != nil {
			return
		}
		canonical := model.Encode()
		if reparsed, err := Parse(canonical); err != nil || !bytes.Equal(reparsed.Encode(), canonical) {
			t.Errorf("canonical file %q is not a fixed point; error: %v", canonical, err)
		}
	})
}

func newBatchNormSchema() *protocol.Schema {
	return &protocol.Schema{
		Tensors: []protocol.TensorSpec{
			{Name: "embedding.weight", DataType: protocol.DataTypeF32, Shape: []uint32{2, 3}, Group: protocol.FrozenGroup},
			{Name: "norm.num_batches_tracked", DataType: protocol.DataTypeI64, Shape: []uint32{}, Group: 2},
			{Name: "norm.running_mean", DataType: protocol.DataTypeF32, Shape: []uint32{3}, Group: 1},
			{Name: "norm.running_var", DataType: protocol.DataTypeF32, Shape: []uint32{3}, Group: 1, IsNonNegative: true},
			{Name: "norm.weight", DataType: protocol.DataTypeF32, Shape: []uint32{3}, Group: 0},
		},
		Groups: []protocol.GroupSpec{{Name: "weights", HasMomentum: true}, {Name: "statistics"}, {Name: "counters"}},
	}
}

func TestInferSchema(t *testing.T) {
	expected := newBatchNormSchema()
	model := NewModel(expected)
	actual, err := InferSchema(model, SchemaOptions{FrozenPatterns: []string{"embedding.*"}})
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("schema is %+v with error %v, expected %+v", actual, err, expected)
	}
	actual, err = InferSchema(model, SchemaOptions{FrozenPatterns: []string{"*.running_*"}})
	if err != nil || len(actual.Groups) != 2 || actual.Groups[actual.Tensors[1].Group].Name != "counters" {
		t.Errorf("schema is %+v with error %v, expected no statistics group", actual, err)
	}
	for pattern, expectedError := range map[string]string{"embeding.*": "matches no tensor", "[": "syntax error", "*": "not frozen"} {
		_, err := InferSchema(model, SchemaOptions{FrozenPatterns: []string{pattern}})
		checkError(t, err, expectedError)
	}
}

func TestCheckSchemaNamesTheTensor(t *testing.T) {
	schema := newBatchNormSchema()
	original := NewModel(schema)
	for expected, mutate := range map[string]func(*Model){
		`"embedding.weight" is missing`:      func(m *Model) { m.Tensors = m.Tensors[1:] },
		`"a" is not in the schema`:           func(m *Model) { m.Tensors = append([]Tensor{{Name: "a"}}, m.Tensors...) },
		`"z" is not in the schema`:           func(m *Model) { m.Tensors = append(m.Tensors, Tensor{Name: "z"}) },
		`"embedding.weight" has shape [3 2]`: func(m *Model) { m.Tensors[0].Shape = []uint32{3, 2} },
		`"embedding.weight" has dtype I64`:   func(m *Model) { m.Tensors[0].DataType = protocol.DataTypeI64 },
		`"norm.weight" has -Inf at index 2`:  func(m *Model) { m.Tensors[4].Floats[2] = float32(math.Inf(-1)) },
	} {
		model := original.Clone()
		mutate(model)
		checkError(t, model.CheckSchema(schema), expected)
	}
	if err := original.CheckSchema(schema); err != nil {
		t.Errorf("a change of a clone reached the original: %v", err)
	}
}
