"""Reads paths of the HTTP API from stores, mirrors and directories, none of them trusted."""

import logging
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TypeVar

from fedledger_audit.errors import AuditError, VerificationError
from fedledger_audit.genesis_records import Roster
from fedledger_audit.transfer import DeadlineError, RetryableError, read_file

# The timeout of a whole response grows by TIMEOUT_FACTOR when most groups exceed it.
INITIAL_TIMEOUT_SECONDS = 10.0
MAX_TIMEOUT_SECONDS = 640.0
TIMEOUT_FACTOR = 4
ATTEMPT_COUNT = 4
RETRY_DELAY_SECONDS = 0.5
# The initial costs of consecutive groups differ by this, so a short audit uses one source.
COST_STEP_SECONDS = 5.0

T = TypeVar("T")
logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Group:
    """The stores of one depot, or one mirror."""

    locations: list[str]
    # The seconds spent on its requests. A slow group thus delays an audit by a bounded factor.
    cost: float


class Sources:
    """Asks the group with the lowest cost first."""

    def __init__(self, groups: Sequence[Sequence[str]], follows_redirects: bool) -> None:
        self.groups = [Group([*g], index * COST_STEP_SECONDS) for index, g in enumerate(groups)]
        self.follows_redirects = follows_redirects
        self.timeout = INITIAL_TIMEOUT_SECONDS

    @classmethod
    def from_roster(cls, roster: Roster) -> "Sources":
        groups = [[f"https://{s.address}" for s in depot.endpoints.stores] for depot in roster]
        return cls(groups, follows_redirects=False)

    @classmethod
    def from_mirrors(cls, locations: Sequence[str]) -> "Sources":
        return cls([[location] for location in locations], follows_redirects=True)

    def fetch_value(self, path: str, max_size: int, verify: Callable[[bytes], T]) -> T:
        """Returns the result of verify for the first copy of path that it accepts."""
        return self.fetch_values(path, max_size, verify, 1)[0]

    def fetch_values(
        self, path: str, max_size: int, verify: Callable[[bytes], T], count: int
    ) -> list[T]:
        """Is fetch_value for count groups, or for as many as have a valid copy, at least one."""
        errors: dict[tuple[Group, str], AuditError] = {}
        values: dict[Group, T] = {}
        candidates = self._list_candidates()
        for attempt in range(ATTEMPT_COUNT):
            time.sleep(attempt * RETRY_DELAY_SECONDS)
            for group, location in candidates:
                if group not in values and len(values) < count:
                    try:
                        values[group] = self._request_value(group, location, path, max_size, verify)
                    except AuditError as error:
                        errors[group, location] = error
            if values:
                return [*values.values()]
            late_groups = {key[0] for key in candidates if isinstance(errors[key], DeadlineError)}
            retried_types: tuple[type, ...] = (RetryableError,)
            if 2 * len(late_groups) > len(self.groups):
                self.timeout = min(self.timeout * TIMEOUT_FACTOR, MAX_TIMEOUT_SECONDS)
                retried_types += (DeadlineError,)
            candidates = [key for key in candidates if isinstance(errors[key], retried_types)]
            if not candidates:
                break
        raise min(errors.values(), key=lambda error: error.exit_code)  # Invalid data comes first.

    def read_path(self, location: str, path: str, max_size: int) -> bytes:
        address = location.rstrip("/") + path
        return read_file(address, max_size, self.timeout, self.follows_redirects)

    def _list_candidates(self) -> list[tuple[Group, str]]:
        """Returns one store of every group before any second one."""
        groups = sorted(self.groups, key=lambda group: group.cost)
        candidates = [(group, location) for group in groups for location in group.locations]
        return sorted(candidates, key=lambda key: key[0].locations.index(key[1]))

    def _request_value(
        self, group: Group, location: str, path: str, max_size: int, verify: Callable[[bytes], T]
    ) -> T:
        start_time = time.monotonic()
        try:
            return verify(self.read_path(location, path, max_size))
        except AuditError as error:
            group.cost += COST_STEP_SECONDS
            group.locations.sort(key=lambda other: other == location)
            if isinstance(error, VerificationError):
                logger.warning("%s serves an invalid %s", location, path)
                raise VerificationError(f"{location}{path}: {error!s:.1000}") from error
            raise
        finally:
            group.cost += time.monotonic() - start_time
