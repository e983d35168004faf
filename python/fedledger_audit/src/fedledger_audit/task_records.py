"""The ledger objects of the section "Tasks" of protocol.md. The order of fields is the encoding."""

import re
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Annotated

from fedledger_audit.codec import U32, Hash, Kind, decode
from fedledger_audit.errors import require
from fedledger_audit.genesis_records import ZERO, ModelHashes, Retention
from fedledger_audit.ledger_records import State
from fedledger_audit.proposal_records import (
    NO_CANDIDATE,
    ConfigBase,
    HoldRelease,
    RollBack,
    RoundModel,
)

DEFAULT_TASK = ""
TASK_NAME_PATTERN = re.compile("[a-z0-9][a-z0-9_-]{0,31}")
# The fields of a State that each task has for itself.
TASK_FIELDS = (
    "round",
    "config",
    "summary_count",
    "last_summary",
    "retention",
    "blobs_retained_from",
    "models_retained_from",
    "void_ranges",
    "retention_period_ms",
    "release",
    "void_blobs_retained_from",
    "task",
    "next_config",
    "pending_changes",
    "idle_rounds",
    "delay",
)

FetchObject = Callable[[bytes], bytes]  # Returns the verified bytes of a ledger object.


@dataclass(frozen=True)
class TaskSpec:
    name: str
    status: str
    source: Annotated[str | None, Kind.NULLABLE] = None
    first_bucket: U32 = 0
    bucket_count: U32 = 0
    unit_count: U32 = 0
    units: Hash = ZERO
    unit_pages: Hash = ZERO
    initial: RoundModel = NO_CANDIDATE.model


@dataclass(frozen=True)
class TaskDirectory:
    tasks: tuple[TaskSpec, ...] = (TaskSpec(DEFAULT_TASK, "active"),)


@dataclass(frozen=True)
class TaskStates:
    states: tuple[Hash, ...]


@dataclass(frozen=True)
class ReleaseActions:
    """The proposals of one round that affect the release rule."""

    hold: Annotated[HoldRelease | None, Kind.NULLABLE] = None
    forced: Annotated[RoundModel | None, Kind.NULLABLE] = None
    explicitly_forced: Annotated[RoundModel | None, Kind.NULLABLE] = None
    rollback: Annotated[RollBack | None, Kind.NULLABLE] = None
    is_replaced: bool = False


@dataclass(frozen=True)
class PendingChanges:
    model: Annotated[ModelHashes | None, Kind.NULLABLE] = None
    release_actions: ReleaseActions = ReleaseActions()


@dataclass(frozen=True)
class DelayedReplacement:
    model: ModelHashes
    config: Hash
    base: ConfigBase


@dataclass(frozen=True)
class TaskState(State):
    """A State in which all but TASK_FIELDS are zero."""

    FIRST_VERSION = LATEST_VERSION = 0


def format_task_path(task: str, path: str) -> str:
    return f"/v1/tasks/{task}{path.removeprefix('/v1')}" if task else path


def extract_default_task(state: State) -> TaskState:
    own = {name: getattr(state, name) for name in TASK_FIELDS}
    own["round"] = state.default_round or state.round
    return TaskState(version=0, roster=ZERO, units=ZERO, governance=ZERO, **own)


def start_task_state(spec: TaskSpec, state: State, retention: Retention) -> TaskState:
    """Returns the state, without a release, of a task that the block after state adds."""
    number_0 = replace(state.round, number=0, phase="genesis", base_model=spec.initial.model)
    first = replace(number_0, sampled_count=0, replay_start=0, manifest=ZERO)
    return TaskState(
        0, first, spec.initial.config, ZERO, ZERO, ZERO, 0, ZERO, retention, 0, 0, task=spec.name
    )


def load_directory(state: State, fetch_object: FetchObject) -> TaskDirectory:
    if state.tasks is None:
        return TaskDirectory()
    return decode(TaskDirectory, fetch_object(state.tasks.directory))


def load_task_state(state: State, index: int, fetch_object: FetchObject) -> TaskState:
    """Returns the fields of the task with index in the directory of state."""
    if index == 0:
        return extract_default_task(state)
    hashes = decode(TaskStates, fetch_object(state.tasks.states)).states if state.tasks else ()
    require(index <= len(hashes), f"the state has no task with index {index}")
    return decode(TaskState, fetch_object(hashes[index - 1]))
