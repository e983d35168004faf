package store_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/query"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/internal/testing/testupload"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const taskSampleSize = 12

var taskHolderSets = teststores.ListHolderSets(testcommittee.AllDepots, testcommittee.Quorum)[:2]

// runWithTasks calls test in the first round of the default task and of the task "wide", whose blobs are larger.
func runWithTasks(t *testing.T, retention protocol.Retention, test func(t *testing.T, base, wide *teststores.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		base := teststores.NewCluster(t, teststores.Options{Retention: retention, ChangeConfig: func(config *protocol.Config) {
			config.Parameters.SampleSize = taskSampleSize
		}})
		base.StartDepots(testcommittee.AllDepots)
		wide := base.AddTask("wide", 100_000)
		teststores.RunTaskRound(2, taskHolderSets, base)
		teststores.RunTaskRound(2, taskHolderSets, base) // The task is idle in its first round.
		test(t, base, wide)
	})
}

func uploadTaskBlob(task *teststores.Cluster, blob teststores.Blob, edit func(*protocol.Envelope)) error {
	envelope, node := blob.Entry.Update.Envelope.Envelope, task.Nodes[0]
	edit(&envelope)
	key := task.UnitKeys[slices.IndexFunc(task.UnitKeys, func(key *protocol.PrivateKey) bool { return key.GetPublicKey() == envelope.Unit })]
	networkID := task.Network.Network.ID
	node.WaitForLedger()
	authorization := protocol.AuthorizeUpload(networkID, key, protocol.SignEnvelope(networkID, key, envelope), task.StoreKeys[0].GetPublicKey())
	_, err := node.Send(testupload.BuildRequest(authorization, blob.Data))
	return err
}

func fetchTaskBlob(node *teststores.Node, blob teststores.Blob) ([]byte, error) {
	node.WaitForLedger()
	return node.Send(httpclient.Request{Path: httpapi.FormatBlobPath(blob.Key.Round, blob.Key.Unit)})
}

// waitForBlobs waits until every holder has each of blobs, or until no store has one.
func waitForBlobs(t *testing.T, cluster *teststores.Cluster, description string, isPresent bool, blobs ...[]teststores.Blob) {
	t.Helper()
	testutil.WaitUntil(t, description, func() bool {
		time.Sleep(100 * time.Millisecond)
		return !slices.ContainsFunc(slices.Concat(blobs...), func(blob teststores.Blob) bool {
			return slices.ContainsFunc(cluster.ListNodes(blob.Holders), func(node *teststores.Node) bool { return node.HasBlob(blob) != isPresent })
		})
	})
}

func fetchExplorerValue[Value any](t *testing.T, node *teststores.Node, path string) (value Value) {
	t.Helper()
	node.WaitForLedger()
	body := testutil.RequireValue(node.Send(httpclient.Request{Path: httpapi.PathExplorerPrefix + path}))
	testutil.RequireNoError(t, json.Unmarshal(body, &value))
	return value
}

// uploadTaskRound saves four updates of each of tasks through the write path, and finishes the round.
func uploadTaskRound(t *testing.T, tasks ...*teststores.Cluster) (blobs [][]teststores.Blob) {
	t.Helper()
	for _, task := range tasks {
		blobs = append(blobs, task.NewBlobs(4, taskHolderSets...))
	}
	for blobIndex := range 4 { // The sizes alternate.
		for taskIndex, task := range tasks {
			blob := &blobs[taskIndex][blobIndex]
			testutil.RequireNoError(t, uploadTaskBlob(task, *blob, func(*protocol.Envelope) {}))
			testutil.WaitUntil(t, "the store submits the update", func() bool {
				return slices.ContainsFunc(task.ListSubmissions(0), func(entry protocol.Entry) bool {
					if entry.Update == nil || blobfiles.NewEnvelopeKey(&entry.Update.Envelope.Envelope) != blob.Key {
						return false
					}
					blob.Entry, blob.Holders = entry, entry.Update.Attestations.Signers
					return true
				})
			})
			task.CommitBlobs([]teststores.Blob{*blob})
		}
	}
	tasks[0].AppendCutoff()
	tasks[0].Publish()
	for _, task := range tasks {
		task.ComputeModel()
		task.CommitEntries(task.WaitForCertificate())
	}
	return blobs
}

