package publication_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/ciderlane/fedledger/internal/aggregate"
	"github.com/ciderlane/fedledger/internal/httpapi"
	"github.com/ciderlane/fedledger/internal/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/internal/transport"
	"github.com/ciderlane/fedledger/protocol"
)

func TestStagedReplacementReachesAllStores(t *testing.T) {
	cluster := startCluster(t, teststores.Options{})
	config := testchain.NewConfig(64)
	config.Schema.Tensors[0].Shape = []uint32{30, 20}
	model := tensor.NewModel(&config.Schema)
	otherModelFile := model.Encode()
	model.Tensors[0].Floats[7] = 1
	files, err := aggregate.NewInitialFiles(&config.Schema, model.Encode())
	testutil.RequireNoError(t, err)
	entry := cluster.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *config, Model: files.Hashes}})
	underSigned := protocol.SignedProposal{Proposal: entry.Proposal.Proposal, Signatures: entry.Proposal.Signatures[1:]}
	frame := protocol.AppendFrame(nil, protocol.Encode(entry.Proposal))
	zeroHashes := protocol.SignedProposal{Proposal: protocol.Proposal{Action: protocol.Action{ReplaceModel: &protocol.ReplaceModel{}}}}

	node := cluster.Nodes[5]
	for _, test := range []struct {
		hash     protocol.Hash
		body     [][]byte
		expected protocol.ErrorCode
	}{
		{files.Hashes.Model, [][]byte{frame[:9]}, protocol.CodeTruncated},
		{files.Hashes.Model, [][]byte{protocol.AppendFrame(nil, protocol.Encode(&underSigned)), files.Model}, protocol.CodeNoQuorum},
		{protocol.Hash{}, [][]byte{protocol.AppendFrame(nil, protocol.Encode(&zeroHashes))}, protocol.CodeNoQuorum},
		{files.Hashes.Quantized, [][]byte{frame, files.Model}, protocol.CodeInvalidValue},
		{files.Hashes.Model, [][]byte{frame, otherModelFile}, protocol.CodeHashMismatch},
		{files.Hashes.Model, [][]byte{frame, files.Model, {0}}, protocol.CodeTooLarge},
		{files.Hashes.Model, [][]byte{frame, files.Model}, ""},
	} {
		if count := node.CountModelFiles(files.Hashes); count != 0 {
			t.Fatalf("store has %d files of the model after refusing it", count)
		}
		_, err := node.Send(transport.Request{
			Method: http.MethodPut, Path: httpapi.FormatModelPath(test.hash), Body: bytes.NewReader(bytes.Join(test.body, nil)),
		})
		testchain.RequireCode(t, err, test.expected)
	}

	cluster.CommitEntries(entry)
	cluster.Model = files
	cluster.WaitForModel(protocol.AllDepots) // The model is still pending.
	cluster.CloseRound()
	cluster.RunRound(cluster.NewBlobs(42, allHolderSets...))
}
