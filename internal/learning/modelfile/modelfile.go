// Package modelfile reads the checkpoint that a user names on a command line, and writes frozen bases.
package modelfile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	indexSuffix  = ".index.json"
	maxIndexSize = 16 << 20
)

// shardNamePattern matches the names that Transformers, Diffusers and Accelerate give to shards.
var shardNamePattern = regexp.MustCompile(`[-_]\d+[-_]of[-_]0*([2-9]|[1-9]\d+)\.safetensors$`)

// Source is a model as a network holds it.
type Source struct {
	Schema *protocol.Schema
	Model  *tensor.Model
	// FrozenBase is the file of Schema.FrozenBase, or nil. It reads from the files of the checkpoint, which
	// the garbage collector closes.
	FrozenBase tensor.Content
}

// Read returns all tensors of the checkpoint that Open finds at path, as one model.
func Read(path string) (*tensor.Model, error) {
	checkpoint, err := Open(path)
	if err != nil {
		return nil, err
	}
	model, _, err := checkpoint.Split(func(string) bool { return true })
	return model, err
}

// ReadSource divides the checkpoint that Open finds at path into a model and a frozen base.
func ReadSource(path string, options tensor.SchemaOptions) (*Source, error) {
	checkpoint, err := Open(path)
	if err != nil {
		return nil, err
	}
	source := &Source{}
	if source.Schema, source.Model, source.FrozenBase, err = checkpoint.InferSchema(options); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return source, nil
}

// ReadForInference is ReadSource for a model that need not be trainable. Source.Schema may then be nil.
func ReadForInference(path string) (*Source, error) {
	checkpoint, err := Open(path)
	if err != nil {
		return nil, err
	}
	source, options := &Source{}, tensor.SchemaOptions{Version: protocol.LatestVersion}
	if source.Schema, source.Model, source.FrozenBase, err = checkpoint.InferSchema(options); err != nil {
		source.Model, source.FrozenBase, err = checkpoint.Split(func(string) bool { return true })
	}
	return source, err
}

// WriteFrozenBase writes the frozen base, if there is one, to its file in directory.
func (s *Source) WriteFrozenBase(directory string) error {
	if s.FrozenBase == nil {
		return nil
	}
	path := filepath.Join(directory, tensor.FormatFrozenBaseName(s.Model.FrozenBase))
	return durable.WriteAtomic(durable.OS, path, func(file io.Writer) error {
		content := io.NewSectionReader(s.FrozenBase, 0, s.FrozenBase.Size())
		return s.Schema.FrozenBase.CheckContent(io.TeeReader(content, file))
	})
}

// Open returns the checkpoint in a safetensors file, with the frozen base beside it that it may name, or in the
// shards that an index lists. It refuses a lone shard, which is a valid file by itself but lacks tensors.
func Open(path string) (_ *tensor.Checkpoint, err error) {
	paths := []string{path}
	if strings.HasSuffix(path, indexSuffix) {
		if paths, err = listShards(path); err != nil {
			return nil, err
		}
	} else if _, err := os.Stat(path); err == nil && (shardNamePattern.MatchString(path) || isListedAsShard(path)) {
		return nil, fmt.Errorf("%s is one shard of a checkpoint, and lacks the other tensors; name its *%s file",
			path, indexSuffix)
	}
	checkpoint := &tensor.Checkpoint{}
	for _, path := range paths {
		if err := addFile(path, checkpoint.AddFile); err != nil {
			return nil, err
		}
	}
	if checkpoint.FrozenBase != (protocol.Hash{}) {
		basePath := filepath.Join(filepath.Dir(path), tensor.FormatFrozenBaseName(checkpoint.FrozenBase))
		err := addFile(basePath, func(file tensor.Content) error {
			// A damaged file would otherwise become a valid base with another hash.
			hash, err := protocol.HashReader(io.NewSectionReader(file, 0, file.Size()))
			return cmp.Or(err, protocol.CheckHash("file", hash, checkpoint.FrozenBase), checkpoint.AddFrozenBase(file))
		})
		if err != nil {
			return nil, fmt.Errorf("frozen base of %s: %w", path, err)
		}
	}
	return checkpoint, nil
}

// addFile passes the file at path to add. It reads a pipe into memory.
func addFile(path string, add func(tensor.Content) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	var content tensor.Content
	if info, statErr := file.Stat(); statErr == nil && info.Mode().IsRegular() {
		content = io.NewSectionReader(file, 0, info.Size())
	} else {
		defer file.Close()
		content, err = tensor.ReadStream(file)
	}
	if err = cmp.Or(err, add(content)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// listShards returns the paths of the files that the index at path lists.
func listShards(path string) ([]string, error) {
	var index struct {
		WeightMap map[string]string `json:"weight_map"`
	}
	data, err := durable.ReadFile(durable.OS, path, maxIndexSize)
	if err != nil {
		return nil, err
	} else if json.Unmarshal(data, &index) != nil || len(index.WeightMap) == 0 {
		return nil, fmt.Errorf("%s is not the index of a sharded checkpoint, expected JSON with a weight_map", path)
	}
	paths := slices.Compact(slices.Sorted(maps.Values(index.WeightMap)))
	for shardIndex, name := range paths {
		if !filepath.IsLocal(name) {
			return nil, fmt.Errorf("%s lists the shard %q, expected a file in its directory", path, name)
		}
		paths[shardIndex] = filepath.Join(filepath.Dir(path), name)
	}
	return paths, nil
}

// isListedAsShard reports whether an index in the directory of path lists it beside other files.
func isListedAsShard(path string) bool {
	entries, _ := os.ReadDir(filepath.Dir(path)) // A directory that cannot be listed has no known index.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		if !strings.HasSuffix(entry.Name(), indexSuffix) {
			return false
		}
		paths, _ := listShards(filepath.Join(filepath.Dir(path), entry.Name())) // An invalid index lists none.
		return len(paths) > 1 && slices.Contains(paths, filepath.Clean(path))
	})
}