func TestUploadsOfTwoTasksBecomeTheirModels(t *testing.T) {
	runWithTasks(t, protocol.Retention{}, func(t *testing.T, base, wide *teststores.Cluster) {
		baseBlob, wideBlob := base.NewBlob(5, taskHolderSets[0], 1), wide.NewBlob(5, taskHolderSets[0], 1)
		if err := uploadTaskBlob(base, baseBlob, func(envelope *protocol.Envelope) {
			envelope.Task, envelope.BaseModel = "wide", wide.Model.Hashes.Model
		}); protocol.GetErrorCode(err) != protocol.CodeNotSampled {
			t.Errorf("upload for the task of another unit gives %v, expected %s", err, protocol.CodeNotSampled)
		}
		wideBlob.Data = baseBlob.Data
		testutil.RequireEqual(t, "code for the size of another task",
			protocol.GetErrorCode(uploadTaskBlob(wide, wideBlob, func(*protocol.Envelope) {})), protocol.CodeSizeMismatch)

		blobs := uploadTaskRound(t, base, wide)
		packNames := testutil.RequireValue(base.Nodes[0].FS.List(teststores.BlobDirectory + "/3"))
		if len(packNames) > 3 { // Each size has a pack, and the round an index.
			t.Errorf("round 3 has the files %v, expected at most 3", packNames)
		}
		for _, node := range base.Nodes {
			node.Crash()
			node.Start()
		}
		blobs = append(blobs, uploadTaskRound(t, base, wide)...)
		for _, blob := range slices.Concat(blobs...) {
			if !bytes.Equal(testutil.RequireValue(fetchTaskBlob(base.Nodes[6], blob)), blob.Data) {
				t.Errorf("store serves other content for blob %v", blob.Key)
			}
		}
		waitForBlobs(t, base, "the holders keep the blobs of both tasks", true, blobs...)
		for _, task := range []*teststores.Cluster{base, wide} {
			task.WaitForModel(testcommittee.AllDepots)
			name, node := task.Task.Task, task.Nodes[3]
			model := testutil.RequireValue(node.Send(httpclient.Request{Path: httpapi.FormatModelPath(task.Model.Hashes.Model)}))
			testutil.RequireEqual(t, "served model", protocol.HashBytes(model), task.Model.Hashes.Model)
			body := testutil.RequireValue(node.Send(httpclient.Request{Path: "/v1/tasks/" + name.String() + "/rounds/4"}))
			testutil.RequireEqual(t, "summary of round 4", protocol.HashBytes(body), task.Task.GetView().State.LastSummary)
			body = testutil.RequireValue(node.Send(httpclient.Request{Path: httpapi.FormatTaskPath(name, "/v1/summaries/2/4")}))
			summaries := *testutil.RequireValue(protocol.Decode[[]protocol.Summary](body))
			testutil.RequireEqual(t, "last listed summary", protocol.HashValue(&summaries[1]), task.Task.GetView().State.LastSummary)
		}
		for path, expected := range map[string]protocol.ErrorCode{
			"/v1/tasks/other/rounds/1": protocol.CodeNotYetAvailable, "/v1/tasks/wide/rounds/5": protocol.CodeNotYetAvailable,
			"/v1/tasks/Wide/rounds/1": protocol.CodeInvalidValue, "/v1/tasks/%3Cb%3E/fleet": protocol.CodeInvalidValue,
			"/v1/explorer/overview?task=other": protocol.CodeNotFound, "/v1/explorer/rounds.csv?task=%00": protocol.CodeInvalidValue,
		} {
			_, err := base.Nodes[0].Send(httpclient.Request{Path: path})
			testutil.RequireEqual(t, "code of "+path, protocol.GetErrorCode(err), expected)
		}
	})
}

