package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

const leaderMetric = "fedledger_validator_leader"

// exclusiveWeight locks one of timeline.depotMutexes exclusively, and weight 1 shares it.
const exclusiveWeight = 1 << 32

func acquireLock(lock *semaphore.Weighted, weight int64) (release func()) {
	_ = lock.Acquire(context.Background(), weight) // It fails only when its context ends.
	return func() { lock.Release(weight) }
}

// FaultEvent records that one machine executed a fault on its nodes.
type FaultEvent struct {
	// Index is the index in Scenario.Faults.
	Index  int               `json:"index"`
	Action Action            `json:"action"`
	Round  uint64            `json:"round"`
	Depots protocol.DepotSet `json:"depots"`
	// LocalValidators holds the depots whose validator runs on that machine. The times say nothing about others.
	LocalValidators protocol.DepotSet `json:"local_validators"`
	// EndTime is zero for a fault that lasts for the rest of the run.
	StartTime time.Time `json:"start_time"`
	EndTime   time.Time `json:"end_time,omitzero"`
	// AppliedTime is when the processes had been stopped, or their conditions written.
	AppliedTime time.Time `json:"applied_time"`
	// Recovery is measured only if the fault has a MaxRecovery.
	Recovery Seconds `json:"recovery_seconds"`
}

// timeline executes the faults of a scenario on the nodes of one machine. Every machine
// derives the same times from the ledger.
type timeline struct {
	*machine
	reader *client.Client
	http   *httpclient.Client
	// randomMutex lets a random fault start only after the previous one has recovered, which
	// keeps a soak within the fault model.
	randomMutex *semaphore.Weighted
	// depotMutexes separates the restart of a depot with new keys or disks from its outages.
	depotMutexes [protocol.MaxDepotCount]*semaphore.Weighted
	// completions holds, for each fault, a channel that is closed at its end.
	completions []chan struct{}
	// earlierEvents maps the index of a fault to its last record by an earlier process of this machine.
	earlierEvents map[int]*FaultEvent
	// lastStoppingFaults maps a devnet.Node to the latest *activeFault that stopped its process.
	lastStoppingFaults sync.Map

	mutex        sync.Mutex
	activeFaults []*activeFault
	// committee holds the members after the last change that has taken effect, or is zero.
	committee protocol.Committee
	// summaries holds the summaries of the rounds of the run.
	summaries []protocol.Summary
}

// runWithTimeline calls run beside the timeline. Unless ctx has ended by then, it waits for the
// remaining faults and the final checks.
func (m *machine) runWithTimeline(ctx context.Context, run func(context.Context, *machine) error) error {
	if !m.hasFaults() && !m.Checks.AllStoppedPairs && !m.Checks.AllReplicas {
		if err := m.cluster.StartNodes(ctx, m.nodes...); err != nil {
			return err
		}
		return run(ctx, m)
	}
	reader, err := m.openClient(m.network, client.Options{})
	if err != nil {
		return err
	}
	defer reader.Close()
	t := &timeline{machine: m, reader: reader, http: httpclient.New(m.Runtime.Stack, httpclient.Options{})}
	t.randomMutex = semaphore.NewWeighted(1)
	for index := range t.depotMutexes {
		t.depotMutexes[index] = semaphore.NewWeighted(exclusiveWeight)
	}
	defer t.http.Close()
	reportExit := m.cluster.OnExit
	m.cluster.OnExit = func(process *devnet.Process) {
		// A daemon exits if it cannot write its ledger.
		if !t.hasFullDisk(process.Name) && !t.isAwaitingPowerLoss(process.Name) {
			reportExit(process)
		}
	}
	continuations, err := t.resumeFaults()
	if err != nil {
		return err
	}
	if err := errors.Join(t.updateFaults(func() {}), m.cluster.StartNodes(ctx, m.nodes...)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group sync.WaitGroup
	group.Go(func() {
		t.reportError(ctx, "timeline", t.executeFaults(ctx, continuations))
		if ctx.Err() == nil && slices.ContainsFunc(t.Faults, func(fault Fault) bool { return fault.IsExternal }) {
			fmt.Fprintln(t.Runtime.getLogOutput(), "all faults and checks have finished")
		}
	})
	if err = run(ctx, m); err != nil {
		cancel(err)
	}
	group.Wait()
	if ctx.Err() == nil && m.Checks.AllStoppedPairs {
		t.reportError(ctx, "stopped pairs", t.checkStoppedPairs(ctx))
	}
	return err
}

// reportError records err as a violation, unless the run was interrupted.
func (t *timeline) reportError(ctx context.Context, subject string, err error) {
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		t.log.recordViolation("%s: %v", subject, err)
	}
}

