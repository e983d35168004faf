package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
)

// An external fault is injected by whoever controls the machines. Each machine that it concerns prints
// "faults[I] started" at its time, so that the operator needs no clock:
//
//   - For a power_loss, the machine first pauses its nodes, so their unsynced writes are those of that instant. The
//     operator cuts the power within Duration, and repeats the depot command, which ends the fault.
//   - The operator starts a partition within externalPartitionDelay, and heals it after "faults[I] ended".

func (f *Fault) isExternalPowerLoss() bool { return f.IsExternal && f.Action == ActionPowerLoss }

// getLocalAction returns what the timeline itself does to the processes of f.
func (f *Fault) getLocalAction() Action {
	if f.isExternalPowerLoss() {
		return ActionPause
	}
	return f.Action
}

// getEffectDelay returns the time from FaultEvent.AppliedTime until f is certainly in effect.
func (f *Fault) getEffectDelay() time.Duration {
	if f.IsExternal && f.Action == ActionPartition {
		return externalPartitionDelay
	}
	return faultEffectDelay
}

func (s *Scenario) validateExternalFault(fault *Fault) error {
	if !fault.IsExternal {
		return nil
	}
	errs := []error{
		checkMembers("action of an external fault", []Action{fault.Action}, []Action{ActionPowerLoss, ActionPartition}),
	}
	if fault.Duration == nil || fault.IsLeader || fault.Process != "" {
		errs = append(errs, errors.New("an external fault requires duration_seconds, and neither leader nor process"))
	}
	// A restarted machine has lost the state of those faults.
	if fault.Action == ActionPowerLoss && (s.RandomFaults.RoundInterval > 0 || slices.ContainsFunc(s.Faults,
		func(other Fault) bool { return other.isProposal() || other.Action == ActionRestore })) {
		errs = append(errs, errors.New("an external power_loss excludes proposals, restore and random_faults"))
	}
	return errors.Join(errs...)
}

func (t *timeline) announceExternalFault(fault *activeFault, state string) {
	if fault.IsExternal && (len(fault.nodes) > 0 || fault.Action == ActionPartition) {
		fmt.Fprintf(t.Runtime.getLogOutput(), "faults[%d] %s\n", fault.index, state)
	}
}

// isAwaitingPowerLoss reports whether the operator may kill the process with name before this one.
func (t *timeline) isAwaitingPowerLoss(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.activeFaults, func(fault *activeFault) bool {
		return fault.isExternalPowerLoss() && slices.ContainsFunc(fault.nodes, func(node devnet.Node) bool {
			return node.String() == name
		})
	})
}

// resumeFaults reads what earlier processes of this machine have executed. It is called before the nodes start, which
// ends each fault that had stopped them. The functions that it returns finish the faults once the nodes run.
func (t *timeline) resumeFaults() (continuations []func(context.Context), _ error) {
	t.earlierEvents = map[int]*FaultEvent{}
	if err := readEventFile(t.log.file.Name(), func(event *Event) error {
		if event.Fault != nil && event.Fault.Index < len(t.Faults) {
			t.earlierEvents[event.Fault.Index] = event.Fault
		}
		return nil
	}); err != nil {
		return nil, err
	}
	for index, event := range t.earlierEvents {
		fault := &activeFault{Fault: &t.Faults[index], index: index, depots: event.Depots}
		fault.nodes = t.selectNodes(fault.Fault, slices.Collect(event.Depots.All()))
		if event.EndTime.IsZero() && slices.Contains(resumedActions, fault.Action) {
			t.activeFaults = append(t.activeFaults, fault)
		} else if event.EndTime.IsZero() && !fault.isProposal() {
			event.EndTime = time.Now()
			t.recordFault(fault, event)
		}
		continuations = append(continuations, func(ctx context.Context) {
			subject := fmt.Sprintf("faults[%d]", index)
			if event.EndTime.IsZero() && !fault.isProposal() {
				t.reportError(ctx, subject, t.finishFault(ctx, fault, event, func() {}))
			} else if event.Recovery == 0 && !event.EndTime.IsZero() {
				t.reportError(ctx, subject, t.measureRecovery(ctx, fault, event))
			}
		})
	}
	return continuations, nil
}

// resumedActions continue after a restart of the machine.
var resumedActions = []Action{ActionByzantine, ActionPartition, ActionClockOffset, ActionSlowLink}
