package scenario

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// retryUntilSuccess repeats check until it returns nil. When ctx ends first, it returns the
// last error that ctx did not cause.
func retryUntilSuccess(ctx context.Context, check func() error) error {
	for lastErr := ctx.Err(); ; {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if notify.WaitForDuration(ctx, recoveryPollInterval) != nil {
			return lastErr
		}
	}
}

// waitForRecovery waits until a client has verified a block that was built after endTime. After
// a loss of data, it also waits until each node is ready and holds its blobs again.
func (t *timeline) waitForRecovery(ctx context.Context, fault *activeFault, endTime time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, endTime.Add(fault.MaxRecovery.ToDuration()))
	defer cancel()
	// The reader of the schedule must be the only one to advance its view.
	reader, err := t.openClient(t.network, client.Options{})
	if err != nil {
		return err
	}
	defer reader.Close()
	err = retryUntilSuccess(ctx, func() error {
		result, err := reader.Sync(ctx)
		if err == nil && result.View.GetWallTime() < protocol.NewTimestamp(endTime) {
			return fmt.Errorf("no block followed height %d", result.View.GetHeight())
		}
		return err
	})
	for _, node := range fault.nodes {
		if err == nil && slices.Contains([]Action{ActionWipe, ActionRestore, ActionCorruptBlobs}, fault.Action) {
			_, err = t.waitForNode(ctx, reader, node)
		}
	}
	if err != nil {
		return fmt.Errorf("no recovery from %s within %v s: %w", fault.Action, fault.MaxRecovery, err)
	}
	return nil
}

// checkAllReplicas applies CheckSettings.AllReplicas to the stores of this machine.
func (t *timeline) checkAllReplicas(ctx context.Context) error {
	for _, node := range devnet.FilterNodes(t.nodes, devnet.RoleStore) {
		if !t.Checks.AllReplicas || !t.getFinalHonestDepots().Contains(node.DepotIndex) {
			continue
		}
		recovery, cancel := context.WithTimeout(ctx, finalProbeTimeout)
		replicaCount, err := t.waitForNode(recovery, t.reader, node)
		cancel()
		if err != nil {
			return err
		}
		t.log.record(Event{Replicas: &ReplicasEvent{Store: node.String(), Count: replicaCount}})
	}
	return nil
}

// waitForNode waits until node is ready and holds its retained replicas, and returns their number.
func (t *timeline) waitForNode(ctx context.Context, reader *client.Client, node devnet.Node) (int, error) {
	var replicaCount int
	err := retryUntilSuccess(ctx, func() error {
		_, err := t.fetchMonitoring(ctx, node, daemon.PathReadiness)
		return err
	})
	for _, summary := range slices.Backward(t.listSummaries()) {
		for _, name := range t.listTaskNames() {
			if err == nil && node.Role == devnet.RoleStore {
				err = retryUntilSuccess(ctx, func() error {
					count, err := t.checkRound(ctx, reader.SelectTask(name), node, summary.Round)
					replicaCount += count
					return err
				})
			}
		}
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", node, err)
	}
	return replicaCount, nil
}

// checkRound is checkReplicas for a round of task, unless its blobs have expired.
func (t *timeline) checkRound(ctx context.Context, task *client.Task, node devnet.Node, round uint64) (int, error) {
	if hasRound, err := hasTaskRound(ctx, task, round); !hasRound {
		return 0, err
	}
	result, err := task.Sync(ctx)
	if err != nil || round < result.View.GetState().BlobsRetainedFrom {
		return 0, err
	}
	summary, err := task.GetSummary(ctx, round)
	if err != nil || summary.Reason == protocol.ReasonSkipped || result.View.GetState().HasExpiredBlobs(summary) {
		return 0, err
	}
	manifest, err := task.GetManifest(ctx, round)
	if err != nil {
		return 0, err
	}
	config, err := task.GetConfig(ctx, manifest.Config)
	if err != nil {
		return 0, err
	}
	return t.checkReplicas(node, manifest, config.Schema.GetBlobSize())
}

