"""The sections "Sample", "Samples of tasks" and "Tenure" of protocol.md."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from fedledger_audit.errors import require
from fedledger_audit.genesis_records import ZERO, UnitRegistry
from fedledger_audit.ledger_records import SeedWindow, TaskSample
from fedledger_audit.merkle import hash_bytes
from fedledger_audit.task_records import TaskSpec

BUCKET_COUNT = 1 << 16
TASK_SCORE_LIMIT = 1 << 31


@dataclass(frozen=True)
class Draw:
    """Requests the sample of the task with index. keys is its list of eligible units."""

    index: int
    spec: TaskSpec
    keys: frozenset[bytes]
    size: int
    tenure: int = 0

    def select_eligible(self, keys: Iterable[bytes]) -> set[bytes]:
        if self.spec.unit_count:
            return {key for key in keys if key in self.keys}
        start = self.spec.first_bucket
        end = start + (self.spec.bucket_count or BUCKET_COUNT)
        return {key for key in keys if start <= int.from_bytes(key[:2]) < end}

    def get_rank(self) -> tuple[int, int, int]:
        """Returns the sort key of the drawing order."""
        if self.spec.unit_count:
            return 0, self.spec.unit_count, self.index
        if self.spec.bucket_count:
            return 1, self.spec.bucket_count, self.index
        return 2 if self.index else 3, 0, self.index


@dataclass
class Samples:
    keys: dict[int, set[bytes]] = field(default_factory=dict)  # By task index.
    tasks: TaskSample = TaskSample((), ())  # noqa: RUF009 (It is immutable.)
    threshold: bytes = ZERO
    window: SeedWindow | None = None


def compute_task_score(score: bytes, index: int) -> int:
    return (int.from_bytes(score[:4]) + index * int.from_bytes(score[4:8])) % 2**32 // 2


def mix_bits(value: int) -> int:
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        value = (value ^ value >> shift) * factor % 2**64
    return value ^ value >> 31


def compute_tenure_score(seeds: Iterable[int], key: bytes, index: int) -> int:
    first, second = int.from_bytes(key[:8]), int.from_bytes(key[8:16])
    return min(mix_bits(mix_bits(first ^ seed << 32 ^ index) ^ second) for seed in seeds) >> 33


def draw_samples(
    seed: bytes, units: UnitRegistry, draws: Sequence[Draw], window_seeds: tuple[int, ...] = ()
) -> Samples:
    scores = {unit.key: hash_bytes(seed + unit.key) for unit in units.active}
    samples, lengths = Samples(), []
    for draw in sorted(draws, key=Draw.get_rank):
        seeds = window_seeds[: draw.tenure] if draw.tenure > 1 else ()
        lengths.append(len(seeds))
        if draw.index == 0 and len(draws) == 1 and not seeds:
            drawn = set(sorted(scores, key=scores.__getitem__)[: draw.size])
            samples.threshold = max((scores[key] for key in drawn), default=ZERO)
        else:
            eligible = draw.select_eligible(scores)
            task_scores = {
                key: compute_tenure_score(seeds, key, draw.index)
                if seeds
                else compute_task_score(scores[key], draw.index)
                for key in eligible
            }
            limit = [*sorted(task_scores.values())[draw.size :], TASK_SCORE_LIMIT][0]
            drawn = {key for key, score in task_scores.items() if score < limit}
            previous = samples.tasks
            if draw.index:
                samples.tasks = TaskSample(
                    (*previous.indexes, draw.index), (*previous.limits, limit)
                )
            elif limit:
                samples.threshold = (limit * 2**225 - 1).to_bytes(32)
        samples.keys[draw.index] = drawn
        for key in drawn:
            del scores[key]
    if window_seeds:
        samples.window = SeedWindow(window_seeds, tuple(lengths))
    return samples


def check_capacity(active_keys: Iterable[bytes], draws: Iterable[Draw]) -> None:
    """Requires that each sample is full even if the earlier draws take all that they can."""
    earlier: list[tuple[set[bytes], int]] = []
    for draw in sorted(draws, key=Draw.get_rank):
        eligible = draw.select_eligible(active_keys)
        taken_count = sum(min(size, len(keys & eligible)) for keys, size in earlier)
        name = draw.spec.name or "default"
        require(len(eligible) - taken_count >= draw.size, f"task {name} lacks units for its sample")
        earlier.append((eligible, draw.size))