func TestTaskWithLostBlobsDelaysNoOtherAndLosesNoUpdate(t *testing.T) {
	for _, overdueIndex := range []int{0, 1} {
		t.Run(fmt.Sprint("task ", overdueIndex), func(t *testing.T) {
			runWithTasks(t, protocol.Retention{BlobRounds: 2, ModelRounds: 2}, func(t *testing.T, base, wide *teststores.Cluster) {
				tasks := []*teststores.Cluster{base, wide}
				overdue, healthy := tasks[overdueIndex], tasks[1-overdueIndex]
				blobs := overdue.NewBlobs(10, taskHolderSets...)
				overdue.StoreBlobs(testcommittee.AllDepots, blobs[1:])
				overdue.CommitBlobs(blobs)
				healthyBlobs := teststores.RunTaskRound(4, taskHolderSets, healthy)[0]
				overdue.ComputeModel()
				base.Append(base.Chain.GetSnapshot().Header.Time + 9000) // The aggregation timeout passes, and round 5 opens.
				base.Publish()
				for range 4 {
					teststores.RunTaskRound(4, taskHolderSets, healthy)
				}
				testutil.RequireEqual(t, "round of the healthy task", healthy.Task.GetView().State.Round.Number, 9)
				testutil.RequireEqual(t, "round of the overdue task", overdue.Task.GetView().State.Round.Number, 3)
				overview := fetchExplorerValue[query.Overview](t, base.Nodes[0], "overview?task="+overdue.Task.Task.String())
				testutil.RequireEqual(t, "overdue and update count", fmt.Sprint(overview.Task.IsOverdue, overview.Task.UpdateCount), "true 10")
				testutil.RequireEqual(t, "overdue rounds", base.Nodes[0].GetMetric("fedledger_task_overdue_rounds", ""), 6)
				waitForBlobs(t, base, "the blobs of the healthy task expire", false, healthyBlobs)
				for _, node := range base.Nodes {
					node.Crash()
					node.Start()
				}
				time.Sleep(time.Minute)
				waitForBlobs(t, base, "the overdue task keeps its blobs", true, blobs[1:])
				testutil.RequireValue(fetchTaskBlob(base.Nodes[6], blobs[1]))

				base.Nodes[0].PutBlob(blobs[0])
				overdue.CommitEntries(overdue.WaitForCertificate())
				waitForBlobs(t, base, "repair copies the recovered blob", true, blobs)
				teststores.RunTaskRound(4, taskHolderSets, healthy)
				teststores.RunTaskRound(4, taskHolderSets, base, wide)
				overdue.WaitForModel(testcommittee.AllDepots)
			})
		})
	}
}

func TestVoidRoundOfOneTaskLeavesTheOther(t *testing.T) {
	runWithTasks(t, protocol.Retention{}, func(t *testing.T, base, wide *teststores.Cluster) {
		for _, tasks := range [][2]*teststores.Cluster{{base, wide}, {wide, base}} {
			void, healthy := tasks[0], tasks[1]
			blobs := void.NewBlobs(1, taskHolderSets...)
			void.StoreBlobs(testcommittee.AllDepots, blobs)
			void.CommitEntries(blobs[0].Entry)
			blobs = append(blobs, teststores.RunTaskRound(4, taskHolderSets, healthy)[0]...)
			time.Sleep(10 * time.Second)
			waitForBlobs(t, base, "the blobs of both tasks stay", true, blobs)
		}
		teststores.RunTaskRound(4, taskHolderSets, base, wide)
	})
}