// executeFaults returns after the last measured round and the recovery from all faults.
func (t *timeline) executeFaults(ctx context.Context, continuations []func(context.Context)) error {
	var faults sync.WaitGroup
	for _, continueFault := range continuations {
		faults.Go(func() { continueFault(ctx) })
	}
	// copies holds, for each fault, a channel that is closed once its copy exists.
	copies := make([]chan struct{}, len(t.Faults))
	for index := range copies {
		copies[index], t.completions = make(chan struct{}), append(t.completions, make(chan struct{}))
	}
	previousOrdinal := -t.Rounds.WarmupCount
	err := t.followSchedule(ctx, t.reader, scheduleHandlers{
		onOpen: func(ordinal int, view *client.View) error {
			isDue := func(round int) bool { return previousOrdinal < round && round <= ordinal }
			for index := range t.Faults {
				fault, subject := &t.Faults[index], fmt.Sprintf("faults[%d]", index)
				if fault.Action == ActionRestore && isDue(fault.CopyRound) {
					faults.Go(func() {
						defer close(copies[index])
						t.reportError(ctx, subject, t.copyDataDirectories(index))
					})
				}
				if isDue(fault.Round) && t.earlierEvents[index] == nil {
					faults.Go(func() {
						defer close(t.completions[index])
						if fault.Action == ActionRestore {
							<-copies[index]
						}
						t.reportError(ctx, subject, t.executeFault(ctx, index, view.GetState()))
					})
				}
			}
			previousOrdinal = ordinal
			return nil
		},
		onFinish: func(_ int, summary *protocol.Summary) error {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.summaries = append(t.summaries, *summary)
			return nil
		},
	})
	faults.Wait()
	if err != nil {
		return err
	}
	return errors.Join(t.checkAgreement(ctx), t.checkAllReplicas(ctx))
}

func (t *timeline) executeFault(ctx context.Context, index int, state *protocol.State) error {
	round := &state.Round
	fault, anchor := &activeFault{Fault: &t.Faults[index], index: index}, round.OpenTime
	if fault.IsAtDeadline {
		anchor = round.Deadline
	}
	if err := notify.WaitForDuration(ctx, time.Until(state.ToWallTime(anchor).ToTime())+fault.Offset.ToDuration()); err != nil {
		return err
	}
	if fault.isRandom {
		defer acquireLock(t.randomMutex, 1)()
	}
	t.resolveTargets(ctx, fault)
	allowRestarts := sync.OnceFunc(t.deferRestarts(fault))
	defer allowRestarts()
	event := &FaultEvent{Index: index, Action: fault.Action, Round: round.Number, Depots: fault.depots, StartTime: time.Now()}
	for _, node := range devnet.FilterNodes(t.nodes, devnet.RoleValidator) {
		event.LocalValidators = event.LocalValidators.Add(node.DepotIndex)
	}
	if err := t.startFault(ctx, fault); err != nil {
		return err
	}
	event.AppliedTime = time.Now()
	t.recordFault(fault, event)
	t.announceExternalFault(fault, "started")
	return t.finishFault(ctx, fault, event, allowRestarts)
}

// recordFault replaces the earlier record of fault by this machine.
func (t *timeline) recordFault(fault *activeFault, event *FaultEvent) {
	if len(fault.nodes) > 0 || fault.isProposal() || fault.Action == ActionPartition {
		t.log.record(Event{Fault: event})
	}
}

