"""The audit of a frozen base, which may be larger than the memory."""

import hashlib
import time

from fedledger_audit.errors import AuditError, require_equal
from fedledger_audit.genesis_records import FROZEN_PIECE_SIZE, FrozenBase
from fedledger_audit.merkle import hash_bytes
from fedledger_audit.sources import (
    ATTEMPT_COUNT,
    RETRY_DELAY_SECONDS,
    TIMEOUT_FACTOR,
    Group,
    Sources,
    summarize_errors,
)
from fedledger_audit.transfer import Budget, open_file, read_prefix


class FrozenBaseReader:
    """Verifies a base piece by piece. After a failure, the next source continues at that piece."""

    def __init__(self, sources: Sources, base: FrozenBase) -> None:
        self.sources, self.base = sources, base
        self.hasher, self.piece_count = hashlib.sha256(), 0

    def verify_file(self) -> None:
        """Fails after ATTEMPT_COUNT passes over all sources without a new piece."""
        errors: dict[tuple[Group, str], AuditError] = {}
        attempt = 0
        while attempt < ATTEMPT_COUNT:
            time.sleep(attempt * RETRY_DELAY_SECONDS)
            first_piece = self.piece_count
            for group, location in self.sources.list_candidates():
                try:
                    self._read_rest(location, self.sources.timeout * TIMEOUT_FACTOR**attempt)
                except AuditError as error:
                    errors[group, location] = error
                else:
                    require_equal(self.hasher.digest(), self.base.hash, "the frozen base's hash")
                    return
            attempt = 0 if self.piece_count > first_piece else attempt + 1
        raise summarize_errors(errors, self.sources.max_faulty_count)

    def _read_rest(self, location: str, timeout: float) -> None:
        sources, offset = self.sources, self.piece_count * FROZEN_PIECE_SIZE
        address = sources.format_address(location, f"/v1/models/{self.base.hash.hex()}")
        budget = Budget(sources.follows_redirects and len(sources.groups) == 1)
        budget.allow_body(timeout, FROZEN_PIECE_SIZE)
        with open_file(address, budget, sources.follows_redirects, offset) as stream:
            if stream.seekable():
                stream.seek(offset)
            for start in range(offset, self.base.size, FROZEN_PIECE_SIZE):
                budget.allow_body(timeout, FROZEN_PIECE_SIZE)
                # A further byte after the last piece changes its hash.
                is_last = start + FROZEN_PIECE_SIZE >= self.base.size
                piece = read_prefix(stream, FROZEN_PIECE_SIZE + is_last)
                subject = f"piece {self.piece_count} of the frozen base at {location}"
                require_equal(hash_bytes(piece), self.base.pieces[self.piece_count], subject)
                require_equal(len(piece), min(FROZEN_PIECE_SIZE, self.base.size - start), subject)
                self.hasher.update(piece)
                self.piece_count += 1
