package tensor

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

type rawTensor struct {
	dataType string
	length   int
}

// buildCheckpoint returns a checkpoint whose F32 tensors are zero, and whose others have random bytes.
func buildCheckpoint(t *testing.T, metadata string, tensors map[string]rawTensor) *Checkpoint {
	t.Helper()
	members, data := []string{`"__metadata__":{` + metadata + "}"}, []byte{}
	random := rand.NewChaCha8([32]byte{})
	for _, name := range slices.Sorted(maps.Keys(tensors)) {
		elements := make([]byte, tensors[name].length*elementFormats[tensors[name].dataType].bitCount/8)
		if tensors[name].dataType != "F32" {
			_, _ = random.Read(elements)
		}
		shape := fmt.Sprintf("[%d]", tensors[name].length)
		if strings.HasSuffix(name, "weight") {
			shape = fmt.Sprintf("[%d,4]", tensors[name].length/4)
		}
		members = append(members, formatEntry(name, tensors[name].dataType, shape, len(data), len(data)+len(elements)))
		data = append(data, elements...)
	}
	checkpoint := &Checkpoint{}
	testutil.RequireNoError(t,
		checkpoint.AddFile(bytes.NewReader(buildFile("{"+strings.Join(members, ",")+"}", string(data)))))
	return checkpoint
}

func readContent(content Content) []byte {
	return testutil.RequireValue(io.ReadAll(io.NewSectionReader(content, 0, content.Size())))
}

func describeEntries(checkpoint *Checkpoint) map[string]string {
	descriptions := map[string]string{}
	for _, entry := range checkpoint.entries {
		descriptions[entry.name] = fmt.Sprint(entry.DataType, entry.Shape, protocol.HashBytes(readContent(entry.data)))
	}
	return descriptions
}

func TestFrozenBaseKeepsTheBytesOfEveryDataType(t *testing.T) {
	tensors := map[string]rawTensor{"lora": {"F32", 8}, "empty": {"U8", 0}}
	for dataType := range elementFormats {
		tensors["base."+dataType] = rawTensor{dataType, 12}
	}
	original := buildCheckpoint(t, "", tensors)
	schema, model, base, err := original.InferSchema(SchemaOptions{Version: protocol.Version5,
		TrainedPatterns: []string{"lora"}})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "tensor count of the schema", len(schema.Tensors), 1)
	testutil.RequireEqual(t, "hash of the base", model.FrozenBase, protocol.HashBytes(readContent(base)))
	testutil.RequireNoError(t, iotest.TestReader(io.NewSectionReader(base, 0, base.Size()), readContent(base)))

	var parts, complete Checkpoint
	testutil.RequireNoError(t, parts.AddFile(bytes.NewReader(model.Encode())))
	testutil.RequireEqual(t, "base that the model file names", parts.FrozenBase, schema.FrozenBase.Hash)
	testutil.RequireNoError(t, parts.AddFrozenBase(base))
	testutil.RequireNoError(t, complete.AddFile(parts.GetFile(&protocol.Schema{})))
	testutil.RequireEqual(t, "tensors of the complete file", describeEntries(&complete), describeEntries(original))
	for _, entry := range complete.entries {
		_, offset, _ := entry.data.Outer()
		if size := int64(elementFormats[entry.DataType].bitCount / 8); size > 0 && offset%size != 0 {
			t.Errorf("tensor %s starts at the unaligned offset %d", entry.name, offset)
		}
	}
	repeated, _, _, err := complete.InferSchema(SchemaOptions{Version: protocol.Version5})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "schema of the complete file", repeated, schema)
	checkError(t, parts.AddFile(base), "is in two files")
}

