"""The section "Delays" of protocol.md."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from fedledger_audit.errors import VerificationError, require
from fedledger_audit.genesis_records import ZERO
from fedledger_audit.ledger_records import Delay
from fedledger_audit.merkle import hash_value
from fedledger_audit.proposal_records import (
    CancelReplacement,
    Proposal,
    ReplaceModel,
    SetTaskStatus,
)
from fedledger_audit.task_records import DelayedReplacement
from fedledger_audit.task_set import TaskSet
from fedledger_audit.tasks import Task
from fedledger_audit.validation import check_range

MAX_DELAY_ROUNDS = 1 << 20
ApplyProposal = Callable[[Proposal], None]  # Applies one as if it had no delay.


def set_delay(task: Task, delay: Delay | None, replacement: Proposal | None = None) -> None:
    task.state, task.delayed_proposal = replace(task.state, delay=delay), replacement


def try_proposal(
    task_set: TaskSet, proposal: Proposal, apply_proposal: ApplyProposal
) -> Callable[[], None]:
    """Applies an action 6 or 19, or fails without a change. The result undoes it."""
    index = task_set.find_index(proposal.task)
    task = task_set.tasks[index]
    saved = task.next_config, task.changes, task_set.next_specs[index]

    def undo_proposal() -> None:
        task.next_config, task.changes, task_set.next_specs[index] = saved

    try:
        apply_proposal(proposal)
    except VerificationError:
        undo_proposal()
        raise
    return undo_proposal


def commit_proposal(task_set: TaskSet, proposal: Proposal, apply_proposal: ApplyProposal) -> None:
    """Applies or announces proposal, and ends the delay that it supersedes."""
    action, round_count = proposal.action, proposal.delay_rounds
    check_range(round_count, 0, MAX_DELAY_ROUNDS, "delay_rounds")
    if isinstance(action, ReplaceModel) and round_count:
        try_proposal(task_set, proposal, apply_proposal)()
        task = task_set.tasks[task_set.find_index(proposal.task)]
        require(task.delayed_proposal or not task.state.delay, "the task awaits its start")
        assert proposal.base is not None
        replacement = DelayedReplacement(action.model, hash_value(action.config), proposal.base)
        set_delay(task, Delay(round_count, round_count, hash_value(replacement)), proposal)
        return
    task_count = len(task_set.tasks)
    apply_proposal(proposal)
    if len(task_set.tasks) > task_count:
        if round_count:
            task_set.set_status(task_count, "paused")
            set_delay(task_set.tasks[-1], Delay(round_count, round_count, ZERO))
        return
    require(not round_count, "the action of the proposal permits no delay")
    task = task_set.tasks[task_set.find_index(proposal.task)]
    match action:
        case CancelReplacement(replacement_hash):
            is_announced = task.state.delay and task.state.delay.replacement == replacement_hash
            require(task.delayed_proposal and is_announced, "the replacement is not announced")
            set_delay(task, None)
        case ReplaceModel() if task.delayed_proposal:
            set_delay(task, None)
        case SetTaskStatus(status) if status == "removed" or not task.delayed_proposal:
            set_delay(task, None)


def advance_delays(task_set: TaskSet, apply_proposal: ApplyProposal) -> None:
    """Counts an opening, and applies each change that is due and still valid."""
    for task in task_set.tasks:
        delay, proposal = task.state.delay, task.delayed_proposal
        if delay is None or task.state.round.phase == "aggregating":
            continue
        if delay.remaining_rounds:
            set_delay(task, replace(delay, remaining_rounds=delay.remaining_rounds - 1), proposal)
        elif not (proposal and task.changes.model):
            set_delay(task, None)
            start = Proposal(5, 0, 0, SetTaskStatus("active"), task=task.state.task)
            with suppress(VerificationError):
                try_proposal(task_set, proposal or start, apply_proposal)
