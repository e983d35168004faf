//go:build external

package e2e

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestExternalCacheServesPatches(t *testing.T) {
	const readerCount = 5
	site := readRepositoryFile(t, "deploy/nginx.conf")
	n := startOperatedNetwork(t, smallNetwork)
	reader := n.openClient(client.Options{Mirrors: []string{"http://" + n.startCache(site)}})
	// Without a fleet, every round is void and keeps its base model.
	file := testutil.RequireValue(reader.Sync(n.ctx)).View.GetQuantizedFile()
	content := testutil.RequireValue(reader.GetModel(n.ctx, file))
	file.Base = client.NewPatchBase(&n.genesis.Genesis.Config.Schema, content)
	startBytes := reader.GetTraffic().ReceivedBytes
	for range readerCount {
		testutil.RequireValue(reader.GetModel(n.ctx, file))
	}
	if size := int(reader.GetTraffic().ReceivedBytes-startBytes) / readerCount; size > len(content)/2 {
		t.Errorf("a download took %d bytes, expected a patch far below %d", size, len(content))
	}
	testutil.WaitUntil(t, "nginx logs a cache hit for each patch but the first", func() bool {
		return strings.Count(runProgram(t, "cat", "access.log"), httpapi.FormatPatchPath(file.Hash, file.Base.GetHash(), 0)+" -") == readerCount-1
	})
}