// checkReplicas reads the blobs of manifest that node must hold from its disk, and counts them.
// A request would make the store notice the damage.
func (t *timeline) checkReplicas(node devnet.Node, manifest *protocol.Manifest, blobSize int) (count int, _ error) {
	directory := filepath.Join(devnet.GetDataDirectory(t.Directory, node), store.BlobDirectoryName)
	blobs, err := blobfiles.Open(blobfiles.Options{FS: vfs.Default, Directory: directory})
	if err != nil {
		return 0, err
	}
	roster, buffer := t.buildFullRoster(), make([]byte, blobSize)
	for index := range manifest.Updates {
		update := &manifest.Updates[index]
		if update.Holders.Contains(node.DepotIndex) &&
			roster.RankStores(node.DepotIndex, manifest.Round, update.Unit)[0] == roster[node.DepotIndex].Endpoints.Stores[node.StoreIndex] {
			if err := blobs.ReadBlob(blobfiles.NewUpdateKey(manifest.Round, update), buffer); err != nil {
				return 0, err
			}
			count++
		}
	}
	return count, nil
}

// checkAgreement requires that each healthy store of this machine, asked alone, proves the
// summary of the last round. Summaries form a hash chain over all manifests.
func (t *timeline) checkAgreement(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	summaries := t.listSummaries()
	expected := &summaries[len(summaries)-1]
	var errs []error
	for _, node := range devnet.FilterNodes(t.nodes, devnet.RoleStore) {
		if !t.getFinalCommittee().Contains(node.DepotIndex) || slices.ContainsFunc(t.listActiveActions(node.String()), func(action Action) bool { return action != ActionCorruptBlobs }) {
			continue
		}
		reader, err := t.openClient(t.network, client.Options{Mirrors: []string{t.Layout.GetPlainURL(node)}})
		if err != nil {
			return err
		}
		errs = append(errs, retryUntilSuccess(ctx, func() error {
			if _, err := reader.Sync(ctx); err != nil {
				return err
			}
			actual, err := reader.GetSummary(ctx, expected.Round)
			if err == nil && *actual != *expected {
				return fmt.Errorf("%s proves summary %+v, expected %+v", node, actual, expected)
			}
			return err
		}), reader.Close())
	}
	return errors.Join(errs...)
}

// checkStoppedPairs kills each pair of depots in turn, and reads every blob of the run.
func (t *timeline) checkStoppedPairs(ctx context.Context) error {
	var manifests []*protocol.Manifest
	for _, summary := range t.listSummaries() {
		for _, name := range t.listTaskNames() {
			if manifest, err := t.reader.SelectTask(name).GetManifest(ctx, summary.Round); err != nil {
				return err
			} else if manifest != nil {
				manifests = append(manifests, manifest)
			}
		}
	}
	for _, pair := range t.listStoppedSets() {
		nodes := t.selectNodes(&Fault{}, slices.Collect(pair.All()))
		for _, node := range nodes {
			t.cluster.FindProcess(node.String()).Kill()
		}
		blobCount, err := t.readAllBlobs(ctx, manifests)
		if err = errors.Join(err, t.cluster.StartNodes(ctx, nodes...)); err != nil {
			return fmt.Errorf("depots %v: %w", slices.Collect(pair.All()), err)
		}
		t.log.record(Event{PairBlobCount: blobCount})
	}
	return nil
}

// readAllBlobs reads and verifies the blobs of manifests with a new client, without retries
// beyond those of the client.
func (t *timeline) readAllBlobs(ctx context.Context, manifests []*protocol.Manifest) (blobCount int, _ error) {
	// The stopped depots may be the last ones of the genesis.
	reader, err := t.openClient(t.network, client.Options{InitialRoster: &t.reader.GetView().Roster})
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentBlobReads)
	for _, manifest := range manifests {
		config, err := reader.GetConfig(ctx, manifest.Config)
		if err != nil {
			return 0, errors.Join(group.Wait(), err)
		}
		blobSize := config.Schema.GetBlobSize()
		for index := range manifest.Updates {
			blobCount++
			group.Go(func() error {
				return reader.SelectTask(manifest.Task).GetBlob(ctx, manifest.Round, &manifest.Updates[index], make([]byte, blobSize))
			})
		}
	}
	return blobCount, group.Wait()
}

// listStoppedSets returns every set of f depots of the final committee.
func (s *Scenario) listStoppedSets() (sets []protocol.DepotSet) {
	committee := s.getFinalCommittee()
	for set := range committee.GetMembers() {
		if set.Len() == committee.GetMaxFaultyCount() && set&^committee.GetMembers() == 0 {
			sets = append(sets, set)
		}
	}
	return sets
}