func TestPatternsAndMarksSelectTheFrozenTensors(t *testing.T) {
	const smallLength, largeLength = maxInlineFrozenSize / 8, maxInlineFrozenSize/4 + 1
	for _, test := range []struct {
		length   int
		options  SchemaOptions
		expected string
	}{
		{smallLength, SchemaOptions{Version: 5}, "a:-1 b:0 c:0 false"},
		{largeLength, SchemaOptions{Version: 5}, "b:0 c:0 true"},
		{largeLength, SchemaOptions{Version: 4}, "a:-1 b:0 c:0 false"},
		{largeLength, SchemaOptions{Version: 5, FrozenPatterns: []string{"b"}}, "c:0 true"},
		{largeLength, SchemaOptions{Version: 5, TrainedPatterns: []string{"*"}}, "a:0 b:0 c:0 false"},
		{largeLength, SchemaOptions{Version: 5, TrainedPatterns: []string{"[ab]"}, FrozenPatterns: []string{"b"}},
			"a:0 b:-1 c:-1 false"},
	} {
		checkpoint := buildCheckpoint(t, `"fedledger_frozen":"[\"a\"]"`,
			map[string]rawTensor{"a": {"F32", test.length}, "b": {"F32", 2}, "c": {"F32", 2}})
		schema, _, base, err := checkpoint.InferSchema(test.options)
		testutil.RequireNoError(t, err)
		var actual string
		for _, spec := range schema.Tensors {
			actual += fmt.Sprintf("%s:%d ", spec.Name, spec.Group)
		}
		testutil.RequireEqual(t, fmt.Sprintf("groups with %+v", test.options), actual+fmt.Sprint(base != nil),
			test.expected)
		_, _, _, err = checkpoint.InferSchema(SchemaOptions{TrainedPatterns: []string{"absent"}})
		checkError(t, err, `--train pattern "absent" matches no tensor`)
	}
}

func TestDeclaredLookupTablesOverrideNamesAndShapes(t *testing.T) {
	checkpoint := buildCheckpoint(t, `"fedledger_lookup_tables":"[\"route.weight\"]"`,
		map[string]rawTensor{"final.weight": {"F32", 4 * 4096}, "route.weight": {"F32", 4 * 300}})
	schema, _, _, err := checkpoint.InferSchema(SchemaOptions{Version: protocol.Version5})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "marks", []bool{schema.Tensors[0].IsLookupTable, schema.Tensors[1].IsLookupTable},
		[]bool{false, true})

	var downloaded Checkpoint
	testutil.RequireNoError(t, downloaded.AddFile(checkpoint.GetFile(schema)))
	actual, _, _, err := downloaded.InferSchema(SchemaOptions{Version: protocol.Version5})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "schema of the rewritten file", actual, schema)
}

// sparseFile is a header that size bytes of zeros follow.
type sparseFile struct {
	header []byte
	size   int64
}

func (f sparseFile) Size() int64 { return int64(len(f.header)) + f.size }

func (f sparseFile) ReadAt(buffer []byte, offset int64) (int, error) {
	clear(buffer)
	copy(buffer, f.header[min(offset, int64(len(f.header))):])
	return len(buffer), nil
}

func TestOnlyAFrozenBaseMayExceedTheLimitsOfAModel(t *testing.T) {
	for rowCount, expected := range map[int64]string{65535: "", 65536: "limit is 4294967296"} {
		header := fmt.Sprintf(`{"a":{"dtype":"F4","shape":[%d,131072],"data_offsets":[0,%d]}}`, rowCount, rowCount<<16)
		var checkpoint Checkpoint
		testutil.RequireNoError(t, checkpoint.AddFile(sparseFile{buildFile(header, ""), rowCount << 16}))
		_, _, err := checkpoint.Split(func(string) bool { return true })
		checkError(t, err, "not frozen: ")
		if _, _, err = checkpoint.Split(func(string) bool { return false }); expected == "" {
			testutil.RequireNoError(t, err)
		} else {
			checkError(t, err, expected)
		}
	}
}

func TestTrainerMayOmitTensorsOrReturnTheCompleteCheckpoint(t *testing.T) {
	encodeTensors := func(names ...string) []byte {
		model := &Model{}
		for _, name := range names {
			model.Tensors = append(model.Tensors, newFloatTensor(name, 5))
		}
		return model.Encode()
	}
	base := &Model{Tensors: []Tensor{newFloatTensor("a", 1), newFloatTensor("b", 2)}}
	_, err := parseTrained(encodeTensors("a", "b", "frozen"), base)
	checkError(t, err, `"frozen" is not in the schema`)
	base.FrozenBase = protocol.Hash{1}
	_, err = parseTrained(encodeTensors("a", "misspelled"), base)
	checkError(t, err, `"b" is missing`)
	for expected, names := range map[[2]float32][]string{{1, 5}: {"b"}, {5, 5}: {"a", "b", "frozen"}} {
		trained := testutil.RequireValue(parseTrained(encodeTensors(names...), base))
		testutil.RequireEqual(t, "elements", [2]float32{trained.Tensors[0].Floats[0], trained.Tensors[1].Floats[0]},
			expected)
		testutil.RequireEqual(t, "frozen base", trained.FrozenBase, base.FrozenBase)
	}
}

