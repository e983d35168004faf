package store_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// overdueFixture has two stores per depot. The task overdue awaits blobs[0] of round 2, which no store has.
type overdueFixture struct {
	*teststores.Cluster
	overdue, healthy *teststores.Cluster
	blobs            []teststores.Blob
}

// runWithOverdueTask calls test once with the default task overdue, and once with another task overdue.
func runWithOverdueTask(t *testing.T, test func(*testing.T, *overdueFixture)) {
	for overdueIndex := range 2 {
		t.Run(fmt.Sprint("task ", overdueIndex), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				base := teststores.NewCluster(t, teststores.Options{
					StoresPerDepot: 2, Retention: protocol.Retention{BlobRounds: 2, ModelRounds: 2},
					ChangeConfig: func(config *protocol.Config) { config.Parameters.SampleSize = taskSampleSize },
				})
				base.StartDepots(testcommittee.AllDepots)
				tasks := []*teststores.Cluster{base, base.AddTask("other", 3000)}
				teststores.RunTaskRound(2, taskHolderSets, base)
				base.CloseRound() // The task is idle in its first round.
				f := &overdueFixture{Cluster: base, overdue: tasks[overdueIndex], healthy: tasks[1-overdueIndex]}
				f.blobs = f.overdue.NewBlobs(10, taskHolderSets...)
				f.StoreBlobs(testcommittee.AllDepots, f.blobs[1:])
				f.overdue.CommitBlobs(f.blobs)
				f.runHealthyRounds(1)
				f.overdue.ComputeModel()
				f.Append(f.Chain.GetSnapshot().Header.Time + 9000) // The aggregation timeout passes.
				f.Publish()
				test(t, f)
			})
		})
	}
}

func (f *overdueFixture) runHealthyRounds(count int) {
	for range count {
		teststores.RunTaskRound(4, taskHolderSets, f.healthy)
	}
}

// waitForOverdueBlobs waits until the responsible store of each holder has each of blobs.
func (f *overdueFixture) waitForOverdueBlobs(t *testing.T, blobs []teststores.Blob) {
	t.Helper()
	for _, blob := range blobs {
		for depotIndex := range blob.Holders.All() {
			testutil.WaitUntil(t, fmt.Sprint("depot ", depotIndex, " has a blob of the overdue task"), func() bool {
				time.Sleep(100 * time.Millisecond)
				return f.RankNodes(depotIndex, blob)[0].HasBlob(blob)
			})
		}
	}
}

// recoverOverdueTask restores the missing blob, and requires that both tasks then finish a round.
func (f *overdueFixture) recoverOverdueTask(t *testing.T) {
	t.Helper()
	f.waitForOverdueBlobs(t, f.blobs[1:])
	f.StopDepots(1)
	f.StoreBlobs(1, f.blobs[:1])
	f.StartDepots(1)
	f.CommitEntries(f.overdue.WaitForCertificate())
	f.runHealthyRounds(1)
	f.waitForOverdueBlobs(t, f.blobs)
	f.runBothTasks(t)
}

func (f *overdueFixture) runBothTasks(t *testing.T) {
	t.Helper()
	blobs := teststores.RunTaskRound(4, taskHolderSets, f.overdue, f.healthy)
	testutil.RequireEqual(t, "update counts", fmt.Sprint(len(blobs[0]), len(blobs[1])), "4 4")
}

func TestOverdueTaskSurvivesTheReplacementOfAllItsHolders(t *testing.T) {
	runWithOverdueTask(t, func(t *testing.T, f *overdueFixture) {
		for depotIndex := range (taskHolderSets[0] | taskHolderSets[1]).All() {
			rotation, key := f.SignStoreKeyRotation(depotIndex)
			f.CommitEntries(rotation)
			f.runHealthyRounds(1)
			f.healthy.WaitForModel(testcommittee.AllDepots)
			depots := protocol.DepotSet(0).Add(depotIndex)
			f.StopDepots(depots)
			f.StoreKeys[depotIndex] = key
			f.AcceptedStoreKeys.Store(f.Chain.GetSnapshot().StoreKeys)
			for _, node := range f.ListNodes(depots) {
				node.FS = crashfs.New()
			}
			f.StartDepots(depots)
			f.waitForOverdueBlobs(t, f.blobs[1:])
		}
		f.recoverOverdueTask(t)
	})
}

func TestHandoverCompletesWhileATaskIsOverdue(t *testing.T) {
	runWithOverdueTask(t, func(t *testing.T, f *overdueFixture) {
		baseModel := f.overdue.Task.GetView().State.Round.BaseModel
		f.CommitEntries(f.SignProposal(protocol.Action{
			SetEndpoints: &protocol.SetEndpoints{Endpoints: teststores.NewEndpoints(0, 0)},
		}))
		f.runHealthyRounds(1)
		leftoverPath := teststores.GetModelPath(f.healthy.Model.Hashes.Model)
		f.runHealthyRounds(4)
		f.waitForOverdueBlobs(t, f.blobs[1:])
		testutil.WaitUntil(t, "the handover is complete", func() bool {
			time.Sleep(100 * time.Millisecond)
			return f.Nodes[0].Daemon.GetStatus().Handover.IsComplete
		})
		for _, blob := range f.blobs[1:] {
			testutil.RequireEqual(t, "presence of a blob", f.Nodes[0].HasBlob(blob), blob.Holders.Contains(0))
		}
		testutil.RequireEqual(t, "files of the base model", f.Nodes[0].CountModelFiles(baseModel), 3)
		// Scrubbing deletes an expired file that a power loss has brought back.
		testutil.RequireNoError(t, vfs.WriteFileAtomic(f.Nodes[0].FS, leftoverPath, nil))
		isDeleted := testutil.PollUntil(time.Second, func() bool {
			_, err := f.Nodes[0].FS.Stat(leftoverPath)
			return err != nil
		})
		testutil.RequireEqual(t, "deletion of the leftover model file", isDeleted, true)
		f.Nodes[1].Stop()
		f.recoverOverdueTask(t)
	})
}

func TestLostModelOfOneTaskStopsNoOther(t *testing.T) {
	runWithOverdueTask(t, func(t *testing.T, f *overdueFixture) {
		f.recoverOverdueTask(t)
		f.overdue.WaitForModel(testcommittee.AllDepots)
		f.StopDepots(testcommittee.AllDepots)
		for _, node := range f.Nodes {
			for _, result := range f.Results {
				if view := result.Snapshot.SelectTask(f.overdue.Task.Task); view != nil {
					testutil.RequireNoError(t, node.FS.RemoveAll(teststores.GetModelPath(view.State.Round.BaseModel.Optimizer)))
				}
			}
			testutil.RequireNoError(t, node.FS.RemoveAll("initial.safetensors"))
		}
		f.StartDepots(testcommittee.AllDepots)
		blobs := teststores.RunTaskRound(4, taskHolderSets, f.healthy)[0]
		f.runHealthyRounds(4)
		waitForBlobs(t, f.Cluster, "the blobs of the healthy task expire", false, blobs)
		for _, node := range f.Nodes {
			testutil.WaitUntil(t, "the store reports the loss, and is ready", func() bool {
				time.Sleep(time.Second)
				status := node.Daemon.GetStatus()
				return status.LostModelFileCount > 0 && !status.IsCatchingUp
			})
		}
	})
}
