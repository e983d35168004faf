package publication_test

import (
	"fmt"
	"testing"
	"time"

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
