package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/bench/byzantine"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// startFault applies fault to all its nodes at once.
func (t *timeline) startFault(ctx context.Context, fault *activeFault) error {
	switch {
	case fault.isProposal():
		return t.executeProposal(ctx, fault)
	case fault.Action == ActionJitter:
		fault.stopJitter = t.startJitter(ctx, fault)
	case fault.Action == ActionFullDisk:
		fault.diskCapacities = map[devnet.Node]uint64{}
		for _, node := range fault.nodes {
			fault.diskCapacities[node] = byzantine.MeasureDirectory(devnet.GetDataDirectory(t.Directory, node)) + uint64(fault.FreeMiB*(1<<20))
		}
	}
	// Once fault is active, the end of another fault starts none of its nodes.
	err := t.updateFaults(func() {
		t.activeFaults = append(t.activeFaults, fault)
		for _, node := range fault.nodes {
			if fault.isStoppingProcesses() {
				t.lastStoppingFaults.Store(node, fault)
			}
		}
	})
	var group errgroup.Group
	for _, node := range fault.nodes {
		group.Go(func() error { return t.damageNode(ctx, fault, node) })
	}
	return errors.Join(err, group.Wait())
}

// startJitter pauses and resumes the nodes of fault until ctx ends or stop is called. It leaves a node
// alone while ActionPause holds it.
func (t *timeline) startJitter(ctx context.Context, fault *activeFault) (stop func()) {
	signalNodes := func(signal syscall.Signal) {
		for _, node := range fault.nodes {
			if !slices.Contains(t.listActiveActions(node.String()), ActionPause) {
				t.cluster.FindProcess(node.String()).Signal(signal)
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for err := ctx.Err(); err == nil; err = notify.WaitForDuration(ctx, fault.RunDuration.ToDuration()) {
			signalNodes(syscall.SIGSTOP)
			_ = notify.WaitForDuration(ctx, fault.PauseDuration.ToDuration()) // The next wait reports the end of ctx.
			signalNodes(syscall.SIGCONT)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// damageNode performs the part of an action that happens outside the process.
func (t *timeline) damageNode(ctx context.Context, fault *activeFault, node devnet.Node) error {
	process, dataDirectory := t.cluster.FindProcess(node.String()), devnet.GetDataDirectory(t.Directory, node)
	switch fault.getLocalAction() {
	case ActionKill:
		t.mutex.Lock()
		fault.killTime = time.Now()
		t.mutex.Unlock()
		process.Kill()
	case ActionPowerLoss: // The process exits once it has read its conditions.
		ctx, cancel := context.WithTimeout(context.Background(), powerLossTimeout)
		defer cancel()
		// An overlapping fault may kill it first, and OnExit reports every other failure.
		if err := process.Wait(ctx); !process.HasExited() {
			return err
		}
	case ActionRestart:
		process.Stop()
	case ActionPause:
		process.Signal(syscall.SIGSTOP)
	case ActionWipe:
		process.Kill()
		return os.RemoveAll(dataDirectory)
	case ActionRestore:
		process.Kill()
		return errors.Join(os.RemoveAll(dataDirectory), os.Rename(t.getCopyDirectory(fault.index, node), dataDirectory))
	case ActionCorruptBlobs:
		if node.Role == devnet.RoleStore {
			isWiped := slices.ContainsFunc(t.Faults[:fault.index], func(earlier Fault) bool {
				return (earlier.Action == ActionWipe || earlier.Action == ActionRestore) && slices.Contains(earlier.Depots, node.DepotIndex)
			})
			return t.corruptBlobs(ctx, dataDirectory, isWiped)
		}
	default:
	}
	return nil
}

// endFault lifts the conditions of fault, and resumes or starts its nodes.
func (t *timeline) endFault(ctx context.Context, fault *activeFault) error {
	if fault.Action == ActionJitter {
		fault.stopJitter()
	}
	for _, node := range fault.nodes {
		process := t.cluster.FindProcess(node.String())
		if fault.getLocalAction() == ActionPause {
			process.Signal(syscall.SIGCONT)
		} else if fault.Action == ActionFullDisk && fault.FreeMiB == 0 {
			process.Kill() // A daemon that has not exited yet may be about to.
		}
	}
	err := t.updateFaults(func() {
		t.activeFaults = slices.DeleteFunc(t.activeFaults, func(other *activeFault) bool { return other == fault })
	})
	var group errgroup.Group
	for _, node := range fault.nodes {
		group.Go(func() error { return t.restartNode(ctx, fault, node) })
	}
	return errors.Join(err, group.Wait())
}

// restartNode starts node if that is due after the fault ended. It accepts an exit during the start only if
// a later fault has stopped node, whose end then starts it. A crash at that moment still reaches OnExit.
func (t *timeline) restartNode(ctx context.Context, ended *activeFault, node devnet.Node) error {
	t.mutex.Lock()
	if !t.isRestartDue(ended, node) || !t.cluster.FindProcess(node.String()).HasExited() {
		t.mutex.Unlock()
		return nil
	}
	previous, _ := t.lastStoppingFaults.Load(node)
	process, err := t.cluster.SpawnNode(node)
	t.mutex.Unlock()
	if err != nil {
		return err
	}
	err = t.cluster.WaitForListeners(ctx, node, process)
	if last, _ := t.lastStoppingFaults.Load(node); last != previous {
		return nil
	}
	return err
}

// isRestartDue reports whether ended is the last fault that keeps node stopped, so that overlapping
// faults start it once. The caller holds the mutex.
func (t *timeline) isRestartDue(ended *activeFault, node devnet.Node) bool {
	return (ended.isStoppingProcesses() || ended.Action == ActionFullDisk) && !slices.ContainsFunc(t.activeFaults, func(other *activeFault) bool {
		return other.isStoppingProcesses() && slices.Contains(other.nodes, node)
	})
}

func (t *timeline) getCopyDirectory(faultIndex int, node devnet.Node) string {
	return filepath.Join(t.Directory, fmt.Sprintf("%s-copy-%d", node, faultIndex))
}

// copyDataDirectories takes the snapshots that a fault restores later. Each process is paused
// meanwhile, so its copy is what a crash would have left.
func (t *timeline) copyDataDirectories(faultIndex int) (err error) {
	fault := &t.Faults[faultIndex]
	if fault.isRandom {
		defer acquireLock(t.randomMutex, 1)()
	}
	for _, node := range t.selectNodes(fault, fault.Depots) {
		process := t.cluster.FindProcess(node.String())
		process.Signal(syscall.SIGSTOP)
		err = errors.Join(err, os.CopyFS(t.getCopyDirectory(faultIndex, node), os.DirFS(devnet.GetDataDirectory(t.Directory, node))))
		process.Signal(syscall.SIGCONT)
	}
	return err
}

// corruptBlobs inverts the last byte of some blobs of the latest finished round that has any. It
// waits for such a round only if isWiped.
func (t *timeline) corruptBlobs(ctx context.Context, dataDirectory string, isWiped bool) error {
	ctx, cancel := context.WithTimeout(ctx, finalProbeTimeout)
	defer cancel()
	for {
		for _, summary := range slices.Backward(t.listSummaries()) {
			paths, err := filepath.Glob(filepath.Join(dataDirectory, store.BlobDirectoryName, strconv.FormatUint(summary.Round, 10), "*-*"))
			for _, path := range paths[:min(len(paths), corruptBlobCount)] {
				err = errors.Join(err, invertRecordEnds(path))
			}
			if len(paths) > 0 {
				return err
			}
		}
		if !isWiped || notify.WaitForDuration(ctx, recoveryPollInterval) != nil {
			return fmt.Errorf("%s holds no blob of a finished round", dataDirectory)
		}
	}
}

// invertRecordEnds damages the last corruptBlobCount records of a pack, or the file of one blob.
func invertRecordEnds(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	blobSize := info.Size()
	_, _ = fmt.Sscanf(filepath.Base(path), "blobs-%d", &blobSize) // Fails for the file of one blob.
	value := make([]byte, 1)
	for index := range int64(corruptBlobCount) {
		offset := info.Size() - 1 - index*(packHeaderSize+blobSize)
		if offset < 0 {
			break
		}
		if _, err := file.ReadAt(value, offset); err != nil {
			return err
		}
		if _, err := file.WriteAt([]byte{^value[0]}, offset); err != nil {
			return err
		}
	}
	return nil
}
