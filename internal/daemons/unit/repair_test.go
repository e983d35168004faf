package unit

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestDamagedFilesAreRepaired(t *testing.T) {
	for damageName, damageFile := range map[string]func([]byte) []byte{
		"empty":       func([]byte) []byte { return nil },
		"flipped bit": func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		"version":     func(data []byte) []byte { data[len(`{"version":`)] ^= 2; return data },
	} {
		for _, names := range []string{
			"checkpoint.cbor", "checkpoint.cbor checkpoint.backup.cbor", "unit.json", "unit.json unit.backup.json",
			"fedledger.json", modelFileName, modelFileName + " " + pinnedModelFileName, "receipts/1.json",
		} {
			t.Run(damageName+" "+names, func(t *testing.T) {
				runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
					readFile := func(name string) []byte { return testutil.RequireValue(vfs.ReadFile(u.fs, "/unit/"+name)) }
					u.config.PinnedRound = new(uint64(0))
					u.startDaemon()
					u.waitForLog(`"model installed"`)
					u.stop()
					model, marker, usedBytes := readFile(modelFileName), readFile("fedledger.json"), u.readStatus().Usage.Bytes
					for name := range strings.FieldsSeq(names) {
						testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, "/unit/"+name, damageFile(readFile(name))))
					}
					if !strings.Contains(names, " ") { // The pinned model may have expired at the stores.
						u.setFaults(mockstore.RefuseWith(protocol.CodeExpired).RestrictTo("/v1/models/" + protocol.HashBytes(model).String()))
						testutil.RequireEqual(t, "used bytes", u.readStatus().Usage.Bytes, usedBytes)
					}

					u.startDaemon()
					u.waitUntil("the model and the receipt", func() bool {
						receipt, err := client.ParseReceipt(readFile("receipts/1.json"))
						return err == nil && client.VerifyReceipt(u.network.Network, receipt) == nil && bytes.Equal(readFile(modelFileName), model)
					})
					u.network.FinishRounds(1)
					u.waitForLog(`"update saved" round=2`)
					u.stop()
					testutil.RequireEqual(t, "marker", string(readFile("fedledger.json")), string(marker))
					testutil.RequireEqual(t, "state", string(readFile("unit.json")), string(readFile("unit.backup.json")))
					testutil.RequireEqual(t, "recorded model", u.readStatus().Model.FileHash, protocol.HashBytes(model))
				})
			})
		}
	}
}

func TestNoFlippedBitOfPendingUpdatePreventsAStart(t *testing.T) {
	files := &directory{fs: crashfs.New(), path: "/"}
	update := client.NewUpdate(protocol.Hash{}, testchain.DeriveKey("unit", 0), &protocol.Round{Number: 1}, []byte("blob"), 1)
	testutil.RequireNoError(t, files.writePendingUpdate(update))
	intact := testutil.RequireValue(files.ReadFile(pendingFileName))
	for bitIndex := range 8 * len(intact) {
		data := bytes.Clone(intact)
		data[bitIndex/8] ^= 1 << (bitIndex % 8)
		testutil.RequireNoError(t, files.WriteFile(pendingFileName, data))
		testutil.RequireNoError(t, files.checkPendingVersion(protocol.Hash{}))
	}
}

func TestOtherUsersCanReadTheModel(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		root := t.TempDir()
		u.config.Directory, u.config.ModelPath = filepath.Join(root, "data"), filepath.Join(root, "data/models/current")
		testutil.RequireNoError(t, os.Chmod(root, 0o750))
		daemon := testutil.RequireValue(New(u.config))
		testutil.RequireNoError(t, os.WriteFile(u.config.ModelPath, nil, 0o600))
		testutil.RunUntilCleanup(t, daemon.Run)
		u.waitForLog(`"model installed"`)
		for path, expected := range map[string]os.FileMode{".": 0o750, "data": 0o711, "data/models": 0o711, "data/models/current": 0o644, "data/receipts": 0o700} {
			testutil.RequireEqual(t, "mode of "+path, testutil.RequireValue(os.Stat(filepath.Join(root, path))).Mode().Perm(), expected)
		}
	})
}

func TestDamagedVersionOfBothCheckpointsPreventsNoStart(t *testing.T) {
	flipVersion := func(data []byte) []byte { data[1] ^= 2; return data }
	empty := func([]byte) []byte { return nil }
	garbage := func([]byte) []byte { return []byte("\x9f\x12 no CBOR") }
	for name, changes := range map[string][2]func([]byte) []byte{
		"both versions": {flipVersion, flipVersion}, "version and empty": {flipVersion, empty}, "garbage": {garbage, garbage},
		"version and missing": {flipVersion, nil}, "missing and version": {nil, flipVersion},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
				u.startDaemon()
				u.runUntil(0)
				u.stop()
				for index, path := range []string{"/unit/checkpoint.cbor", "/unit/checkpoint.backup.cbor"} {
					if changes[index] == nil {
						testutil.RequireNoError(t, u.fs.Remove(path))
						continue
					}
					testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, path, changes[index](testutil.RequireValue(vfs.ReadFile(u.fs, path)))))
				}
				u.startDaemon()
				u.network.FinishRounds(1)
				u.waitForLog(`"update saved" round=2`)
			})
		})
	}
}

func TestCheckpointsOfALaterReleaseAreRefused(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		u.startDaemon()
		u.stop()
		for _, path := range []string{"/unit/checkpoint.cbor", "/unit/checkpoint.backup.cbor"} {
			testutil.RequireNoError(t, vfs.WriteFileAtomic(u.fs, path, protocol.Encode([]any{5, "another", "layout"})))
		}
		_, err := New(u.config)
		testutil.RequireEqual(t, "newer version", protocol.GetNewerVersion(err), 5)
	})
}
