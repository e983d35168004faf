package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestOneDamagedStateFileIsRepairedAndTwoAreRefused(t *testing.T) {
	mockstore.RunInVirtualTime(t, mockstore.Options{}, func(t *testing.T, network *mockstore.Network) {
		options := client.Options{StateDirectory: t.TempDir()}
		paths := []string{filepath.Join(options.StateDirectory, "checkpoint.cbor"), filepath.Join(options.StateDirectory, "checkpoint.backup.cbor")}
		testutil.RequireNoError(t, openSyncedClient(t, network, options).Close())
		older := testutil.RequireValue(os.ReadFile(paths[0]))
		network.FinishRounds(1)
		testutil.RequireNoError(t, openSyncedClient(t, network, options).Close())
		intact := testutil.RequireValue(os.ReadFile(paths[0]))
		damagedFiles := [][]byte{{}}
		for offset := 1; offset < len(intact); offset += 61 {
			damaged := bytes.Clone(intact)
			damaged[offset] ^= 2
			damagedFiles = append(damagedFiles, damaged)
		}

		for _, content := range append(damagedFiles, older) {
			for _, path := range paths {
				testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
				c := openClient(t, network, options)
				testutil.RequireEqual(t, "height", c.GetView().GetHeight(), network.GetHead().Last.Header.Height)
				testutil.RequireEqual(t, "repair of "+path, bytes.Equal(testutil.RequireValue(os.ReadFile(path)), intact), true)
				testutil.RequireNoError(t, c.Close())
			}
		}
		for index, content := range damagedFiles {
			for _, path := range paths {
				testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
			}
			if _, err := client.Open(network.Network, options); err == nil || !strings.Contains(err.Error(), paths[0]) {
				t.Fatalf("error for damaged file %d is %v, expected one that names %s", index, err, paths[0])
			}
		}

		options.ResetDamagedState = true
		c := openClient(t, network, options)
		for _, store := range network.Stores[2:] {
			store.Stop()
		}
		_, err := c.Sync(newContext(t))
		requireClass(t, err, client.ErrUnavailable)
		testutil.RequireNoError(t, c.Close())
	})
}
