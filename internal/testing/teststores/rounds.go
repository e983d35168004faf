package teststores

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/internal/learning/update"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Blob is an update of the test.
type Blob struct {
	Key     blobfiles.Key
	Data    []byte
	Holders protocol.DepotSet
	Entry   protocol.Entry
}

// ListHolderSets returns all sets of size depots among depots.
func ListHolderSets(depots protocol.DepotSet, size int) (holderSets []protocol.DepotSet) {
	for holders := range testcommittee.AllDepots + 1 {
		if holders.Len() == size && holders&^depots == 0 {
			holderSets = append(holderSets, holders)
		}
	}
	return holderSets
}

// NewBlob returns a seeded update of the unit at unitIndex, within the sample if that is a part of the fleet, in the open round.
// Its code bytes are
// from -15 to 15 times multiplier: in bound for 1 up to 19 million parameters. All groups have one encoding.
func (c *Cluster) NewBlob(unitIndex int, holders protocol.DepotSet, multiplier uint16) Blob {
	snapshot, key := c.Task.GetView(), c.UnitKeys[unitIndex]
	if len(snapshot.Sample) < len(snapshot.Units.Active) {
		key = c.Task.ListSampledKeys()[unitIndex]
	}
	random := rand.New(rand.NewPCG(snapshot.State.Round.Number, uint64(unitIndex)))
	data := make([]byte, 0, snapshot.Config.Schema.GetBlobSize())
	for len(data) < cap(data) {
		data = append(data, byte(multiplier), byte(multiplier>>8))
		for range snapshot.Config.Schema.Groups[0].Encoding.GetChunkSize() - 2 {
			data = append(data, byte(random.IntN(31)-15))
		}
	}
	squaredNorms, err := update.ComputeSquaredNorms(&snapshot.Config.Schema, data)
	testutil.RequireNoError(c.test, err)
	entry := c.Task.CertifyUpdate(key, protocol.HashBytes(data), squaredNorms, holders)
	return Blob{Key: blobfiles.NewEnvelopeKey(&entry.Update.Envelope.Envelope), Data: data, Holders: holders, Entry: entry}
}

// NewBlobs returns count in-bound updates, which cycle through holderSets.
func (c *Cluster) NewBlobs(count int, holderSets ...protocol.DepotSet) (blobs []Blob) {
	for unitIndex := range count {
		blobs = append(blobs, c.NewBlob(unitIndex, holderSets[unitIndex%len(holderSets)], 1))
	}
	return blobs
}

// RankNodes returns the stores of a depot in the rendezvous order of blob.
func (c *Cluster) RankNodes(depotIndex int, blob Blob) (nodes []*Node) {
	for _, entry := range c.Chain.GetSnapshot().Roster.RankStores(depotIndex, blob.Key.Round, blob.Key.Unit) {
		nodes = append(nodes, c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return node.Store == entry })])
	}
	return nodes
}

// PutBlob writes blob to a file of its own, as earlier releases did. A running store finds it there.
func (n *Node) PutBlob(blob Blob) {
	directory := fmt.Sprintf("%s/%d/", BlobDirectory, blob.Key.Round)
	testutil.RequireNoError(n.cluster.test, vfs.MakeDirectory(n.FS, directory))
	testutil.RequireNoError(n.cluster.test, vfs.WriteFileAtomic(n.FS, directory+blob.Key.FormatName(), blob.Data))
}

// StoreBlobs writes each blob to the responsible store of those holders that are in depots.
func (c *Cluster) StoreBlobs(depots protocol.DepotSet, blobs []Blob) {
	for _, blob := range blobs {
		for depotIndex := range (blob.Holders & depots).All() {
			c.RankNodes(depotIndex, blob)[0].PutBlob(blob)
		}
	}
}

// CommitEntries commits and publishes one block.
func (c *Cluster) CommitEntries(entries ...protocol.Entry) {
	c.AppendNext(entries...)
	c.Publish()
}

// CommitBlobs commits blobs in one block, whether or not they are stored.
func (c *Cluster) CommitBlobs(blobs []Blob) {
	var entries []protocol.Entry
	for _, blob := range blobs {
		entries = append(entries, blob.Entry)
	}
	for index, committed := range c.AppendNext(entries...).Updates {
		if committed.Exclusion == nil {
			c.includedBlobs = append(c.includedBlobs, blobs[index])
		}
	}
	c.Publish()
}

// CloseRound commits the cutoff. Unless the round is void, it sets Model to the result.
func (c *Cluster) CloseRound() {
	c.AppendCutoff()
	c.ComputeModel()
	c.Publish()
}

// ComputeModel sets Model to the result of the closed round, unless that is void.
func (c *Cluster) ComputeModel() {
	if snapshot := c.Task.GetView(); snapshot.State.Round.Phase == protocol.PhaseAggregating {
		sum := aggregate.NewSum(&snapshot.Config.Schema)
		for _, blob := range c.includedBlobs {
			record := blob.Entry.Update.BuildRecord()
			summand := snapshot.Config.ComputeSummand(snapshot.Manifest.Round, c.Model.Hashes.Model, &record)
			testutil.RequireNoError(c.test, sum.AddBlobs(summand, blob.Data))
		}
		model, err := aggregate.ComputeNextModel(snapshot.Config, snapshot.Manifest.Round, c.Model, sum, snapshot.Manifest.ListIncludedUpdates())
		testutil.RequireNoError(c.test, err)
		c.Model = model
	}
	c.includedBlobs = nil
}

// WaitForCertificate returns the model certificate that a store submits for the closed round,
// after checking its signatures and that it states Model.
func (c *Cluster) WaitForCertificate() (entry protocol.Entry) {
	c.test.Helper()
	snapshot := c.Task.GetView()
	testutil.WaitUntil(c.test, "a store submits a model certificate", func() bool {
		for _, entry = range c.ListSubmissions(0) {
			if entry.Model != nil && entry.Model.Statement.Manifest == snapshot.State.Round.Manifest {
				return true
			}
		}
		return false
	})
	testutil.RequireNoError(c.test, entry.Model.VerifySignatures(snapshot.NetworkID, snapshot.StoreKeys))
	if actual := entry.Model.Statement.Model; actual != c.Model.Hashes {
		c.test.Fatalf("certificate states model %v, expected %v", actual, c.Model.Hashes)
	}
	return entry
}

// WaitForModel waits until the running stores of depots have the three files of Model.
func (c *Cluster) WaitForModel(depots protocol.DepotSet) {
	c.test.Helper()
	for _, node := range c.ListNodes(depots) {
		testutil.WaitUntil(c.test, node.Store.Address+" has the model", func() bool {
			return node.Daemon == nil || node.CountModelFiles(c.Model.Hashes) == 3
		})
	}
}

// RunRound stores and commits blobs, closes the round, and commits the certificate of the stores.
func (c *Cluster) RunRound(blobs []Blob) []Blob {
	c.test.Helper()
	c.StoreBlobs(testcommittee.AllDepots, blobs)
	c.CommitBlobs(blobs)
	c.CloseRound()
	c.CommitEntries(c.WaitForCertificate())
	return blobs
}
