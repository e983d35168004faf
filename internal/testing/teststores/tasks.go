package teststores

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// ForkTask returns a cluster with the same stores and ledger, whose Model and methods on rounds concern the task with name.
func (c *Cluster) ForkTask(name protocol.TaskName, model *aggregate.Files) *Cluster {
	forked := *c
	forked.Task, forked.Model, forked.includedBlobs = c.SelectTask(name), model, nil
	return &forked
}

// AddTask stages a new model of valueCount values at the running stores, and commits the proposal that adds it as the
// task with name. The task starts with the next round, and has the other settings of the task of c.
func (c *Cluster) AddTask(name protocol.TaskName, valueCount uint32) *Cluster {
	c.test.Helper()
	config := *c.Task.GetView().Config
	config.Schema.Tensors = slices.Clone(config.Schema.Tensors)
	config.Schema.Tensors[0].Shape = []uint32{valueCount}
	model := testutil.RequireValue(aggregate.NewInitialFiles(&config.Schema, tensor.NewModel(&config.Schema).Encode()))
	entry := c.SignAddTask(name, protocol.AddTask{Config: config, Model: model.Hashes})
	testutil.RequireNoError(c.test, c.StageModel(entry.Proposal, model.Model))
	c.CommitEntries(entry)
	return c.ForkTask(name, model)
}

// StageModel sends signed and modelFile, which may be nil, to the running stores. It fails unless each attests
// the model.
func (c *Cluster) StageModel(signed *protocol.SignedProposal, modelFile []byte) error {
	frame := protocol.AppendFrame(nil, protocol.Encode(&protocol.SignedProposal{Proposal: signed.Proposal, Signatures: signed.Signatures}))
	for _, node := range c.Nodes {
		if node.Daemon == nil {
			continue
		}
		node.WaitForLedger()
		body, err := node.Send(httpclient.Request{
			Method: http.MethodPut, Path: httpapi.FormatModelPath(signed.Proposal.Action.GetInstalledModel().Model),
			Body: bytes.NewReader(slices.Concat(frame, modelFile)), ContentLength: int64(len(frame) + len(modelFile)),
		})
		if err != nil {
			return err
		}
		signature := testutil.RequireValue(protocol.Decode[protocol.Signature](body))
		if !c.StoreKeys[node.DepotIndex].GetPublicKey().Verify(signed.Proposal.BuildStagingMessage(c.Network.Network.ID), *signature) {
			return fmt.Errorf("attestation of depot %d is invalid", node.DepotIndex)
		}
	}
	return nil
}

// WaitForLedger waits until the running store has the last block.
func (n *Node) WaitForLedger() {
	testutil.WaitUntil(n.cluster.test, n.Store.Address+" has the last block", func() bool {
		return n.Daemon.GetStatus().Height == n.cluster.Chain.GetSnapshot().Header.Height
	})
}

// RunTaskRound stores and commits updateCount updates of each of tasks that is open, closes the round, and commits
// the certificates of the stores. It returns the blobs of each of tasks.
func RunTaskRound(updateCount int, holderSets []protocol.DepotSet, tasks ...*Cluster) (blobs [][]Blob) {
	blobs = make([][]Blob, len(tasks))
	for index, task := range tasks {
		if task.Task.GetView().State.Round.Phase == protocol.PhaseOpen {
			blobs[index] = task.NewBlobs(updateCount, holderSets...)
			task.StoreBlobs(testcommittee.AllDepots, blobs[index])
			task.CommitBlobs(blobs[index])
		}
	}
	tasks[0].AppendCutoff()
	tasks[0].Publish()
	for index, task := range tasks {
		if blobs[index] != nil {
			task.ComputeModel()
			task.CommitEntries(task.WaitForCertificate())
		}
	}
	return blobs
}
