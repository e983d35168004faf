// Package modelfile reads the model that a user names on a command line.
package modelfile

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/platform/durable"
)

const (
	indexSuffix  = ".index.json"
	maxIndexSize = 16 << 20
	shardRemedy  = `save the whole model as one safetensors file, as with save_pretrained(..., max_shard_size="100GB")`
)

// shardNamePattern matches the names that Transformers, Diffusers and Accelerate give to shards.
var shardNamePattern = regexp.MustCompile(`[-_]\d+[-_]of[-_]0*([2-9]|[1-9]\d+)\.safetensors$`)

// Read returns the model in the safetensors file at path. It refuses a part of a sharded
// checkpoint, which is a valid file by itself but lacks tensors.
func Read(path string) (*tensor.Model, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if strings.HasSuffix(path, indexSuffix) {
		return nil, fmt.Errorf("%s is the index of a sharded checkpoint; %s", path, shardRemedy)
	}
	if shardNamePattern.MatchString(path) || isListedAsShard(path) {
		return nil, fmt.Errorf("%s is one shard of a checkpoint, and lacks the tensors of the others; %s", path, shardRemedy)
	}
	model, err := tensor.Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return model, nil
}

// isListedAsShard reports whether an index in the directory of path lists it beside other files.
func isListedAsShard(path string) bool {
	directory, name := filepath.Dir(path), filepath.Base(path)
	entries, _ := os.ReadDir(directory) // A directory that cannot be listed has no known index.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		if !strings.HasSuffix(entry.Name(), indexSuffix) {
			return false
		}
		var index struct {
			WeightMap map[string]string `json:"weight_map"`
		}
		data, err := durable.ReadFile(durable.OS, filepath.Join(directory, entry.Name()), maxIndexSize)
		if err != nil || json.Unmarshal(data, &index) != nil {
			return false
		}
		shardNames := slices.Compact(slices.Sorted(maps.Values(index.WeightMap)))
		return len(shardNames) > 1 && slices.Contains(shardNames, name)
	})
}
