"""The section "Tasks" of protocol.md: the proposals that add and remove tasks, and their draws."""

from dataclasses import replace

from fedledger_audit.errors import require, require_equal
from fedledger_audit.genesis_records import ZERO, UnitPageIndex
from fedledger_audit.governance import Governor
from fedledger_audit.ledger_records import State
from fedledger_audit.merkle import hash_value
from fedledger_audit.proposal_records import AddTask, RoundModel
from fedledger_audit.release import start_release
from fedledger_audit.samples import BUCKET_COUNT, Draw
from fedledger_audit.task_records import (
    TASK_NAME_PATTERN,
    TaskDirectory,
    TaskSpec,
    start_task_state,
)
from fedledger_audit.tasks import Task, copy_network_parameters
from fedledger_audit.validation import check_ascending, check_config, check_range
from fedledger_audit.versions import hash_schema

MAX_TASK_COUNT = 16
MAX_DIRECTORY_LENGTH = 1024
MAX_LIST_LENGTH = 25_000


class TaskSet:
    """tasks has the order of next_specs. Those beyond specs start when the next round opens."""

    def __init__(self, directory: TaskDirectory, tasks: list[Task], *, is_recorded: bool) -> None:
        self.specs, self.next_specs = directory.tasks, list(directory.tasks)
        self.tasks = tasks
        self.is_recorded = is_recorded  # Whether the governance object names next_specs.
        self.added_hashes: set[bytes] = set()  # The objects that add_task has created.

    def list_started(self) -> list[Task]:
        return self.tasks[: len(self.specs)]

    def find_index(self, name: str) -> int:
        """Returns the index of a task that has started."""
        names = [spec.name for spec in self.specs]
        require(name in names, f"the network has no task {name!r}")
        return names.index(name)

    def has_ended(self, index: int) -> bool:
        is_removed = index < len(self.specs) and self.specs[index].status == "removed"
        return is_removed and self.tasks[index].state.round.phase == "idle"

    def hash_next_directory(self) -> bytes:
        return hash_value(TaskDirectory(tuple(self.next_specs))) if self.is_recorded else ZERO

    def build_draw(self, index: int, size: int, tenure: int = 0) -> Draw:
        return Draw(index, self.next_specs[index], self.tasks[index].keys, size, tenure)

    def list_requested_draws(self) -> list[Draw]:
        """Returns the draws of a next round in which every active task has a sample."""
        return [
            self.build_draw(index, task.next_config.parameters.sample_size)
            for index, task in enumerate(self.tasks)
            if self.next_specs[index].status == "active"
        ]

    def advance_intervals(self) -> tuple[list[Draw], list[Draw], int]:
        """Returns the draws of the round that opens and of the next one, and the longest tenure."""
        draws, next_draws, max_tenure = [], [], 0
        for index, task in enumerate(self.tasks):
            # The config of a task that keeps its round stays in force.
            config = task.config if task.state.round.phase == "aggregating" else task.next_config
            idle_count = 0
            if self.next_specs[index].status == "active":
                idle_count = max(1, config.parameters.round_interval) - 1
                draw = self.build_draw(
                    index, config.parameters.sample_size, config.parameters.tenure
                )
                max_tenure = max(max_tenure, draw.tenure)
                was_active = index < len(self.specs) and self.specs[index].status == "active"
                if remaining_count := min(task.state.idle_rounds, idle_count) if was_active else 1:
                    idle_count = remaining_count - 1
                else:
                    draws.append(draw)
                if idle_count == 0:
                    next_draws.append(draw)
            task.state = replace(task.state, idle_rounds=idle_count)
        return draws, next_draws, max_tenure

    def set_status(self, index: int, status: str) -> None:
        allowed = {"active", "paused", *(["removed"] if index else [])}
        delay = self.tasks[index].state.delay
        awaits_start = delay is not None and delay.replacement == ZERO
        is_valid = status in allowed and (awaits_start or status != self.next_specs[index].status)
        require(is_valid, f"the task cannot get the status {status!r}")
        self.next_specs[index] = replace(self.next_specs[index], status=status)
        self.is_recorded = True

    def add_task(self, name: str, action: AddTask, network: State, governor: Governor) -> None:
        names = [spec.name for spec in self.next_specs]
        is_new = TASK_NAME_PATTERN.fullmatch(name) and name not in (*names, "default")
        require(is_new, f"the task name {name!r} is invalid or in use")
        live_count = sum(spec.status != "removed" for spec in self.next_specs)
        check_range(live_count + 1, 1, MAX_TASK_COUNT, "the task count")
        check_range(len(names) + 1, 1, MAX_DIRECTORY_LENGTH, "the length of the task directory")
        config = copy_network_parameters(action.config, self.tasks[0].next_config)
        check_config(config, governor.depot_count)
        if action.source is not None:
            require(action.source in names, f"the network has no source task {action.source!r}")
            expected = hash_schema(self.tasks[names.index(action.source)].next_config.schema)
            require_equal(hash_schema(config.schema), expected, "the schema of the derived task")
        spec = TaskSpec(
            name,
            "active",
            action.source,
            self._allocate_buckets(action.bucket_count),
            action.bucket_count,
            initial=RoundModel(0, action.model, hash_value(config)),
        )
        page_hashes: tuple[bytes, ...] = ()
        if keys := action.units:
            check_range(len(keys), 0, MAX_LIST_LENGTH, "the number of listed units")
            require(not action.bucket_count, "the task has a fraction and a list")
            check_ascending(keys, "the listed keys")
            require(all(map(governor.has_unit, keys)), "the task lists an unknown unit")
            pages = [tuple(key for key in keys if key[0] == byte) for byte in range(256)]
            page_hashes = tuple(map(hash_value, pages))
            page_index = hash_value(UnitPageIndex(page_hashes))
            spec = replace(
                spec, unit_count=len(keys), units=hash_value(keys), unit_pages=page_index
            )
        state = start_task_state(spec, network, self.tasks[0].state.retention)
        task = Task(replace(state, release=start_release(spec.initial)), config, action.model.model)
        task.keys = frozenset(keys)
        self.tasks.append(task)
        self.added_hashes |= {spec.initial.config, spec.units, spec.unit_pages, *page_hashes}
        self.next_specs.append(spec)
        self.is_recorded = True

    def _allocate_buckets(self, count: int) -> int:
        live = (spec for spec in self.next_specs if spec.bucket_count and spec.status != "removed")
        start = 0
        for first, length in sorted((spec.first_bucket, spec.bucket_count) for spec in live):
            if first - start >= count:
                break
            start = first + length
        require(start + count <= BUCKET_COUNT, "the fraction of the task is not free")
        return start
