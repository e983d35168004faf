"""The section "Continuous archives" of protocol.md: responses derived from an archive's files."""

import functools
import time
from bisect import bisect_right
from collections.abc import Generator
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

from fedledger_audit.codec import I64, U64, Hash, decode, decode_json, encode, measure_item
from fedledger_audit.errors import AuditError, UnavailableError, VerificationError, require
from fedledger_audit.ledger_records import ArchiveIndex, Head, HeaderProof, Summary
from fedledger_audit.merkle import get_left_size, hash_bytes, hash_node
from fedledger_audit.sources import ATTEMPT_COUNT, RETRY_DELAY_SECONDS, TIMEOUT_FACTOR, Sources
from fedledger_audit.task_records import DEFAULT_TASK, format_task_path
from fedledger_audit.transfer import (
    URL_PREFIXES,
    Budget,
    DeadlineError,
    MissingFileError,
    RetryableError,
    has_framing,
    open_file,
    read_prefix,
)

PAGE_LENGTH = 256
TILE_LENGTH = 4096
RANGE_LENGTH = 64
MAX_RECORD_SIZE = 1 << 20
MAX_SEGMENT_SIZE = 1 << 28
CACHED_FILE_COUNT = 48  # The pages of a search, the tiles of a proof and a few segments.


@dataclass(frozen=True)
class Subtree:
    start: U64
    end: U64
    root: Hash


@dataclass(frozen=True)
class Index:
    LATEST_VERSION = 1

    version: U64
    network_id: Hash
    is_ledger_only: bool
    start_index: U64
    end_index: U64
    first_round: U64
    last_round: U64
    last_height: U64
    head: Head
    before: tuple[Subtree, ...]
    after: tuple[Subtree, ...]


@dataclass(frozen=True)
class TimedIndex:
    LATEST_VERSION = 4

    version: U64
    index: Index
    writer_time: I64


@dataclass(frozen=True)
class TaskIndex:
    LATEST_VERSION = 5

    version: U64
    index: Index
    writer_time: I64
    task: str


@dataclass(frozen=True)
class Segment:
    headers: tuple[HeaderProof, ...]
    ranges: tuple[bytes, ...]


def is_truncated(data: bytes) -> bool:
    """Reports whether data ends inside its value, or inside the checksum of that value."""
    with suppress(VerificationError):
        size = measure_item(data)
        return size is None or hash_bytes(data[:size]).startswith(data[size:])
    return False


def decode_file(value_type: Any, data: bytes) -> object:  # noqa: ANN401
    if hash_bytes(data[:-32]) != data[-32:]:
        require(not is_truncated(data), f"the file is truncated after {len(data)} bytes")
        raise VerificationError("the file does not match its checksum")
    return decode(value_type, data[:-32])


def decode_index(data: bytes) -> tuple[Index, str]:
    """Returns the index and the task of the archive."""
    version = data[1:2]  # It follows the array's head.
    value: Any
    if version <= encode(Index.LATEST_VERSION):
        value = decode_file(Index, data)
        return value, DEFAULT_TASK
    value = decode_file(
        TimedIndex if version <= encode(TimedIndex.LATEST_VERSION) else TaskIndex, data
    )
    return value.index, getattr(value, "task", DEFAULT_TASK)


