"""The files of an archive that an audit derives instead of reading. Other readers need them."""

from collections.abc import Iterable

from fedledger_audit.archive import ContinuousArchive
from fedledger_audit.chain import Chain
from fedledger_audit.codec import decode, encode
from fedledger_audit.errors import require_equal
from fedledger_audit.genesis_records import ZERO
from fedledger_audit.ledger_records import Summary
from fedledger_audit.merkle import hash_value
from fedledger_audit.proposal_records import ReplaceModel
from fedledger_audit.reader import MAX_RECORD_SIZE, Reader
from fedledger_audit.task_records import format_task_path
from fedledger_audit.tasks import RoundResult
from fedledger_audit.validation import parse_genesis_file

MAX_GENESIS_SIZE = 1 << 28


class DerivedFiles:
    """Compares those files with what the audit has verified."""

    def __init__(self, reader: Reader) -> None:
        self.reader = reader
        self.is_export = not isinstance(reader.sources, ContinuousArchive)
        # The objects that the last block names. Those of the next one are new if they differ.
        self.known_hashes: set[bytes] = set()

    def check_head(self, *, covers_first_round: bool) -> None:
        """Checks the files that belong to no round."""
        reader, state, network = self.reader, self.reader.state, self.reader.head.last.state

        def verify_genesis(data: bytes) -> None:
            network_id = parse_genesis_file(data).network_id
            require_equal(network_id, reader.log.network_id, "the network ID")

        reader.sources.fetch_value("/v1/genesis", MAX_GENESIS_SIZE, verify_genesis)
        self._check_objects((network.roster, state.config))
        if network.tasks and state.summary_count:
            self._check_objects([state.last_summary])
        if self.is_export and (count := network.summary_count):

            def verify_last_summary(data: bytes) -> None:
                hashes = [hash_value(summary) for summary in decode(tuple[Summary, ...], data)]
                require_equal(hashes, [network.last_summary], "the hash of the last summary")

            path = f"/v1/summaries/{count - 1}/{count}"
            reader.sources.fetch_value(path, MAX_RECORD_SIZE, verify_last_summary)
        if count := state.summary_count:
            reader.get_summary(count - 1)
        if not self.is_export and count and covers_first_round:
            reader.get_summary(0)  # This reads every earlier page.

    def check_starting_point(self, chain: Chain) -> None:
        """Checks the objects of a restored chain that its restoration did not read."""
        header = chain.header
        self._check_objects([header.validators, *([header.state] if self.is_export else [])])
        chain.unit_hasher.hash_units(chain.governor.units, chain.state.version)
        self.known_hashes = self._list_named_objects(chain)

    def check_block(self, chain: Chain, results: Iterable[RoundResult]) -> None:
        """Checks the objects that the last block of chain created."""
        named_hashes = self._list_named_objects(chain)
        created_hashes = named_hashes - self.known_hashes
        for result in results:
            created_hashes |= {hash_value(result.summary), result.summary.manifest}
            task = chain.task_set.tasks[chain.task_set.find_index(result.summary.task)]
            created_hashes.update(task.void_ranges.created_hashes)
        self._check_objects(sorted(created_hashes - {ZERO}))
        self.known_hashes = named_hashes

    def check_summary(self, summary: Summary) -> None:
        if summary.reason != "skipped":
            self._check_value(
                format_task_path(summary.task, f"/v1/rounds/{summary.round}"), summary
            )

    def _list_named_objects(self, chain: Chain) -> set[bytes]:
        state, header = chain.state, chain.header
        hashes = {state.roster, state.units, state.governance, header.validators}
        hashes |= {
            chain.task_set.hash_next_directory(),
            state.tasks.states if state.tasks else ZERO,
        }
        hashes |= chain.task_set.added_hashes
        for task in chain.task_set.list_started():
            own = task.state
            hashes |= {own.config, own.round.manifest, own.pending_changes}
            hashes |= {hash_value(task.next_config), hash_value(own) if own.task else ZERO}
            if own.delay and (delayed := task.delayed_proposal):
                assert isinstance(delayed.action, ReplaceModel)
                hashes |= {own.delay.replacement, hash_value(delayed.action.config)}
        hashes.update(chain.unit_hasher.page_hashes.values())
        if self.is_export or header.height == 0:  # Segments hold the other states.
            hashes.add(header.state)
        return hashes

    def _check_objects(self, hashes: Iterable[bytes]) -> None:
        for digest in hashes:
            self.reader.fetch_encoded_object(digest)

    def _check_value(self, path: str, value: object) -> None:
        if self.is_export:  # A continuous archive has no such file.
            data = encode(value)
            self.reader.fetch_content(path, hash_value(value), len(data))
