package publication_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/teststores"
	"github.com/ciderlane/fedledger/protocol"
)

func TestSixteenTasksArePublishedBesideHostileDepotsAndCrashes(t *testing.T) {
	for name, behavior := range hostileBehaviors {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const sampleSize = 4
				cluster := teststores.NewCluster(t, teststores.Options{
					UnitCount: 5 * protocol.MaxTaskCount, ChangeConfig: func(config *protocol.Config) { config.Parameters.SampleSize = sampleSize },
				})
				installBehavior(cluster, behavior)
				cluster.StartDepots(testcommittee.AllDepots)
				tasks := []*teststores.Cluster{cluster}
				for index := 1; index < protocol.MaxTaskCount; index++ {
					tasks = append(tasks, cluster.AddTask(protocol.TaskName(fmt.Sprint("task-", index)), uint32(1000*index)))
				}
				cluster.CloseRound() // The tasks are idle in their first round.
				holderSets := listWorstHolderSets()[:2]
				teststores.RunTaskRound(sampleSize, holderSets, cluster)
				for roundIndex := range 2 {
					teststores.RunTaskRound(sampleSize, holderSets, tasks...)
					cluster.Nodes[roundIndex].Crash()
					cluster.Nodes[roundIndex].Start()
					for _, task := range tasks {
						task.WaitForModel(^hostileDepots)
					}
				}
				// Each task holds a stream to every store, which must leave connections for the probes.
				for _, task := range tasks {
					blobs := task.NewBlobs(sampleSize, holderSets...)
					task.StoreBlobs(testcommittee.AllDepots, blobs)
					task.CommitBlobs(blobs)
				}
				cluster.CloseRound()
				time.Sleep(10 * time.Second)
				if liveDepots := cluster.Nodes[2].Daemon.GetStatus().LiveDepots; liveDepots != testcommittee.AllDepots {
					t.Errorf("live depots are %07b, expected all", liveDepots)
				}
			})
		})
	}
}