func TestContentExpiresPerTask(t *testing.T) {
	runWithTasks(t, protocol.Retention{BlobRounds: 2, ModelRounds: 2}, func(t *testing.T, base, wide *teststores.Cluster) {
		wide.CommitEntries(wide.Task.SignProposal(protocol.Action{SetRetention: &protocol.Retention{}}))
		blobs := uploadTaskRound(t, base, wide)
		sharedModel, wideModel := base.Model, wide.Model
		// The new task starts from a model of the default task, and keeps it as its released one.
		entry := base.SignAddTask("copy", protocol.AddTask{Config: *base.Task.GetView().Config, Model: sharedModel.Hashes, Source: new(protocol.DefaultTask)})
		base.WaitForModel(testcommittee.AllDepots)
		testutil.RequireNoError(t, base.StageModel(entry.Proposal, nil))
		base.CommitEntries(entry)
		teststores.RunTaskRound(4, taskHolderSets, base, wide)
		expiredModel, copied := base.Model, base.ForkTask("copy", sharedModel)
		copied.CommitEntries(copied.Task.SignProposal(protocol.Action{HoldRelease: &protocol.HoldRelease{IsHeld: true}}))
		base.CloseRound()
		copiedBlobs := teststores.RunTaskRound(4, taskHolderSets, base, wide, copied)[2]
		copied.CommitEntries(copied.Task.SignTaskStatus(protocol.TaskRemoved))
		for range 7 {
			teststores.RunTaskRound(4, taskHolderSets, base, wide, copied)
		}
		waitForBlobs(t, base, "the blobs of the default and the removed task expire", false, blobs[0], copiedBlobs)
		_, err := fetchTaskBlob(base.Nodes[0], blobs[0][0])
		testutil.RequireEqual(t, "code of an expired blob", protocol.GetErrorCode(err), protocol.CodeExpired)
		testutil.WaitUntil(t, "the model expires", func() bool { return base.Nodes[0].CountModelFiles(expiredModel.Hashes) == 0 })

		// A store with an empty disk restores what is retained, and nothing else.
		node := base.Nodes[0]
		node.Stop()
		node.FS = crashfs.New()
		node.Start()
		for range 2 {
			node.WaitForLedger()
			testutil.WaitUntil(t, "the store is complete", func() bool { return !node.Daemon.GetStatus().IsCatchingUp })
			waitForBlobs(t, base, "the task without expiry keeps its blobs", true, blobs[1])
			waitForBlobs(t, base, "the expired blobs stay absent", false, blobs[0], copiedBlobs)
			for _, model := range []*aggregate.Files{sharedModel, wideModel, copied.Model} {
				testutil.RequireEqual(t, "files of a retained model", node.CountModelFiles(model.Hashes), 3)
			}
			status := node.Daemon.GetStatus()
			testutil.RequireEqual(t, "lost files", status.LostBlobCount+status.LostModelFileCount, 0)
			node.Stop()
			node.Start()
		}
	})
}

