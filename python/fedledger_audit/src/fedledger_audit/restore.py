"""The chain at a starting point, which is a block that opens a round."""

import functools
from collections.abc import Iterator

from fedledger_audit.chain import Chain
from fedledger_audit.codec import Key, decode
from fedledger_audit.errors import require, require_equal
from fedledger_audit.genesis_records import ZERO, Config, GenesisFile
from fedledger_audit.governance import Governor
from fedledger_audit.ledger_records import HeaderProof, Manifest, Summary, VoidRangePage
from fedledger_audit.merkle import hash_value
from fedledger_audit.proposal_records import Governance, Proposal, ReplaceModel
from fedledger_audit.reader import Reader
from fedledger_audit.rounds import UpdateSet
from fedledger_audit.samples import draw_samples
from fedledger_audit.task_records import (
    DelayedReplacement,
    PendingChanges,
    TaskState,
    load_directory,
    load_task_state,
)
from fedledger_audit.task_set import TaskSet
from fedledger_audit.tasks import Task
from fedledger_audit.units import load_units


def restore_chain(reader: Reader, file: GenesisFile, proof: HeaderProof) -> Chain:
    state, height = proof.state, proof.header.height
    require_equal(state.round.open_height, height, "the opening height of the starting point")
    fetch_object = functools.cache(reader.fetch_encoded_object)
    governance = reader.fetch_object(Governance, state.governance)
    units = load_units(reader.fetch_encoded_object, state.units)
    directory = load_directory(state, fetch_object)
    require(directory.tasks, "the task directory is empty")
    task_set = TaskSet(directory, [], is_recorded=state.tasks is not None)
    for index, spec in enumerate(directory.tasks):
        own = load_task_state(state, index, fetch_object)
        initial_model = spec.initial.model if index else file.genesis.model
        task = Task(own, decode(Config, fetch_object(own.config)), initial_model.model)
        if (next_config := own.next_config if index else governance.next_config) != ZERO:
            task.next_config = decode(Config, fetch_object(next_config))
        if spec.unit_count and spec.status != "removed":
            task.keys = frozenset(reader.fetch_object(tuple[Key, ...], spec.units))
        if own.round.phase == "aggregating":
            task.manifest = reader.fetch_object(Manifest, own.round.manifest)
            task.changes = reader.fetch_object(PendingChanges, own.pending_changes)
        if own.delay and own.delay.replacement != ZERO:
            delayed = reader.fetch_object(DelayedReplacement, own.delay.replacement)
            action = ReplaceModel(decode(Config, fetch_object(delayed.config)), delayed.model)
            task.delayed_proposal = Proposal(5, 0, 0, action, delayed.base, task=own.task)
        task.void_ranges.restore_pages(own, functools.partial(reader.fetch_object, VoidRangePage))
        task_set.tasks.append(task)
        if not task_set.has_ended(index):
            _restore_replays(reader, task)
    governor = Governor(reader.fetch_roster(state.roster), units, governance)
    if state.sample_units != ZERO:
        units = load_units(reader.fetch_encoded_object, state.sample_units)
    drawn_indexes = state.tasks.sample.indexes if state.tasks else ()
    draws = [
        task_set.build_draw(
            index, task.config.parameters.sample_size, task.config.parameters.tenure
        )
        for index, task in enumerate(task_set.tasks)
        if index in drawn_indexes or task.state.round.phase == "open"
    ]
    window_seeds = state.window.seeds if state.window else ()
    for index, keys in draw_samples(state.round.seed, units, draws, window_seeds).keys.items():
        task = task_set.tasks[index]
        task.update_set = UpdateSet(
            task.state.round, keys & governor.next_active.keys(), task.config
        )
    validators = reader.log.get_validators(height + 1)
    return Chain(file.network_id, proof.header, state, validators, governor, task_set)


def _list_replay_window(reader: Reader, state: TaskState) -> Iterator[Summary]:
    """Yields the summaries from the last. An archive has those of other tasks only as objects."""
    digest, index = state.last_summary, state.summary_count
    while index > 0:
        index -= 1
        if state.task == reader.task:
            summary = reader.get_summary(index)
            require_equal(hash_value(summary), digest, f"the hash of summary {index}")
        else:
            summary = reader.fetch_object(Summary, digest)
        if summary.round < state.round.replay_start:
            return
        yield summary
        digest = summary.previous


def _restore_replays(reader: Reader, task: Task) -> None:
    if task.manifest:
        task.replays = {update.blob: task.manifest.round for update in task.manifest.updates}
    for summary in _list_replay_window(reader, task.state):
        if summary.committed_count:  # An archive omits the other manifests of the window.
            for update in reader.fetch_object(Manifest, summary.manifest).updates:
                task.replays.setdefault(update.blob, summary.round)
