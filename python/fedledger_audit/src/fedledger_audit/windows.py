"""The section "Windows" of protocol.md."""

from collections.abc import Callable, Iterable
from dataclasses import replace

from fedledger_audit.genesis_records import ZERO, Retention
from fedledger_audit.ledger_records import State, Summary, VoidRange, VoidRangePage
from fedledger_audit.merkle import hash_value
from fedledger_audit.task_records import TaskState

MAX_RANGES_PER_PAGE = 256


class VoidRanges:
    """The pages of void round numbers that reach into a window, oldest first."""

    def __init__(self) -> None:
        self.pages: list[VoidRangePage] = []
        # The hashes of the pages that the last record_summaries created.
        self.created_hashes: list[bytes] = []

    def restore_pages(self, state: State, fetch_page: Callable[[bytes], VoidRangePage]) -> None:
        starts = (state.blobs_retained_from, state.models_retained_from, state.round.replay_start)
        digest = state.void_ranges
        while digest != ZERO:
            page = fetch_page(digest)
            self.pages.insert(0, page)
            is_sufficient = not page.ranges or page.ranges[0].first_round <= min(starts)
            digest = ZERO if is_sufficient else page.previous

    def add_range(self, added: VoidRange) -> None:
        page = self.pages.pop() if self.pages else VoidRangePage((), ZERO)
        last = page.ranges[-1] if page.ranges else None
        is_same_kind = last and (last.skipped, last.has_updates) == (
            added.skipped,
            added.has_updates,
        )
        if last and is_same_kind and last.last_round + 1 == added.first_round:
            added = replace(added, first_round=last.first_round)
            page = replace(page, ranges=page.ranges[:-1])
        elif len(page.ranges) >= MAX_RANGES_PER_PAGE:
            self.pages.append(page)
            page = VoidRangePage((), hash_value(page))
        self.pages.append(replace(page, ranges=(*page.ranges, added)))
        self.created_hashes.append(self.compute_hash())

    def record_summaries(self, summaries: Iterable[Summary]) -> None:
        """Records the summaries of one block."""
        self.created_hashes = []
        for summary in summaries:
            if summary.version > 1 and summary.outcome == "void":
                has_updates = summary.version > 2 and is_counted_void_round(summary)
                is_skipped = summary.reason == "skipped"
                self.add_range(
                    VoidRange(summary.first_round, summary.round, is_skipped, has_updates)
                )

    def compute_hash(self) -> bytes:
        return hash_value(self.pages[-1]) if self.pages else ZERO

    def find_window_start(self, round_number: int, length: int, *, counts_void: bool) -> int:
        """Returns window_start, which may be negative."""
        start = round_number - length
        for void in (void for page in reversed(self.pages) for void in reversed(page.ranges)):
            if void.last_round < start:
                break
            if void.skipped or not counts_void:
                start -= void.last_round - void.first_round + 1
        return start

    def find_void_start(self, length: int, blobs_retained_from: int, version: int) -> int:
        """Returns the length-th latest counted void round if that is greater, else 0."""
        for void in (void for page in reversed(self.pages) for void in reversed(page.ranges)):
            if length == 0 or void.last_round <= blobs_retained_from:
                break
            if void.has_updates or (version == 2 and not void.skipped):
                if (start := void.last_round + 1 - length) >= void.first_round:
                    return start if start > blobs_retained_from else 0
                length -= void.last_round - void.first_round + 1
        return 0


def is_counted_void_round(summary: Summary) -> bool:
    """Reports whether the void summary counts toward the expiry of earlier void rounds."""
    return summary.committed_count > 0 and (summary.version < 4 or summary.reason != "abandoned")


def scale_retention(state: TaskState, previous_period_ms: int, period_ms: int) -> TaskState:
    """Returns the state with the retention of a round that opens with period_ms."""
    reference_ms = state.retention_period_ms or previous_period_ms
    if period_ms == reference_ms:
        return state

    def scale_rounds(count: int) -> int:
        return max(count, (min(count, 2**32 - 1) * reference_ms + period_ms - 1) // period_ms)

    old = state.retention
    retention = Retention(scale_rounds(old.blob_rounds), scale_rounds(old.model_rounds))
    return replace(state, retention=retention, retention_period_ms=min(reference_ms, period_ms))