func TestExplorerAndMetricsDescribeEachTask(t *testing.T) {
	runWithTasks(t, protocol.Retention{}, func(t *testing.T, base, wide *teststores.Cluster) {
		teststores.RunTaskRound(3, taskHolderSets, base, wide)
		base.CommitEntries(base.Task.SignTaskStatus(protocol.TaskPaused))
		wideConfig := wide.Task.GetView().Config
		parameters := wideConfig.Parameters
		parameters.MinUpdates = 3
		wide.CommitEntries(wide.Task.SignProposal(protocol.Action{ChangeParameters: &parameters}))
		wide.CommitEntries(wide.Task.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
			Round: 3, Model: wide.Model.Hashes, Schema: wideConfig.Schema.HashWithoutEncodings(),
		}}))
		restoredModel := wide.Model
		teststores.RunTaskRound(3, taskHolderSets, base, wide)
		wide.Model = restoredModel
		unit := teststores.RunTaskRound(5, taskHolderSets, base, wide)[1][0].Key.Unit

		node := base.Nodes[0]
		overview := fetchExplorerValue[query.Overview](t, node, "overview")
		testutil.RequireEqual(t, "tasks", fmt.Sprint(overview.Task.Name, overview.Task.Status, overview.Tasks[1].Name, overview.Tasks[1].Round.Phase),
			fmt.Sprint(protocol.DefaultTask, protocol.TaskPaused, wide.Task.Task, protocol.PhaseOpen))
		for task, expected := range map[string]string{"default": "5:0 4:3 3:3 2:2 1:2 ", "wide": "5:5 4:3-discarded 3:3 2:0 1:0 "} {
			var actual string
			for _, item := range fetchExplorerValue[query.Page[query.ListedSummary]](t, node, "rounds?task="+task).Items {
				actual += fmt.Sprintf("%d:%d%s ", item.Round, item.CommittedCount, map[bool]string{true: "-discarded"}[item.IsDiscarded])
			}
			testutil.RequireEqual(t, "rounds of "+task, actual, expected)
			for _, path := range []string{"series", "faults", "events", "rounds/4", "rounds/6", "rounds/4/events", "search?text=abcdef&", "units/" + unit.String() + "/rounds"} {
				fetchExplorerValue[any](t, node, strings.Replace(path+"?task="+task, "&?", "&", 1))
			}
		}
		testutil.RequireEqual(t, "updates of round 5", fetchExplorerValue[query.RoundDetails](t, node, "rounds/5?task=wide").Manifest.CommittedCount, 5)
		testutil.RequireEqual(t, "task of the last update", fetchExplorerValue[query.UnitDetails](t, node, "units/"+unit.String()).Updates[0].Task, "wide")
		events := fetchExplorerValue[query.Page[query.Event]](t, node, "events?filter=proposals").Items
		testutil.RequireEqual(t, "description", events[1].Description, "change min_updates of task wide")
		testutil.RequireEqual(t, "saved updates of the task", node.GetMetric("fedledger_round_saved_updates", "wide"), 5)
		testutil.RequireEqual(t, "time of the last void round", node.GetMetric("fedledger_mirror_void_round_timestamp_seconds", ""), 0)

		for index, tasks := range []string{"wide next next", "next", ""} {
			report := protocol.UnitReport{Round: 6, UnitReportExtension: protocol.UnitReportExtension{Tasks: tasks}}
			report.Architectures[0], report.TrainerSets[0] = "0123456789abcdef", 0b10
			body := protocol.Encode(protocol.SignUnitReport(base.Network.Network.ID, base.UnitKeys[index], report))
			testutil.RequireValue(node.Send(httpclient.Request{Method: http.MethodPost, Path: httpapi.PathUnitReports, Body: bytes.NewReader(body)}))
		}
		for task, expected := range map[protocol.TaskName]uint32{"wide": 1, "next": 2, "other": 0} {
			var fleet httpapi.Fleet
			body := testutil.RequireValue(node.Send(httpclient.Request{Path: httpapi.FormatTaskPath(task, httpapi.PathFleet)}))
			testutil.RequireNoError(t, json.Unmarshal(body, &fleet))
			testutil.RequireEqual(t, "units ready for "+task.String(), fleet.ReadyCount, expected)
		}
		listed := []protocol.PublicKey{base.UnitKeys[1].GetPublicKey(), base.UnitKeys[2].GetPublicKey(), {1}}
		var fleet httpapi.Fleet
		testutil.RequireNoError(t, json.Unmarshal(testutil.RequireValue(node.Send(httpclient.Request{
			Method: http.MethodPost, Path: httpapi.FormatTaskPath("next", httpapi.PathFleet),
			Body: bytes.NewReader(protocol.Encode(append(listed, listed...))), // A repeated key counts once.
		})), &fleet))
		testutil.RequireEqual(t, "counts of a list", fleet, httpapi.Fleet{SeenCount: 2, ReadyCount: 1, Task: "next"})
		for task, expected := range map[string]uint32{"wide": 1, "default": 0} {
			body := testutil.RequireValue(node.Send(httpclient.Request{Path: httpapi.PathFleetArchitectures + "0123456789abcdef?task=" + task}))
			testutil.RequireNoError(t, json.Unmarshal(body, &fleet))
			testutil.RequireEqual(t, "units with the architecture for "+task, fleet.ReadyCount, expected)
		}
	})
}
