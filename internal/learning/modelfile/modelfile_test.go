package modelfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestReadRefusesPartsOfShardedCheckpoints(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"model.safetensors.index.json":  `{"weight_map": {"a": "encoder.safetensors", "b": "head.safetensors"}}`,
		"single.safetensors.index.json": `{"weight_map": {"a": "single.safetensors", "b": "single.safetensors"}}`,
		"unrelated.index.json":          `[`,
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	if _, err := Read(filepath.Join(directory, "model.safetensors.index.json")); err == nil ||
		!strings.Contains(err.Error(), "index of a sharded checkpoint") {
		t.Errorf("the index gives the error %v, expected one that names it", err)
	}
	for name, isShard := range map[string]bool{
		"model-00001-of-00002.safetensors": true, "model-00010-of-00010.safetensors": true, "encoder.safetensors": true,
		"model-00001-of-00001.safetensors": false, "single.safetensors": false, "model.safetensors": false,
	} {
		path := filepath.Join(directory, name)
		testutil.RequireNoError(t, os.WriteFile(path, crowding.NewInitialModel(0).Encode(), 0o600))
		if _, err := Read(path); isShard != (err != nil) || isShard && !strings.Contains(err.Error(), "one shard") {
			t.Errorf("%s gives the error %v, expected the refusal of a shard: %v", name, err, isShard)
		}
	}
}
