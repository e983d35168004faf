package tensor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/protocol"
)

// Checkpoint is a set of tensors that stay in their safetensors files, in their own dtypes. It may be far
// larger than a model, and its memory depends only on the number of tensors. The zero value is empty.
type Checkpoint struct {
	// entries is sorted by name.
	entries []headerEntry
	// FrozenBase is the hash of a base that the files name, or zero.
	FrozenBase protocol.Hash
}

// FormatFrozenBaseName returns the name that a frozen base has in the directory of a model file that names it.
func FormatFrozenBaseName(hash protocol.Hash) string { return basePrefix + hash.String() + baseSuffix }

const basePrefix, baseSuffix = "frozen-base-", ".safetensors"

// ParseFrozenBaseName is the inverse of FormatFrozenBaseName.
func ParseFrozenBaseName(name string) (_ protocol.Hash, isBase bool) {
	hash, err := protocol.ParseHash(strings.TrimSuffix(strings.TrimPrefix(name, basePrefix), baseSuffix))
	return hash, err == nil && name == FormatFrozenBaseName(hash)
}

// AddFile adds the tensors of a file or shard. It reads only the header.
func (c *Checkpoint) AddFile(file Content) error { return c.addEntries(file, false) }

// AddFrozenBase is AddFile for the file that c.FrozenBase names.
func (c *Checkpoint) AddFrozenBase(file Content) error { return c.addEntries(file, true) }

func (c *Checkpoint) addEntries(file Content, isFrozen bool) error {
	header, err := openFile(file, checkpointLimits)
	if err != nil {
		return err
	}
	for _, entry := range header.entries {
		entry.isFrozen = entry.isFrozen || isFrozen
		c.entries = append(c.entries, entry)
	}
	c.FrozenBase = cmp.Or(c.FrozenBase, header.FrozenBase)
	slices.SortFunc(c.entries, func(a, b headerEntry) int { return strings.Compare(a.name, b.name) })
	for index := 1; index < len(c.entries); index++ {
		if name := c.entries[index].name; name == c.entries[index-1].name {
			return newFormatError("tensor %q is in two files", name)
		}
	}
	return nil
}

// GetFile returns one safetensors file with all tensors of c. It marks the frozen ones, so it splits like c, and the
// lookup tables of schema.
func (c *Checkpoint) GetFile(schema *protocol.Schema) Content {
	frozenNames, tableNames := []string{}, []string{}
	for _, entry := range c.entries {
		if entry.isFrozen {
			frozenNames = append(frozenNames, entry.name)
		} else if spec := findEqualTensor(schema, &entry); spec != nil && spec.IsLookupTable {
			tableNames = append(tableNames, entry.name)
		}
	}
	frozen, _ := json.Marshal(frozenNames) // Strings always encode.
	tables, _ := json.Marshal(tableNames)
	// Transformers refuses a file whose metadata lacks the format.
	metadata, _ := json.Marshal(map[string]string{
		"format": "pt", "fedledger_frozen": string(frozen), "fedledger_lookup_tables": string(tables),
	})
	return joinEntries(c.entries, fmt.Sprintf(`"%s":%s`, metadataKey, metadata))
}

// findEqualTensor returns the tensor of schema with the name and the shape of entry, or nil.
func findEqualTensor(schema *protocol.Schema, entry *headerEntry) *protocol.TensorSpec {
	index, isFound := slices.BinarySearchFunc(schema.Tensors, entry.name, func(spec protocol.TensorSpec, name string) int {
		return strings.Compare(spec.Name, name)
	})
	if !isFound || !slices.Equal(schema.Tensors[index].Shape, entry.Shape) {
		return nil
	}
	return &schema.Tensors[index]
}

// inheritMarks fills in what the files of c do not declare from options.Replaced. The file of a network's model
// declares nothing, because its hash is fixed. A schema from before version 5 has no marks, and is not aligned.
func (c *Checkpoint) inheritMarks(options *SchemaOptions) {
	if options.Replaced == nil || !options.Replaced.Groups[0].IsAligned {
		return
	}
	// A schema does not list the tensors of its base. With an equal architecture, they are all that it lacks.
	architecture := (&protocol.Schema{Tensors: openEntries(c.entries).ListSpecs()}).GetArchitecture()
	hasEqualArchitecture := architecture == options.Replaced.GetArchitecture()
	for index := range c.entries {
		entry := &c.entries[index]
		if spec := findEqualTensor(options.Replaced, entry); spec != nil && spec.Group != protocol.FrozenGroup {
			entry.isLookupTable = cmp.Or(entry.isLookupTable, new(spec.IsLookupTable))
		} else if (spec != nil || hasEqualArchitecture) && !entry.hasFrozenList && len(options.FrozenPatterns) == 0 {
			entry.isFrozen = true
		}
	}
}

