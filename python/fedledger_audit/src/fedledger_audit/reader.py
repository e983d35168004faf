"""Typed reads of the HTTP API, each verified against one signed head."""

import logging
import time
from collections.abc import Iterator, Sequence
from functools import cached_property, partial, reduce
from itertools import islice
from typing import Any, TypeVar

from fedledger_audit.archive import ContinuousArchive
from fedledger_audit.codec import decode, decode_json
from fedledger_audit.errors import UnavailableError, UsageError, require, require_equal
from fedledger_audit.genesis_records import ZERO, FrozenBase, Roster
from fedledger_audit.ledger_records import (
    ArchiveIndex,
    Block,
    CommittedBlock,
    Head,
    HeaderProof,
    State,
    Summary,
    Transition,
)
from fedledger_audit.log import Log, verify_header_proof
from fedledger_audit.merkle import extract_frontier, hash_bytes, hash_header, hash_node, hash_value
from fedledger_audit.sources import Sources
from fedledger_audit.task_records import (
    TaskDirectory,
    format_task_path,
    load_directory,
    load_task_state,
)
from fedledger_audit.validation import check_roster

MAX_CURRENT_HEAD_AGE_MS = 10_000  # Twice the interval of the blocks of an idle network.
PAGE_LENGTH = 256
BLOCK_RANGE_LENGTH = 64
MAX_FRAME_SIZE = 4 + 2_162_688
MAX_RECORD_SIZE = 1 << 20  # A head, transition, header proof, archive index or page of summaries.
MAX_OBJECT_SIZE = 1 << 28  # Fits a registry of 2^20 units with the longest names.

T = TypeVar("T")
logger = logging.getLogger(__name__)


def split_frames(data: bytes) -> Iterator[bytes]:
    offset = 0
    while offset < len(data):
        end = offset + 4 + int.from_bytes(data[offset : offset + 4])
        require(end <= min(len(data), offset + MAX_FRAME_SIZE), "a frame is truncated or too large")
        yield data[offset + 4 : end]
        offset = end


def is_old(head: Head) -> bool:
    wall_time_ms = head.last.header.time_ms - head.last.state.time_offset_ms
    return abs(time.time() * 1000 - wall_time_ms) > MAX_CURRENT_HEAD_AGE_MS


