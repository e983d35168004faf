package modelsync_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// limitedDisk reports availableBytes of free space.
type limitedDisk struct {
	vfs.FS
	availableBytes uint64
}

func (d limitedDisk) GetDiskUsage(string) (pebblevfs.DiskUsage, error) {
	return pebblevfs.DiskUsage{AvailBytes: d.availableBytes, TotalBytes: 1 << 40}, nil
}

func TestStoreAttestsAModelOnlyWithItsCompleteAndDurableFrozenBase(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, config := startCluster(t, teststores.Options{}), testchain.NewConfig(64)
		baseFile := bytes.Repeat([]byte{1, 2, 3}, protocol.FrozenPieceSize/2)
		base := testutil.RequireValue(protocol.HashFrozenBase(bytes.NewReader(baseFile)))
		base.Architecture = config.Schema.GetArchitecture()
		config.Schema.FrozenBase = base
		files := testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, tensor.NewModel(&config.Schema).Encode()))
		entry := cluster.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *config, Model: files.Hashes}})
		node := cluster.Nodes[5]
		stageFile := func(hash protocol.Hash, content []byte, expected protocol.ErrorCode) {
			t.Helper()
			body := slices.Concat(protocol.AppendFrame(nil, protocol.Encode(entry.Proposal)), content)
			_, err := node.Send(httpclient.Request{
				Method: http.MethodPut, Path: httpapi.FormatModelPath(hash), Body: bytes.NewReader(body),
			})
			testchain.RequireCode(t, err, expected)
		}
		restartNode := func(wrapFS func(vfs.FS) vfs.FS) {
			node.Crash()
			node.WrapFS = wrapFS
			node.Start()
			node.WaitForLedger()
		}

		restartNode(func(fs vfs.FS) vfs.FS { return limitedDisk{fs, uint64(base.Size) - 1} })
		stageFile(base.Hash, baseFile[:1], protocol.CodeDiskFull)
		restartNode(nil)
		stageFile(base.Hash, baseFile[:len(baseFile)-1], protocol.CodeHashMismatch)
		stageFile(base.Hash, append(slices.Clone(baseFile), 0), protocol.CodeHashMismatch)
		stageFile(files.Hashes.Model, files.Model, protocol.CodeNotYetAvailable)
		stageFile(base.Hash, baseFile, "")
		restartNode(nil)
		stageFile(files.Hashes.Model, files.Model, "")
		damageBase := func(content []byte) {
			testutil.RequireNoError(t, vfs.WriteFileAtomic(node.FS, teststores.GetModelPath(base.Hash), content))
			restartNode(nil)
		}
		damageBase(baseFile[1:])
		stageFile(files.Hashes.Model, files.Model, protocol.CodeNotYetAvailable)
		damageBase(append(slices.Clone(baseFile[1:]), 0))
		stageFile(base.Hash, baseFile, "")
		restartNode(nil)
		stageFile(files.Hashes.Model, files.Model, "")
		actual := testutil.RequireValue(vfs.ReadFile(node.FS, teststores.GetModelPath(base.Hash)))
		testutil.RequireEqual(t, "hash of the base after a power loss", protocol.HashBytes(actual), base.Hash)
	})
}

func TestStalledReplaysOfAProposalHoldAtMostTwoLargeDrafts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, config := startCluster(t, teststores.Options{}), testchain.NewConfig(64)
		baseFile := make([]byte, 66<<20)
		base := testutil.RequireValue(protocol.HashFrozenBase(bytes.NewReader(baseFile)))
		base.Architecture, config.Schema.FrozenBase = config.Schema.GetArchitecture(), base
		files := testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, tensor.NewModel(&config.Schema).Encode()))
		entry := cluster.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *config, Model: files.Hashes}})
		frame, node := protocol.AppendFrame(nil, protocol.Encode(entry.Proposal)), cluster.Nodes[5]
		for _, expectedCount := range []int{1, 2, 2, 2} {
			remainder, sender := io.Pipe()
			defer sender.Close()
			go func() {
				body := io.MultiReader(bytes.NewReader(frame), bytes.NewReader(baseFile[1:]), remainder)
				_, _ = node.Send(httpclient.Request{Method: http.MethodPut, Path: httpapi.FormatModelPath(base.Hash), Body: body})
			}()
			time.Sleep(100 * time.Millisecond)
			drafts := testutil.RequireValue(node.FS.List(teststores.ModelDirectory + "/drafts"))
			testutil.RequireEqual(t, "draft count", len(drafts), expectedCount)
		}
	})
}