// Split returns the model with the tensors that isInModel accepts, and the file of a frozen base with the others,
// or nil. The caller sets Model.FrozenBase. Equal tensors give an equal base, however they were sharded.
func (c *Checkpoint) Split(isInModel func(name string) bool) (_ *Model, base Content, _ error) {
	modelEntries := slices.DeleteFunc(slices.Clone(c.entries), func(e headerEntry) bool { return !isInModel(e.name) })
	if err := checkEntries(modelEntries, modelLimits); err != nil {
		return nil, nil, fmt.Errorf("tensors that are not frozen: %w", err)
	}
	if len(modelEntries) < len(c.entries) {
		base = joinEntries(slices.DeleteFunc(slices.Clone(c.entries), func(e headerEntry) bool {
			return isInModel(e.name)
		}))
		if base.Size() > protocol.MaxFrozenBaseSize {
			return nil, nil, protocol.Errorf(protocol.CodeTooLarge, "frozen tensors have %d bytes, limit is %d",
				base.Size(), protocol.MaxFrozenBaseSize)
		}
	}
	model, err := openEntries(modelEntries).Load()
	return model, base, err
}

// InferSchema is the function of that name for a checkpoint. From protocol version 5, frozen tensors
// become a base unless a model can hold them at little cost.
func (c *Checkpoint) InferSchema(options SchemaOptions) (_ *protocol.Schema, _ *Model, base Content, _ error) {
	c.inheritMarks(&options)
	specs := openEntries(c.entries).ListSpecs()
	isFrozen, err := options.selectFrozen(specs, func(index int) bool { return c.entries[index].isFrozen })
	if err != nil {
		return nil, nil, nil, err
	}
	options.FrozenPatterns, options.TrainedPatterns, options.entries = nil, nil, map[string]headerEntry{}
	needsBase, convertedSize := len(c.entries) > protocol.MaxTensorCount, 0.0
	for index, entry := range c.entries {
		if entry.isFrozen = isFrozen[index]; entry.isFrozen {
			convertedSize += entry.countElements() * float64(GetElementSize(&specs[index]))
			needsBase = needsBase || convertedSize > maxInlineFrozenSize || elementFormats[entry.DataType].bitCount < 8
		}
		options.entries[entry.name] = entry
	}
	needsBase = needsBase && options.Version >= protocol.Version5
	model, base, err := c.Split(func(name string) bool { return !needsBase || !options.entries[name].isFrozen })
	if err != nil {
		return nil, nil, nil, err
	}
	schema, err := InferSchema(model, options)
	if err == nil && base != nil {
		schema.FrozenBase, err = protocol.HashFrozenBase(io.NewSectionReader(base, 0, base.Size()))
		schema.FrozenBase.Architecture = (&protocol.Schema{Tensors: specs}).GetArchitecture()
		model.FrozenBase = schema.FrozenBase.Hash
	}
	return schema, model, base, err
}

// joinEntries returns the file with entries, whose header starts with members. Wider dtypes come first,
// which aligns every element.
func joinEntries(entries []headerEntry, members ...string) Content {
	file := joinedFile{parts: []*io.SectionReader{nil}, ends: []int64{0}}
	for _, entry := range slices.SortedStableFunc(slices.Values(entries), func(a, b headerEntry) int {
		return elementFormats[b.DataType].bitCount - elementFormats[a.DataType].bitCount
	}) {
		spec := protocol.TensorSpec{Name: entry.name, DataType: protocol.DataType(entry.DataType), Shape: entry.Shape}
		start, end := file.Size(), file.Size()+entry.data.Size()
		members = append(members, formatHeaderEntry(&spec, start, end))
		file.parts, file.ends = append(file.parts, entry.data), append(file.ends, end)
	}
	header := bytes.NewReader(formatHeader(members))
	file.parts[0] = io.NewSectionReader(header, 0, header.Size())
	for index := range file.ends {
		file.ends[index] += header.Size()
	}
	return file
}

// joinedFile is the concatenation of parts. ends holds the offset after each.
type joinedFile struct {
	parts []*io.SectionReader
	ends  []int64
}

func (f joinedFile) Size() int64 { return f.ends[len(f.ends)-1] }

func (f joinedFile) ReadAt(buffer []byte, offset int64) (size int, _ error) {
	for index, _ := slices.BinarySearch(f.ends, offset+1); size < len(buffer); index++ {
		if index == len(f.parts) {
			return size, io.EOF
		}
		remainingSize := f.ends[index] - offset - int64(size)
		part := buffer[size:][:min(int64(len(buffer)-size), remainingSize)]
		if count, err := f.parts[index].ReadAt(part, f.parts[index].Size()-remainingSize); count < len(part) {
			return size, fmt.Errorf("read a tensor of the checkpoint: %w", err) // An io.EOF must not end the file.
		}
		size += len(part)
	}
	return size, nil
}