class ContinuousArchive(Sources):
    """Answers like a store. Its responses are as unverified as those of any other source."""

    def __init__(self, location: str, network_id: bytes) -> None:
        super().__init__([[location]], follows_redirects=True, network_id=network_id)
        self.location = location
        self.files = Sources.from_mirrors([location], network_id)
        self.load_file = functools.lru_cache(CACHED_FILE_COUNT)(self._fetch_file)
        self.index, self.task = self.files.fetch_value("/v1/index", MAX_RECORD_SIZE, decode_index)
        self.subtrees: dict[tuple[int, int], bytes] = {
            (s.start, s.end): s.root for s in self.index.before + self.index.after
        }
        self.pack_round: str | None = None
        self.pack: Generator[bytes, None, None] | None = None

    def read_path(self, location: str, path: str, max_size: int) -> bytes:
        """Requires that the blobs of a round are read once, in the order of its manifest."""
        match (
            path.removeprefix(format_task_path(self.task, "/v1")).removeprefix("/v1").split("/")[1:]
        ):
            case ["head"]:
                return encode(self.index.head)
            case ["summaries", start, end]:
                return encode(tuple(map(self._get_summary, range(int(start), int(end)))))
            case ["headers", height, size]:
                segment, position = self._find_header(int(height))
                proof = self._prove_inclusion(int(height), 0, int(size))
                return encode(replace(segment.headers[position], proof=proof))
            case ["blocks", start, _]:
                segment, position = self._find_header(int(start) - 1)
                require(position < len(segment.ranges), f"the segment lacks block {start}")
                return segment.ranges[position]
            case ["blobs", round_number, _]:
                if self.pack is None or self.pack_round != round_number:
                    self.pack_round = round_number
                    self.pack = self._read_pack(round_number, max_size)
                blob = next(self.pack, None)
                if blob is None:
                    raise UnavailableError(f"the pack of round {round_number} is unreadable")
                return blob
        return super().read_path(location, path, max_size)

    def finish_pack(self) -> None:
        """Requires that the pack ends after the last blob that was read."""
        if self.pack is not None:
            pack, self.pack = self.pack, None
            require(not next(pack, b""), f"pack {self.pack_round} does not end after its last blob")
            pack.close()

    def _read_pack(self, round_number: str, blob_size: int) -> Generator[bytes, None, None]:
        """Resumes after the last whole blob. Only failures without a new blob end the attempts."""
        address = self.format_address(self.location, f"/v1/packs/{round_number}")
        budget, offset, failure_count = Budget(is_per_read=True), 0, 0
        while True:
            budget.allow_body(self.timeout * TIMEOUT_FACTOR**failure_count, blob_size)
            try:
                with open_file(address, budget, follows_redirects=True, offset=offset) as stream:
                    while True:
                        blob = read_prefix(stream, blob_size)
                        is_blob_expected = self.pack is not None
                        if is_blob_expected and len(blob) < blob_size and not has_framing(stream):
                            raise RetryableError("the response has no length, and is truncated")
                        require(
                            not is_blob_expected or len(blob) == blob_size,
                            f"pack {round_number} is truncated after {offset + len(blob)} bytes",
                        )
                        yield blob
                        offset, failure_count = offset + blob_size, 0
                        budget.allow_body(budget.timeout, blob_size)
            except (RetryableError, DeadlineError) as error:
                failure_count += 1
                if failure_count == ATTEMPT_COUNT or not address.startswith(URL_PREFIXES):
                    raise UnavailableError(str(error)) from error
                time.sleep(failure_count * RETRY_DELAY_SECONDS)

    def _fetch_file(self, value_type: Any, path: str, max_size: int) -> Any:  # noqa: ANN401
        return self.files.fetch_value(path, max_size, functools.partial(decode_file, value_type))

    def _get_element(self, element_type: Any, directory: str, length: int, index: int) -> Any:  # noqa: ANN401
        path = f"{directory}/{index // length}"
        elements = self.load_file(tuple[element_type, ...], path, MAX_RECORD_SIZE)
        if index % length >= len(elements):
            raise UnavailableError(f"{self.location}{path} is older than the index")
        return elements[index % length]

    def _get_summary(self, index: int) -> Summary:
        directory = format_task_path(self.task, "/v1/pages")
        summary: Summary = self._get_element(Summary, directory, PAGE_LENGTH, index)
        return summary

    def _load_segment(self, height: int) -> Segment:
        segment: Segment = self.load_file(Segment, f"/v1/segments/{height}", MAX_SEGMENT_SIZE)
        return segment

    def _find_header(self, height: int) -> tuple[Segment, int]:
        """Returns the last segment that has the header at height, and its position there."""
        open_height = end_height = 0
        if height > 0:
            index = bisect_right(
                range(self.index.end_index),
                min(height, self.index.last_height - 1),
                key=lambda index: self._get_summary(index).height,
            )
            summary = self._get_summary(index)
            open_height, end_height = summary.open_height, summary.height
        segment = self._load_segment(open_height)
        parent_height = min(height, end_height - 1)
        if all(proof.header.height <= parent_height for proof in segment.headers):
            range_count = (parent_height - open_height) // RANGE_LENGTH
            segment = self._load_segment(open_height + range_count * RANGE_LENGTH)
        heights = [proof.header.height for proof in segment.headers]
        if height not in heights:
            raise UnavailableError(f"the archive lacks the header at height {height}")
        return segment, heights.index(height)

    def _prove_inclusion(self, height: int, start: int, end: int) -> tuple[bytes, ...]:
        if end - start == 1:
            return ()
        split = start + get_left_size(end - start)
        if height < split:
            return (*self._prove_inclusion(height, start, split), self._compute_root(split, end))
        return (*self._prove_inclusion(height, split, end), self._compute_root(start, split))

    def _compute_root(self, start: int, end: int) -> bytes:
        if (start, end) in self.subtrees:
            return self.subtrees[start, end]
        require(start <= self.index.last_height, f"the index lacks the leaves from {start}")
        if end - 1 > self.index.last_height or (end - start).bit_count() != 1:
            split = start + get_left_size(end - start)
            return hash_node(self._compute_root(start, split), self._compute_root(split, end))
        position = 2 * (end - 1) - (end - 1).bit_count() + (end - start).bit_length() - 1
        root: bytes = self._get_element(Hash, "/v1/tiles", TILE_LENGTH, position)
        return root


def open_archive(location: str, network_id: bytes) -> Sources:
    """Returns the source for an archive of either kind. Only a continuous one has an index."""
    export = Sources.from_mirrors([location], network_id)
    try:
        return ContinuousArchive(location, network_id)
    except MissingFileError:
        return export
    except VerificationError:  # Some web servers answer every unknown path with a page.
        parse = functools.partial(decode_json, ArchiveIndex)
        with suppress(AuditError):
            export.fetch_value("/v1/archive", MAX_RECORD_SIZE, parse)
            return export
        raise
