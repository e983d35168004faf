"""The section "Audit procedure" of protocol.md."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property

from fedledger_audit.archive import ContinuousArchive, open_archive
from fedledger_audit.chain import start_chain
from fedledger_audit.content import fetch_model_files, verify_content
from fedledger_audit.derived_files import DerivedFiles
from fedledger_audit.errors import (
    ExpiredError,
    FaultyCopyError,
    UnavailableError,
    UsageError,
    VerificationError,
    require,
    require_equal,
)
from fedledger_audit.genesis_records import Config, GenesisFile
from fedledger_audit.ledger_records import (
    Block,
    HeaderProof,
    State,
    Summary,
)
from fedledger_audit.log import Log
from fedledger_audit.merkle import extend_frontier, extract_frontier, hash_header, hash_value
from fedledger_audit.model import Layout
from fedledger_audit.proposal_records import RollBack, RoundModel, SignedProposal
from fedledger_audit.reader import Reader
from fedledger_audit.restore import restore_chain
from fedledger_audit.sources import Sources
from fedledger_audit.task_records import DEFAULT_TASK
from fedledger_audit.tasks import RoundResult
from fedledger_audit.versions import hash_schema
from fedledger_audit.windows import is_counted_void_round


@dataclass(frozen=True)
class Options:
    locations: Sequence[str] = ()  # Stores, mirrors or directories; all depots if empty.
    is_archive: bool = False  # Audit the rounds that /v1/archive lists.
    is_ledger_only: bool = False
    first_round: int | None = None
    last_round: int | None = None
    task: str = DEFAULT_TASK


def has_expired_blobs(state: State, summary: Summary) -> bool:
    is_void_expired = summary.outcome == "void" and summary.round < state.void_blobs_retained_from
    return is_void_expired or summary.round < state.blobs_retained_from


def has_expired_model(state: State, summary: Summary) -> bool:
    models_in_use = [state.round.base_model]
    if state.release:
        models_in_use += [state.release.released.model, state.release.candidate.model.model]
    is_in_use = any(model.model == summary.model.model for model in models_in_use)
    return summary.round < state.models_retained_from and not is_in_use


class Auditor:
    """One audit. Construction fetches and verifies the head."""

    def __init__(self, genesis_file: GenesisFile, options: Options) -> None:
        self.options = options
        self.has_selection = (options.first_round, options.last_round) != (None, None)
        self.genesis_file, self.genesis = genesis_file, genesis_file.genesis
        self.chain = start_chain(genesis_file)
        self.frontier: list[bytes] = []  # Covers the leaves before the last applied block.
        # If true, the audit covers every block, and only the content that the head retains.
        self.is_whole_ledger = not self.has_selection
        self.reader = self._open_reader(Log(genesis_file.network_id, (self.chain.validators,)))
        # It has a later head than reader if content was missing, which may have expired meanwhile.
        self.latest_reader = self.reader
        self.derived_files = DerivedFiles(self.reader) if options.is_archive else None

    def _open_reader(self, log: Log) -> Reader:
        task = self.options.task
        if self.options.is_archive:
            return Reader(open_archive(self.options.locations[0], log.network_id), log, task)
        if self.options.locations:
            return Reader(Sources.from_mirrors(self.options.locations, log.network_id), log, task)
        roster = tuple(self.genesis.depots)
        reader = Reader(Sources.from_roster(roster), log, task)
        while reader.head.last.state.roster != hash_value(
            roster
        ):  # Each repetition has a later head.
            roster = reader.fetch_roster(reader.head.last.state.roster)
            reader = Reader(Sources.from_roster(roster), reader.log, task, reader.head)
        if reader.head_count < reader.min_head_count:
            raise UnavailableError(
                f"{reader.head_count} of the required {reader.min_head_count} depots served "
                "a valid head; to audit the copy of one depot, name it with --store"
            )
        return reader

    def verify_rounds(self) -> Iterator[tuple[RoundResult, str]]:
        """Yields each verified round and the status of its content, or raises an AuditError."""
        results: dict[int, RoundResult] = {}
        expired_count = 0
        indexes = self._select_indexes()
        if self.derived_files:
            sources = self.reader.sources
            first_index = sources.index.start_index if isinstance(sources, ContinuousArchive) else 0
            self.derived_files.check_head(covers_first_round=first_index in indexes[:1])
        for index in indexes:
            summary = self.reader.get_summary(index)
            try:
                if index not in results:
                    results = self._replay_round(summary)
                require(index in results, "the blocks do not finish this round")
                content = self._verify_round(results[index], summary)
            except VerificationError as error:
                raise VerificationError(f"round {summary.round}: {error}") from error
            expired_count += content == "expired"
            yield results[index], content
        if self.is_whole_ledger:
            last_height = self.reader.checkpoint.size - 1
            if self.chain.header.height == 0:  # An archive has block 1 as a range of its own.
                self._apply_blocks(min(1, last_height))
            self._apply_blocks(last_height)  # The unfinished round.
        elif expired_count:
            raise ExpiredError(f"the content of {expired_count} selected rounds has expired")

    def _select_indexes(self) -> Sequence[int]:
        options, reader = self.options, self.reader
        indexes: Sequence[int]
        if not options.is_archive:
            indexes = range(reader.state.summary_count)
        else:
            indexes, is_whole_ledger = reader.fetch_archive_indexes()
            self.is_whole_ledger &= is_whole_ledger
            if not indexes and reader.state.summary_count:
                raise UnavailableError("the archive lists no round")
        if not self.has_selection:
            return indexes
        first_round = options.first_round or 1
        last_round = options.last_round or first_round
        if last_round >= reader.state.round.number:
            spec, current = reader.directory.tasks[reader.task_index], reader.state.round
            if spec.status == "removed" and current.phase == "idle":
                raise UsageError(
                    f"task {spec.name} was removed after round {current.number - 1}, "
                    "and has no later round"
                )
            raise UnavailableError(f"round {last_round} has not finished")
        start = bisect_left(indexes, first_round, key=lambda i: reader.get_summary(i).round)
        end = len(indexes)
        if options.last_round:
            end = bisect_right(indexes, last_round, key=lambda i: reader.get_summary(i).first_round)
        indexes = indexes[start:end]
        if (
            not indexes
            or indexes[-1] - indexes[0] >= len(indexes)
            or reader.get_summary(indexes[0]).first_round > first_round
            or reader.get_summary(indexes[-1]).round < last_round
        ):
            raise UnavailableError("the archive lacks selected rounds")
        return indexes

    def _find_finished_round(self, index: int) -> Summary:
        """Returns the summary at index, or the one before it if it has no blocks of its own."""
        summary = self.reader.get_summary(index)
        is_skipped = summary.open_height == summary.height and index > 0
        return self.reader.get_summary(index - 1) if is_skipped else summary

    def _replay_round(self, summary: Summary) -> dict[int, RoundResult]:
        """Applies the block that opens the round, unless it is the last applied, and the rest."""
        if summary.index == 0:  # That of an added task has the blocks of the round that added it.
            if self.options.task and summary.reason == "skipped":
                self._restore_chain(summary.open_height)
            else:
                self._apply_blocks(1)
        elif self.chain.header.height != summary.open_height:
            previous = self._find_finished_round(summary.index - 1)
            self._restore_chain(previous.open_height)
            results = self._apply_blocks(previous.height)
            if summary.index in results:
                return results
        return self._apply_blocks(summary.height)

    def _apply_blocks(self, last_height: int) -> dict[int, RoundResult]:
        results: dict[int, RoundResult] = {}
        if self.derived_files and self.chain.header.height == 0:
            self.derived_files.check_block(self.chain, ())
        for block in self.reader.fetch_blocks(self.chain.header.height + 1, last_height + 1):
            extend_frontier(self.frontier, self.chain.header.height, hash_header(self.chain.header))
            try:
                finished = self.chain.apply_block(block)
                results.update(
                    {
                        result.summary.index: result
                        for result in finished
                        if result.summary.task == self.options.task
                    }
                )
                self._check_rollbacks(block)
                if self.derived_files:
                    self.derived_files.check_block(self.chain, finished)
            except VerificationError as error:
                raise VerificationError(f"block {block.header.height}: {error}") from error
        is_logged = self.frontier == self._fetch_frontier(self.chain.header.height)[1]
        require(is_logged, f"the log has a foreign leaf before height {last_height}")
        return results

    def _check_rollbacks(self, block: Block) -> None:
        for entry in block.entries:
            if not isinstance(entry, SignedProposal) or entry.proposal.task != self.options.task:
                continue
            action = entry.proposal.action
            if isinstance(action, RollBack):
                expected = self._find_rollback_target(action.round)
                require_equal(action.model, expected.model, "the rollback model")
                require_equal(action.schema, expected.schema, "the rollback schema")
            elif isinstance(action, RoundModel):
                require_equal(action, self._find_round_model(action.round), "the forced release")

    def _find_rollback_target(self, round_number: int) -> RollBack:
        target, config = self._find_round_model(round_number), self.genesis.config
        if round_number > 0 or self.options.task:
            config = self.reader.fetch_object(Config, target.config)
        return RollBack(round_number, target.model, hash_schema(config.schema))

    def _find_round_model(self, round_number: int) -> RoundModel:
        """Returns the model after a round. The initial model counts as round 0."""
        if round_number == 0 and self.options.task:
            return self.reader.directory.tasks[self.reader.task_index].initial
        if round_number == 0:
            return RoundModel(0, self.genesis.model, hash_value(self.genesis.config))
        indexes = range(self.reader.state.summary_count)
        index = bisect_left(indexes, round_number, key=lambda i: self.reader.get_summary(i).round)
        require(index in indexes, f"no summary covers round {round_number}")
        summary = self.reader.get_summary(index)
        return RoundModel(round_number, summary.model, summary.config)

    def _fetch_frontier(self, height: int) -> tuple[HeaderProof, list[bytes]]:
        proof = self.reader.fetch_header_proof(height)
        return proof, extract_frontier(height, self.reader.checkpoint.size, proof.proof)

    def _restore_chain(self, height: int) -> None:
        proof, self.frontier = self._fetch_frontier(height)
        self.chain = restore_chain(self.reader, self.genesis_file, proof)
        if self.derived_files:
            self.derived_files.check_starting_point(self.chain)

    def _verify_round(self, result: RoundResult, served_summary: Summary) -> str:
        require_equal(served_summary, result.summary, "the served summary")
        if self.derived_files:
            self.derived_files.check_summary(result.summary)
        if result.manifest is None:
            return "none"
        self.reader.fetch_encoded_object(hash_value(result.manifest))
        if self.options.is_ledger_only:
            return "not_checked"
        summary = result.summary
        is_expired = has_expired_blobs(self.reader.state, summary)
        # A continuous archive has no expired round.
        is_continuous = isinstance(self.reader.sources, ContinuousArchive)
        try:
            if is_expired and not is_continuous and not self._may_be_kept(summary):
                return "expired"
            verify_content(self.reader, result, result.manifest)
            self._check_result_files(result)
        except (UnavailableError, FaultyCopyError):
            if is_continuous or not self._proves_expiry(lambda s: has_expired_blobs(s, summary)):
                raise
            return "expired"
        return "verified"

    def _check_result_files(self, result: RoundResult) -> None:
        """A result that a rollback or replacement superseded may expire before the blobs."""
        summary = result.summary
        try:
            if summary.outcome == "aggregated":
                fetch_model_files(self.reader, Layout(result.config.schema), summary.model)
        except (UnavailableError, FaultyCopyError):
            # An archive has the files of each verified result, and later rounds read their base.
            if self.options.is_archive or not self._proves_expiry(
                lambda state: has_expired_model(state, summary)
            ):
                raise

    def _proves_expiry(self, is_expired: Callable[[State], bool]) -> bool:
        """Reports whether is_expired accepts a verified state. A store's answer proves nothing."""
        reader = self.latest_reader
        if not is_expired(reader.state) and not self.options.is_archive:
            with suppress(UnavailableError, FaultyCopyError):
                self.latest_reader = Reader(reader.sources, reader.log, reader.task, reader.head)
        return is_expired(self.latest_reader.state)

    def _may_be_kept(self, summary: Summary) -> bool:
        """Reports whether stores keep a round that only the rules of version 1 or 2 expire."""
        is_in_window = summary.round >= self.reader.state.blobs_retained_from
        if summary.version > 2 or (summary.version == 2 and not is_in_window):
            return False
        kept_from, void_kept_from = self.kept_rounds
        return summary.round >= max(kept_from, void_kept_from if summary.outcome == "void" else 0)

    @cached_property
    def kept_rounds(self) -> tuple[int, int]:
        """The first round and the first void round that the rules of version 3 would retain."""
        state, void_kept_from = self.reader.state, 0
        length, aggregated_count, void_count = state.retention.blob_rounds, 0, 0
        for index in reversed(range(state.summary_count if length else 0)):
            summary = self.reader.get_summary(index)
            if summary.outcome == "aggregated":
                aggregated_count += 1
                if aggregated_count == length:
                    return summary.round, void_kept_from
            elif is_counted_void_round(summary):
                void_count += 1
                void_kept_from = summary.round if void_count == length else void_kept_from
        return 0, void_kept_from