class Reader:
    """Fetches the heads of all sources on construction, and reads the log of the largest.

    state and the summaries are those of task.
    """

    def __init__(
        self, sources: Sources, log: Log, task: str, known_head: Head | None = None
    ) -> None:
        self.sources = sources
        self.log = log
        self.task = task
        # One of f + 1 depots is honest, so f cannot hide rounds with an old head.
        self.min_head_count = min_count = sources.max_faulty_count + 1 if sources.is_roster else 1
        heads = sources.fetch_values(
            "/v1/head", MAX_RECORD_SIZE, self._verify_head, len(sources.groups), min_count
        )
        self.head_count = len(heads)
        if all(map(is_old, heads)):  # Any number of honest stores may be full or cut off.
            heads += sources.fetch_from_siblings("/v1/head", MAX_RECORD_SIZE, self._verify_head)
        heads += [known_head] if known_head else []
        self.head = max(heads, key=lambda head: head.checkpoint.checkpoint.size)
        self.checkpoint = self.head.checkpoint.checkpoint
        self.verified_bases: set[FrozenBase] = set()
        self.pages: dict[int, tuple[Summary, ...]] = {}
        for head in {head.checkpoint.checkpoint: head for head in heads}.values():
            self._compare_head(head)

    @cached_property
    def directory(self) -> TaskDirectory:
        return load_directory(self.head.last.state, self.fetch_encoded_object)

    @cached_property
    def task_index(self) -> int:
        names = [spec.name for spec in self.directory.tasks]
        if self.task not in names:
            raise UsageError(
                f"the network has no task {self.task}; it has {[n or 'default' for n in names]}"
            )
        return names.index(self.task)

    @cached_property
    def state(self) -> State:
        return load_task_state(self.head.last.state, self.task_index, self.fetch_encoded_object)

    def _check_archived_task(self, task: str) -> None:
        if task != self.task:
            raise UsageError(f"the archive holds task {task or 'default'}; select that with --task")

    def _compare_head(self, head: Head) -> None:
        """Requires that the log of head is a prefix of that of self.head."""
        older = head.checkpoint.checkpoint
        message = (
            f"the signed checkpoints of sizes {older.size} and {self.checkpoint.size} conflict"
        )
        if older.size == self.checkpoint.size:
            require(older == self.checkpoint, message)
            return
        require(head.last.header.time_ms < self.head.last.header.time_ms, message)
        try:
            proof = self.fetch_header_proof(older.size - 1)
        except UnavailableError as error:
            if self.sources.is_roster:
                raise
            # A static mirror has the proofs of only some heights.
            logger.warning("warning: the head of size %d is not compared: %s", older.size, error)
            return
        frontier = extract_frontier(older.size - 1, self.checkpoint.size, proof.proof)
        root = reduce(
            lambda right, left: hash_node(left, right), frontier[::-1], hash_header(proof.header)
        )
        require(root == older.root, message)

    def fetch_archive_indexes(self) -> tuple[Sequence[int], bool]:
        """Returns the summary indexes of the archive, and whether it has the whole ledger."""
        if isinstance(self.sources, ContinuousArchive):
            self._check_archived_task(self.sources.task)
            start, end = self.sources.index.start_index, self.sources.index.end_index
            require(end <= self.state.summary_count, "the archive lists summaries after its head")
            return range(start, end), False
        parse = partial(decode_json, ArchiveIndex)
        index = self.sources.fetch_value("/v1/archive", MAX_RECORD_SIZE, parse)
        require_equal(index.network_id, self.log.network_id, "the network ID of the archive")
        bounds = [bound for span in index.summaries for bound in (span.start, span.end)]
        writer_times = [index.writer_time_ms] if index.writer_time_ms else []
        version = ArchiveIndex.LATEST_VERSION if writer_times else 1
        require_equal(index.version, version, "the format version of the archive")
        checksum = hash_value(
            (index.has_unfinished_round, *bounds, *writer_times, *filter(None, [index.task]))
        )
        require(index.checksum in (ZERO, checksum), "the index of the archive is damaged")
        self._check_archived_task(index.task)
        indexes: list[int] = []
        for span in index.summaries:
            is_ascending = not indexes or indexes[-1] < span.start
            is_valid = is_ascending and span.start < span.end <= self.state.summary_count
            require(is_valid, f"the archive lists the invalid range {span}")
            indexes += range(span.start, span.end)
        # Release 0.1 wrote neither the flag nor the checksum.
        is_unmarked = index.checksum == ZERO and self.state.blobs_retained_from > 1
        has_tail = index.has_unfinished_round or is_unmarked
        return indexes, has_tail and len(indexes) == self.state.summary_count

    def fetch_content(self, path: str, digest: bytes, max_size: int) -> bytes:
        def verify(data: bytes) -> bytes:
            require_equal(hash_bytes(data), digest, "the SHA-256 of the content")
            return data

        return self.sources.fetch_value(path, max_size, verify)

    def fetch_encoded_object(self, digest: bytes) -> bytes:
        return self.fetch_content(f"/v1/objects/{digest.hex()}", digest, MAX_OBJECT_SIZE)

    def fetch_object(self, object_type: type[T], digest: bytes) -> T:
        return decode(object_type, self.fetch_encoded_object(digest))

    def fetch_roster(self, digest: bytes) -> Roster:
        roster_type: Any = Roster
        roster = tuple(self.fetch_object(roster_type, digest))
        check_roster(roster)
        return roster

    def fetch_header_proof(self, height: int) -> HeaderProof:
        def verify(data: bytes) -> HeaderProof:
            proof = decode(HeaderProof, data)
            verify_header_proof(proof, self.checkpoint, height)
            return proof

        path = f"/v1/headers/{height}/{self.checkpoint.size}"
        return self.sources.fetch_value(path, MAX_RECORD_SIZE, verify)

    def fetch_blocks(self, start: int, end: int) -> Iterator[Block]:
        """Yields the committed blocks at the heights start to end - 1."""
        require(end <= self.checkpoint.size, f"block {end - 1} is beyond the checkpoint")
        for first in range(start, end, BLOCK_RANGE_LENGTH):
            heights = range(first, min(first + BLOCK_RANGE_LENGTH, end))
            last_header = self.fetch_header_proof(heights[-1]).header
            yield from self.sources.fetch_value(
                f"/v1/blocks/{heights.start}/{heights.stop}",
                len(heights) * MAX_FRAME_SIZE,
                partial(self._verify_blocks, len(heights), hash_header(last_header)),
            )

    def get_summary(self, index: int) -> Summary:
        """Returns a summary of the signed log."""
        start = index - index % PAGE_LENGTH
        last_start = start
        while last_start not in self.pages and self._is_chained(last_start + PAGE_LENGTH):
            last_start += PAGE_LENGTH
        for page_start in range(last_start, start - 1, -PAGE_LENGTH):
            if page_start not in self.pages:
                self.pages[page_start] = self._fetch_page(page_start)
        return self.pages[start][index - start]

    def _is_chained(self, end: int) -> bool:
        """Reports whether the page before index end is verified by the next one, not a header."""
        if not isinstance(self.sources, ContinuousArchive) or end >= self.state.summary_count:
            return False
        return not self.sources.index.start_index < end <= self.sources.index.end_index

    def _fetch_page(self, start: int) -> tuple[Summary, ...]:
        end = min(start + PAGE_LENGTH, self.state.summary_count)

        def verify(data: bytes) -> tuple[Summary, ...]:
            page = decode(tuple[Summary, ...], data)
            require([s.index for s in page] == [*range(start, end)], "the page has other indexes")
            links = [summary.previous for summary in page[1:]]
            links.append(self._fetch_summary_hash(page[-1]))
            for summary, link in zip(page, links, strict=True):
                require_equal(hash_value(summary), link, f"the hash of summary {summary.index}")
            return page

        path = format_task_path(self.task, f"/v1/summaries/{start}/{end}")
        return self.sources.fetch_value(path, MAX_RECORD_SIZE, verify)

    def _fetch_summary_hash(self, served: Summary) -> bytes:
        """Returns the logged hash at the index of served. An archive may lack the later pages."""
        end, state = served.index + 1, self.state
        if self._is_chained(end):
            return self.get_summary(end).previous
        if end != state.summary_count:
            require(
                served.height < self.checkpoint.size, f"summary {served.index} is beyond the log"
            )
            network = self.fetch_header_proof(served.height).state
            state = load_task_state(network, self.task_index, self.fetch_encoded_object)
        if state.summary_count == end + 1:  # The same block also recorded skipped round numbers.
            return self.fetch_object(Summary, state.last_summary).previous
        require_equal(state.summary_count, end, f"the summary count at height {served.height}")
        return state.last_summary

    def _verify_head(self, data: bytes) -> Head:
        head = decode(Head, data)
        for epoch in range(len(self.log.validator_sets), head.last.header.epoch + 1):
            self.log = self.sources.fetch_value(
                f"/v1/transitions/{epoch}",
                MAX_RECORD_SIZE,
                lambda body: self.log.apply_transition(decode(Transition, body)),
            )
        self.log.verify_head(head)
        return head

    def _verify_blocks(self, count: int, last_hash: bytes, data: bytes) -> list[Block]:
        frames = list(islice(split_frames(data), count + 1))
        require_equal(len(frames), count, "the number of blocks")
        blocks, expected_hash = [], last_hash
        for frame in reversed(frames):
            committed = decode(CommittedBlock, frame)
            header = committed.block.header
            require_equal(hash_header(header), expected_hash, f"the hash of block {header.height}")
            self.log.verify_block(committed)
            blocks.append(committed.block)
            expected_hash = header.parent
        return blocks[::-1]
