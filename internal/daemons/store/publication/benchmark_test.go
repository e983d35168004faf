package publication_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/protocol"
)

// BenchmarkCutoffToCertificate runs all stores in one process, with 2,000,000 parameters and
// 21 holder sets. Its time is that of the cutoff block to the model certificate, without a speculation.
func BenchmarkCutoffToCertificate(b *testing.B) {
	for _, storeCount := range []int{1, 4} {
		b.Run(fmt.Sprintf("stores=%d", storeCount), func(b *testing.B) { measureCertification(b, storeCount, hostileBehavior{}) })
	}
	for name, behavior := range hostileBehaviors {
		b.Run(name, func(b *testing.B) { measureCertification(b, 1, behavior) })
	}
}

func measureCertification(b *testing.B, storeCount int, behavior hostileBehavior) {
	const updateCount = 84
	cluster := teststores.NewCluster(b, teststores.Options{
		StoresPerDepot: storeCount, UnitCount: updateCount, Retention: protocol.Retention{BlobRounds: 1, ModelRounds: 1},
		ChangeConfig: func(config *protocol.Config) { config.Schema.Tensors[0].Shape = []uint32{2_000_000} },
	})
	installBehavior(cluster, behavior)
	cluster.StartDepots(testcommittee.AllDepots)
	var total time.Duration
	for b.Loop() {
		cluster.WaitForModel(testcommittee.AllDepots)
		blobs := cluster.NewBlobs(updateCount, allHolderSets...)
		cluster.StoreBlobs(testcommittee.AllDepots, blobs)
		cluster.CommitBlobs(blobs)
		cluster.CloseRound()
		startTime := time.Now()
		certificate := cluster.WaitForCertificate()
		total += time.Since(startTime)
		cluster.CommitEntries(certificate)
	}
	b.ReportMetric(float64(total.Nanoseconds())/float64(b.N), "ns/op")
}

// BenchmarkTasks runs seven stores in one process, with tasks of 8,650,000 parameters and 1,400 updates of 1bit/8. It
// reports the processor time of one store from the commit of the updates until all stores have all models.
// The disks are in memory, so eight tasks need about 65 GB.
func BenchmarkTasks(b *testing.B) {
	for _, taskCount := range []int{1, 8} {
		b.Run(fmt.Sprint("tasks=", taskCount), func(b *testing.B) {
			const valueCount, sampleSize, updateCount = 8_650_000, 2000, 1400
			cluster := teststores.NewCluster(b, teststores.Options{UnitCount: 20_000, ChangeConfig: func(config *protocol.Config) {
				config.Schema.Tensors[0].Shape, config.Schema.Groups[0].Encoding = []uint32{valueCount}, "1bit/8"
				config.Parameters.SampleSize, config.Parameters.MinUpdates = sampleSize, 500
				config.Parameters.RoundPeriod = protocol.NewMilliseconds(time.Hour) // No speculation starts.
			}})
			cluster.StartDepots(testcommittee.AllDepots)
			tasks := []*teststores.Cluster{cluster}
			for index := 1; index < taskCount; index++ {
				tasks = append(tasks, cluster.AddTask(protocol.TaskName(fmt.Sprint("task-", index)), valueCount))
			}
			cluster.CloseRound()
			cluster.CloseRound() // The tasks are idle in their first round.
			var holderSets []protocol.DepotSet
			for first := range testcommittee.DepotCount { // As in the write path, an entry depot selects its successors.
				holders := testchain.FirstQuorum << first
				holderSets = append(holderSets, (holders|holders>>testcommittee.DepotCount)&testcommittee.AllDepots)
			}
			var total time.Duration
			for b.Loop() {
				blobs := make([][]teststores.Blob, taskCount)
				for index, task := range tasks {
					task.WaitForModel(testcommittee.AllDepots)
					blobs[index] = task.NewBlobs(updateCount, holderSets...)
					task.StoreBlobs(testcommittee.AllDepots, blobs[index])
				}
				total -= readProcessorTime()
				for index, task := range tasks {
					task.CommitBlobs(blobs[index])
				}
				cluster.AppendCutoff()
				cluster.Publish()
				var certificates []protocol.Entry
				for _, task := range tasks {
					certificates = append(certificates, waitForStoredModel(cluster, task.Task.GetView().State.Round.Manifest))
				}
				total += readProcessorTime()
				for _, task := range tasks {
					task.ComputeModel()
					task.WaitForCertificate()
				}
				cluster.CommitEntries(certificates...)
			}
			b.ReportMetric(total.Seconds()/testcommittee.DepotCount/float64(b.N), "cpu-s/store")
		})
	}
}

// waitForStoredModel returns the certificate for manifest once every store has its model file.
func waitForStoredModel(cluster *teststores.Cluster, manifest protocol.Hash) protocol.Entry {
	for ; ; time.Sleep(200 * time.Millisecond) {
		for _, entry := range cluster.ListSubmissions(0) {
			if entry.Model != nil && entry.Model.Statement.Manifest == manifest && !slices.ContainsFunc(cluster.Nodes, func(node *teststores.Node) bool {
				_, err := node.FS.Stat(teststores.GetModelPath(entry.Model.Statement.Model.Model))
				return err != nil
			}) {
				return entry
			}
		}
	}
}

// readProcessorTime returns the user and system time of the process.
func readProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
