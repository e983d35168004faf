package server

import (
	"io/fs"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestLoadingCacheKeepsTheLatestSuccessfulResults(t *testing.T) {
	var cache loadingCache[int, int]
	var loadedKeys []int
	for _, key := range []int{1, 2, -1, -1, 1, 2, 3, 2, 1} {
		value, err := cache.getValue(t.Context(), key, 2, func() (int, error) {
			if loadedKeys = append(loadedKeys, key); key < 0 {
				return 0, fs.ErrNotExist
			}
			return 10 * key, nil
		})
		if value != max(0, 10*key) || (err != nil) != (key < 0) {
			t.Errorf("key %d has value %d and error %v", key, value, err)
		}
	}
	testutil.RequireEqual(t, "loaded keys", loadedKeys, []int{1, 2, -1, -1, 3, 1})
}
