"""The section "Audit procedure" of protocol.md."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from fedledger_audit import records
from fedledger_audit.chain import Chain, RoundResult, start_chain
from fedledger_audit.content import verify_content
from fedledger_audit.errors import (
    ExpiredError,
    UnavailableError,
    VerificationError,
    require,
    require_equal,
)
from fedledger_audit.governance import Governor
from fedledger_audit.log import Log
from fedledger_audit.merkle import compute_root, hash_header, hash_value
from fedledger_audit.reader import Reader
from fedledger_audit.records import ZERO, Summary
from fedledger_audit.rounds import UpdateSet
from fedledger_audit.sources import Sources


@dataclass(frozen=True)
class Options:
    locations: Sequence[str] = ()  # Stores, mirrors or directories; all depots if empty.
    is_archive: bool = False  # Audit the rounds that /v1/archive lists.
    is_ledger_only: bool = False
    first_round: int | None = None
    last_round: int | None = None


def list_store_urls(roster: records.Roster) -> list[str]:
    return [f"https://{store.address}" for depot in roster for store in depot.endpoints.stores]


class Auditor:
    """One audit. Construction fetches and verifies the head."""

    def __init__(self, genesis_file: records.GenesisFile, options: Options) -> None:
        self.options = options
        self.has_selection = (options.first_round, options.last_round) != (None, None)
        self.chain = start_chain(genesis_file)
        self.block_hashes = [hash_header(self.chain.header)]
        sources = Sources(options.locations or list_store_urls(genesis_file.genesis.depots))
        log = Log(genesis_file.network_id, (self.chain.validators,))
        self.reader = Reader(sources, log, options.is_archive)
        if not options.locations:
            sources.locations = list_store_urls(self.reader.fetch_roster(self.reader.state.roster))

    def verify_rounds(self) -> Iterator[tuple[RoundResult, str]]:
        """Yields each verified round and the status of its content, or raises an AuditError."""
        indexes = self._select_indexes()
        results: dict[int, RoundResult] = {}
        expired_count = 0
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
        if not self.has_selection and len(indexes) == self.reader.state.summary_count:
            self._verify_whole_log()
        if expired_count and self.has_selection:
            raise ExpiredError(f"the content of {expired_count} selected rounds has expired")

    def _select_indexes(self) -> list[int]:
        options, reader = self.options, self.reader
        first_round = options.first_round or 1
        last_round = options.last_round or max(first_round, reader.state.round.number - 1)
        if self.has_selection and last_round >= reader.state.round.number:
            raise UnavailableError(f"round {last_round} has not finished")
        candidates = (
            reader.fetch_archive_indexes()
            if options.is_archive
            else range(reader.state.summary_count)
        )
        indexes = []
        for index in reversed(candidates):
            summary = reader.get_summary(index)
            if summary.round < first_round:
                break
            if summary.first_round <= last_round:
                indexes.append(index)
        if not indexes and self.has_selection:
            raise UnavailableError("the archive has none of the selected rounds")
        return indexes[::-1]

    def _find_finished_round(self, index: int) -> Summary:
        """Returns the summary at index, or the one before it if it covers skipped numbers."""
        summary = self.reader.get_summary(index)
        is_skipped = summary.reason == "skipped" and index > 0
        return self.reader.get_summary(index - 1) if is_skipped else summary

    def _replay_round(self, summary: Summary) -> dict[int, RoundResult]:
        """Applies the block that opens the round, unless it is the last applied, and the rest."""
        if summary.index == 0:
            self._apply_blocks(1)
        elif self.chain.header.height != summary.open_height:
            previous = self._find_finished_round(summary.index - 1)
            self.chain = self._restore_chain(previous.open_height)
            results = self._apply_blocks(previous.height)
            if summary.index in results:
                return results
        return self._apply_blocks(summary.height)

    def _apply_blocks(self, last_height: int) -> dict[int, RoundResult]:
        results = {}
        for block in self.reader.fetch_blocks(self.chain.header.height + 1, last_height + 1):
            try:
                results.update({r.summary.index: r for r in self.chain.apply_block(block)})
            except VerificationError as error:
                raise VerificationError(f"block {block.header.height}: {error}") from error
            self.block_hashes.append(hash_header(block.header))
        return results

    def _restore_chain(self, height: int) -> Chain:
        reader = self.reader
        proof = reader.fetch_header_proof(height)
        state = proof.state
        require_equal(state.round.open_height, height, "the opening height of the starting point")
        governor = Governor(
            reader.fetch_object(records.Config, state.config),
            reader.fetch_roster(state.roster),
            reader.fetch_object(records.UnitRegistry, state.units),
            reader.fetch_object(records.Governance, state.governance),
        )
        update_set = UpdateSet(state.round, governor, self._collect_replays(state))
        validators = reader.log.get_validators(height + 1)
        return Chain(reader.log.network_id, proof.header, state, validators, update_set)

    def _collect_replays(self, state: records.State) -> dict[bytes, int]:
        replays: dict[bytes, int] = {}
        digest, index = state.last_summary, state.summary_count
        round_number = state.round.number - 1
        while index > 0 and round_number >= state.round.replay_start:
            index -= 1
            summary = self.reader.get_summary(index)
            require_equal(hash_value(summary), digest, f"the hash of summary {index}")
            if summary.manifest != ZERO:
                for update in self.reader.fetch_object(records.Manifest, summary.manifest).updates:
                    replays.setdefault(update.blob, summary.round)
            digest, round_number = summary.previous, summary.first_round - 1
        return replays

    def _verify_round(self, result: RoundResult, served_summary: Summary) -> str:
        require_equal(served_summary, result.summary, "the served summary")
        if result.manifest is None:
            return "none"
        self.reader.fetch_encoded_object(hash_value(result.manifest))
        if self.options.is_ledger_only:
            return "not_checked"
        if result.summary.round < self.reader.state.blobs_retained_from:
            return "expired"
        verify_content(self.reader, result, result.manifest)
        return "verified"

    def _verify_whole_log(self) -> None:
        checkpoint = self.reader.checkpoint
        if self.chain.header.height == 0:
            self._apply_blocks(min(1, checkpoint.size - 1))
        self._apply_blocks(checkpoint.size - 1)
        require_equal(compute_root(self.block_hashes), checkpoint.root, "the root of all blocks")