func TestPaddingAddsAtMostAnEighthToAnUpdate(t *testing.T) {
	for _, test := range []struct {
		lengths                           []int
		count                             int
		expectedMinLength, expectedChunks int
	}{
		{[]int{24}, 2007, 32, 48},
		{[]int{512}, 400, 1024, 200},
		{[]int{100_000, 30}, 10, 0, 990},
		{[]int{20_000, 24, 24, 24, 24, 24}, 300, 32, 6300},
	} {
		model := &Model{}
		for index := range test.count * len(test.lengths) {
			floats := make([]float32, test.lengths[index%len(test.lengths)])
			model.Tensors = append(model.Tensors, newFloatTensor(fmt.Sprintf("%04d", index), floats...))
		}
		schema := testutil.RequireValue(InferSchema(model, SchemaOptions{Version: protocol.Version5}))
		testutil.RequireNoError(t, schema.SelectEncodings("1bit", ""))
		offsets, chunkCounts := schema.LayOutGroups()
		testutil.RequireEqual(t, fmt.Sprint("minimum length and chunk count of ", test.lengths),
			[]int{int(schema.Groups[0].MinAlignedLength), chunkCounts[0]}, []int{test.expectedMinLength,
				test.expectedChunks})
		for index, offset := range offsets[1:] {
			isShared := max(len(model.Tensors[index].Floats),
				len(model.Tensors[index+1].Floats)) < test.expectedMinLength
			if !isShared && offset%protocol.RotatedChunkLength != 0 {
				t.Fatalf("tensors %d and %d share a chunk", index, index+1)
			}
		}
	}
}

func FuzzCheckpoint(f *testing.F) {
	f.Add(nonCanonicalFile)
	f.Add(buildFile(`{"__metadata__":{"fedledger_frozen":"[\"a\"]"},`+formatEntry("a", "F4", "[2]", 0, 1)+"}", "x"))
	f.Fuzz(func(t *testing.T, file []byte) {
		var checkpoint, rewritten Checkpoint
		if checkpoint.AddFile(bytes.NewReader(file)) != nil {
			return
		}
		_, _, _, _ = checkpoint.InferSchema(SchemaOptions{Version: protocol.Version5})
		testutil.RequireNoError(t, rewritten.AddFile(checkpoint.GetFile(&protocol.Schema{})))
		testutil.RequireEqual(t, "tensors", describeEntries(&rewritten), describeEntries(&checkpoint))
	})
}

// The library safetensors drops the metadata of a file that a user loads and saves.
func TestReplacementWithoutMarksKeepsTheFrozenBase(t *testing.T) {
	tensors := map[string]rawTensor{"base": {"F32", maxInlineFrozenSize/4 + 1}, "lora": {"F32", 8}}
	replaced, _, _, err := buildCheckpoint(t, `"fedledger_frozen":"[\"base\"]"`, tensors).InferSchema(SchemaOptions{Version: 5})
	testutil.RequireNoError(t, err)
	inferSchema := func(metadata string, trainedPatterns ...string) *protocol.Schema {
		options := SchemaOptions{Version: 5, Replaced: replaced, TrainedPatterns: trainedPatterns}
		schema, _, _, err := buildCheckpoint(t, metadata, tensors).InferSchema(options)
		testutil.RequireNoError(t, err)
		return schema
	}
	testutil.RequireEqual(t, "schema", inferSchema(""), replaced)
	testutil.RequireEqual(t, "base with --train", inferSchema("", "*").FrozenBase, nil)
	testutil.RequireEqual(t, "base with an empty list", inferSchema(`"fedledger_frozen":"[]"`).FrozenBase, nil)
	tensors["head"] = rawTensor{"F32", 8}
	testutil.RequireEqual(t, "base of another architecture", inferSchema("").FrozenBase, nil)
}