// finishFault ends a started fault after its duration, and waits for the recovery.
func (t *timeline) finishFault(ctx context.Context, fault *activeFault, event *FaultEvent, allowRestarts func()) error {
	if fault.Duration == nil {
		return nil
	}
	// A killed process is down from its signal, although a busy kernel reports its exit much later.
	endTime := cmp.Or(fault.killTime, event.AppliedTime).Add(fault.Duration.ToDuration())
	if err := notify.WaitForDuration(ctx, time.Until(endTime)); err != nil {
		return err
	}
	event.EndTime = time.Now()
	t.recordFault(fault, event)
	t.announceExternalFault(fault, "ended")
	if err := t.endFault(ctx, fault); err != nil {
		return err
	} else if fault.isExternalPowerLoss() && len(fault.nodes) > 0 {
		return fmt.Errorf("the machine did not lose power within %v s", *fault.Duration)
	}
	allowRestarts()
	return t.measureRecovery(ctx, fault, event)
}

func (t *timeline) measureRecovery(ctx context.Context, fault *activeFault, event *FaultEvent) error {
	if fault.MaxRecovery == 0 {
		return nil
	}
	defer t.recordFault(fault, event)
	err := t.waitForRecovery(ctx, fault, event.EndTime)
	event.Recovery = measureSeconds(event.EndTime, time.Now())
	return err
}

// selectNodes returns the nodes of this machine that fault hits in depots.
func (t *timeline) selectNodes(fault *Fault, depots []int) []devnet.Node {
	return slices.DeleteFunc(slices.Clone(t.nodes), func(node devnet.Node) bool {
		return !slices.Contains(depots, node.DepotIndex) || !fault.matchesProcess(node)
	})
}

func (t *timeline) resolveTargets(ctx context.Context, fault *activeFault) {
	depots := fault.Depots
	if fault.IsLeader {
		depots = t.findLeader(ctx)
	}
	fault.depots = newDepotSet(depots)
	fault.nodes = t.selectNodes(fault.Fault, depots)
}

// findLeader returns the leader of the current view of the first validator on this machine
// that answers, or nothing.
func (t *timeline) findLeader(ctx context.Context) []int {
	for _, node := range devnet.FilterNodes(t.nodes, devnet.RoleValidator) {
		metrics, _ := t.fetchMonitoring(ctx, node, daemon.PathMetrics) // The next validator replaces one that is down.
		_, remainder, _ := strings.Cut(string(metrics), "\n"+leaderMetric+" ")
		value, _, _ := strings.Cut(remainder, "\n")
		if leader, err := strconv.Atoi(value); err == nil {
			return []int{leader}
		}
	}
	return nil
}

func (t *timeline) fetchMonitoring(ctx context.Context, node devnet.Node, path string) ([]byte, error) {
	target := transport.Target{URL: "http://" + t.Layout.GetMonitoringAddress(node)}
	return t.http.Fetch(ctx, target, httpclient.Request{Path: path, StallTimeout: monitoringTimeout}, maxMetricsSize)
}

// updateFaults calls change, which may modify activeFaults, and writes the conditions of all nodes.
func (t *timeline) updateFaults(change func()) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	for _, node := range t.nodes {
		conditions := nodeConditions{LinkMbits: t.getLinkMbits(node)}
		conditions.Committee = t.committee
		for _, fault := range t.activeFaults {
			fault.addToConditions(t.getCommittee(), node, &conditions)
		}
		err = errors.Join(err, t.writeConditions(node, conditions))
	}
	return err
}

// listActiveActions returns the actions of the running faults that hit the process with name.
func (t *timeline) listActiveActions(name string) (actions []Action) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, fault := range t.activeFaults {
		if slices.ContainsFunc(fault.nodes, func(node devnet.Node) bool { return node.String() == name }) {
			actions = append(actions, fault.Action)
		}
	}
	return actions
}

func (t *timeline) hasFullDisk(name string) bool {
	return slices.Contains(t.listActiveActions(name), ActionFullDisk)
}

func (t *timeline) listSummaries() []protocol.Summary {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.summaries)
}
