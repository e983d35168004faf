package modelsync_test

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/store/modelfiles"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestStagedReplacementReachesAllStores(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, teststores.Options{})
		config := testchain.NewConfig(64)
		config.Schema.Tensors[0].Shape = []uint32{30, 20}
		model := tensor.NewModel(&config.Schema)
		otherModelFile := model.Encode()
		model.Tensors[0].Floats[7] = 1
		files, err := aggregate.NewInitialFiles(&config.Schema, model.Encode())
		testutil.RequireNoError(t, err)
		entry := cluster.SignProposal(protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *config, Model: files.Hashes}})
		underSigned := protocol.SignedProposal{Proposal: entry.Proposal.Proposal, Signatures: entry.Proposal.Signatures[:testcommittee.WeakQuorum-1]}
		frame := protocol.AppendFrame(nil, protocol.Encode(&protocol.SignedProposal{Proposal: entry.Proposal.Proposal, Signatures: entry.Proposal.Signatures[:testcommittee.WeakQuorum]}))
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
			{files.Hashes.Model, [][]byte{frame}, protocol.CodeNotYetAvailable},
			{files.Hashes.Model, [][]byte{frame, otherModelFile}, protocol.CodeHashMismatch},
			{files.Hashes.Model, [][]byte{frame, files.Model, {0}}, protocol.CodeTooLarge},
			{files.Hashes.Model, [][]byte{frame, files.Model}, ""},
		} {
			if count := node.CountModelFiles(files.Hashes); count != 0 {
				t.Fatalf("store has %d files of the model after refusing it", count)
			}
			_, err := node.Send(httpclient.Request{
				Method: http.MethodPut, Path: httpapi.FormatModelPath(test.hash), Body: bytes.NewReader(bytes.Join(test.body, nil)),
			})
			testchain.RequireCode(t, err, test.expected)
		}

		cluster.CommitEntries(entry)
		cluster.Model = files
		cluster.WaitForModel(testcommittee.AllDepots) // The model is still pending.
		cluster.CloseRound()
		cluster.RunRound(cluster.NewBlobs(42, allHolderSets...))
	})
}

func TestProposalReachesNoStoreUntilFiveDepotsHoldItsModel(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := teststores.NewCluster(t, teststores.Options{})
		var maxSignatureCount atomic.Int32
		cluster.Nodes[6].WrapHandler = func(honest http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodPut {
					honest.ServeHTTP(writer, request)
				} else if frame, err := protocol.ReadFrame(request.Body, protocol.MaxProposalSize); err == nil { // It claims a success.
					maxSignatureCount.Store(int32(len(testutil.RequireValue(protocol.Decode[protocol.SignedProposal](frame)).Signatures)))
				}
			})
		}
		startDepots := func(depots protocol.DepotSet) {
			cluster.StartDepots(depots)
			cluster.WaitForModel(depots)
			for _, node := range cluster.ListNodes(depots) {
				testutil.WaitUntil(t, "the store has a head", func() bool { return node.Daemon.GetStatus().CheckpointSize > 0 })
			}
		}
		startDepots(0b1001111)
		operator := testutil.RequireValue(client.Open(cluster.Network.Network, client.Options{DialContext: cluster.Stack.Dial}))
		defer operator.Close()
		config := cluster.Chain.GetSnapshot().Config
		model := tensor.NewModel(&config.Schema)
		model.Tensors[0].Floats[7] = 1
		files := testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, model.Encode()))
		submit := func(action protocol.Action, modelFile []byte) error {
			signed := cluster.SignProposal(action).Proposal
			if signed.Attestations = nil; modelFile != nil {
				testutil.RequireValue(operator.StageModel(t.Context(), signed, modelFile))
			}
			return operator.SubmitProposal(t.Context(), signed)
		}
		replacement := protocol.Action{ReplaceModel: &protocol.ReplaceModel{Config: *config, Model: files.Hashes}}
		if submit(replacement, files.Model) == nil || maxSignatureCount.Load() != testcommittee.WeakQuorum {
			t.Fatalf("four holders sufficed, or the hostile store saw %d signatures, expected 3", maxSignatureCount.Load())
		}
		startDepots(testcommittee.AllDepots)
		if submit(protocol.Action{RollBackModel: &protocol.RollBack{Model: testchain.DeriveModel(9), Schema: protocol.HashValue(&config.Schema)}}, nil) == nil {
			t.Fatal("a rollback to files that nobody holds was submitted")
		}
		testutil.RequireEqual(t, "number of submitted entries", len(cluster.ListSubmissions(0)), 0)
		testutil.RequireNoError(t, submit(replacement, files.Model))
		testutil.WaitUntil(t, "a validator has the proposal", func() bool { return len(cluster.ListSubmissions(0)) > 0 })
		cluster.Nodes[0].Crash()
		reopened := testutil.RequireValue(modelfiles.Open(cluster.Nodes[0].FS, teststores.ModelDirectory, 0, nil))
		testutil.RequireEqual(t, "pinned model after a crash", reopened.ListPins(0, 1)[0].Model, files.Hashes)
		testutil.RequireEqual(t, "number of pins after the commit", len(reopened.ListPins(1, 1)), 0)
		cluster.CommitEntries(cluster.ListSubmissions(0)[0])
		testutil.RequireEqual(t, "pending model", cluster.Chain.GetSnapshot().PendingModel, &files.Hashes)
	})
}
