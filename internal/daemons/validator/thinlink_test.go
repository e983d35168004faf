package validator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// startOnThinLinks starts nodes behind links of 10 Mbit/s with a delay of 20 ms, and lets them measure their latency.
func (c *testCluster) startOnThinLinks(nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		attachThinLink(c.nodes[nodeIndex])
	}
	c.startNodes(nodeIndexes...)
	c.followFeed(nodeIndexes[0], nil, func(snapshot *chain.Snapshot) bool { return snapshot.Header.Height >= 6 })
}

func (c *testCluster) signLargestEnrollment() protocol.Entry {
	var units []protocol.Unit
	for index := range protocol.MaxUnitsPerProposal {
		name := fmt.Sprint(index, strings.Repeat("x", protocol.MaxNameSize))[:protocol.MaxNameSize]
		units = append(units, protocol.Unit{Key: testchain.DeriveKey("enrolled", index).GetPublicKey(), Name: name})
	}
	slices.SortFunc(units, protocol.CompareUnits)
	return c.ledger.SignProposal(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: units}})
}

// requireCommit submits entries to the nodes at once, and requires that they commit within maxDuration.
func (c *testCluster) requireCommit(entries []protocol.Entry, maxDuration time.Duration, nodeIndexes ...int) {
	c.t.Helper()
	startTime, body := time.Now(), encodeEntries(entries...)
	results := make(chan error, len(nodeIndexes))
	for _, nodeIndex := range nodeIndexes {
		go func() { results <- c.postEntries(nodeIndex, body) }()
	}
	for range nodeIndexes {
		testutil.RequireNoError(c.t, <-results)
	}
	committedCount := 0
	c.followFeed(nodeIndexes[0], func(result *chain.Result) { committedCount += len(result.Block.Entries) },
		func(*chain.Snapshot) bool { return committedCount == len(entries) })
	duration := time.Since(startTime)
	if c.t.Logf("%d bytes committed in %v", len(body), duration); duration > maxDuration {
		c.t.Errorf("commit took %v, expected at most %v", duration, maxDuration)
	}
}

func TestLargestEntriesCommitOnThinLinks(t *testing.T) {
	const updateCount = 2000
	all, five := []int{0, 1, 2, 3, 4, 5, 6}, []int{0, 2, 3, 5, 6}
	for name, test := range map[string]struct {
		running, recipients     []int
		hasProposal, hasUpdates bool
	}{
		"proposal":                    {all, all, true, false},
		"proposal at one validator":   {five, five[:1], true, false},
		"backlog":                     {all, all, false, true},
		"largest block with two down": {five, five, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				cluster := newTestCluster(t, updateCount)
				cluster.startOnThinLinks(test.running...)
				var entries []protocol.Entry
				if test.hasProposal {
					entries = append(entries, cluster.signLargestEnrollment())
				}
				if test.hasUpdates {
					entries = append(entries, cluster.ledger.CertifyUpdates(updateCount)...)
				}
				cluster.requireCommit(entries, 40*time.Second, test.recipients...)
			})
		})
	}
}

func TestCatchUpOnThinLinksReceivesEachBlockAboutOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := newTestCluster(t, 2000)
		cluster.startNodes(0, 1, 2, 3, 4, 5)
		cluster.waitForOpenRound(0)
		entries := append(cluster.ledger.CertifyUpdates(2000), cluster.signLargestEnrollment())
		for batch := range slices.Chunk(entries, 1000) {
			cluster.requireCommit(batch, time.Minute, 0, 1, 2, 3, 4, 5)
		}
		link := attachThinLink(cluster.nodes[6])
		cluster.startNodes(6)
		cluster.waitForStatus(6, "votes", isVoting)
		time.Sleep(10 * time.Second)
		ledgerSize := int64(len(encodeEntries(entries...)))
		if receivedSize := link.receivedSize.Load(); receivedSize > ledgerSize*3/2 {
			t.Errorf("validator received %d bytes for entries of %d bytes, expected at most half more", receivedSize, ledgerSize)
		}
	})
}
