"""Reads paths of the HTTP API from stores, mirrors and directories, none of them trusted."""

import logging
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from typing import TypeVar

from fedledger_audit.errors import AuditError, FaultyCopyError, UnavailableError, VerificationError
from fedledger_audit.genesis_records import Roster
from fedledger_audit.signatures import count_tolerated_faults
from fedledger_audit.transfer import URL_PREFIXES, DeadlineError, RetryableError, read_file

# The timeout of a whole response grows by TIMEOUT_FACTOR when most groups exceed it.
INITIAL_TIMEOUT_SECONDS = 10.0
MAX_TIMEOUT_SECONDS = 640.0
TIMEOUT_FACTOR = 4
ATTEMPT_COUNT = 4
MAX_FAULTY_MIRROR_COUNT = 2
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


def summarize_errors(
    errors: dict[tuple[Group, str], AuditError], max_faulty_count: int
) -> AuditError:
    """Returns the error of a path that no source served intact. Invalid data comes first."""
    invalid = {key: error for key, error in errors.items() if isinstance(error, VerificationError)}
    first = next(iter((invalid or errors).values()))
    if 0 < len({group for group, _ in invalid}) <= max_faulty_count and len(invalid) < len(errors):
        return FaultyCopyError(str(first))
    return first


class Sources:
    """Asks the group with the lowest cost first."""

    def __init__(
        self, groups: Sequence[Sequence[str]], follows_redirects: bool, network_id: bytes = b""
    ) -> None:
        self.groups = [Group([*g], index * COST_STEP_SECONDS) for index, g in enumerate(groups)]
        self.follows_redirects = follows_redirects
        # A cache can outlive a network, so the URLs of a mirror name theirs.
        self.query = f"?network={network_id[:8].hex()}" if network_id else ""
        self.timeout = INITIAL_TIMEOUT_SECONDS
        self.reported_locations: set[str] = set()

    @property
    def is_roster(self) -> bool:
        """Reports whether the groups are the depots. Only a mirror may redirect."""
        return not self.follows_redirects

    @property
    def max_faulty_count(self) -> int:
        return (
            count_tolerated_faults(len(self.groups)) if self.is_roster else MAX_FAULTY_MIRROR_COUNT
        )

    @classmethod
    def from_roster(cls, roster: Roster) -> "Sources":
        groups = [[f"https://{s.address}" for s in depot.endpoints.stores] for depot in roster]
        return cls([group for group in groups if group], follows_redirects=False)

    @classmethod
    def from_mirrors(cls, locations: Sequence[str], network_id: bytes = b"") -> "Sources":
        return cls([[name] for name in locations], follows_redirects=True, network_id=network_id)

    def fetch_value(self, path: str, max_size: int, verify: Callable[[bytes], T]) -> T:
        """Returns the result of verify for the first copy of path that it accepts."""
        return self.fetch_values(path, max_size, verify, 1)[0]

    def fetch_values(
        self, path: str, max_size: int, verify: Callable[[bytes], T], count: int, min_count: int = 1
    ) -> list[T]:
        """Is fetch_value for up to count groups. It retries until min_count have a valid copy."""
        errors: dict[tuple[Group, str], AuditError] = {}
        values: dict[Group, T] = {}
        candidates = self.list_candidates()
        for attempt in range(ATTEMPT_COUNT):
            time.sleep(attempt * RETRY_DELAY_SECONDS)
            for group, location in candidates:
                # A faulty depot could list many slow stores, so only one of them delays a result.
                is_spare = len(values) > self.max_faulty_count and any(
                    key[0] is group for key in errors
                )
                if group not in values and len(values) < count and not is_spare:
                    try:
                        values[group] = self._request_value(group, location, path, max_size, verify)
                    except AuditError as error:
                        errors[group, location] = error
            if len(values) >= min_count:
                break
            candidates = [key for key in candidates if key[0] not in values]
            late_groups = {key[0] for key in candidates if isinstance(errors[key], DeadlineError)}
            retried_types: tuple[type, ...] = (RetryableError,)
            if 2 * len(late_groups) > len(self.groups):
                self.timeout = min(self.timeout * TIMEOUT_FACTOR, MAX_TIMEOUT_SECONDS)
                retried_types += (DeadlineError,)
            candidates = [key for key in candidates if isinstance(errors[key], retried_types)]
            if not candidates:
                break
        if not values:
            raise summarize_errors(errors, self.max_faulty_count)
        if count > 1:  # Other paths may be missing at an honest store.
            self._report_unreachable({key: e for key, e in errors.items() if key[0] not in values})
        return [*values.values()]

    def fetch_from_siblings(
        self, path: str, max_size: int, verify: Callable[[bytes], T]
    ) -> list[T]:
        """Returns the valid copies of all stores of the depots that have several, read at once."""
        locations = [name for g in self.groups if len(g.locations) > 1 for name in g.locations]
        values = []
        with ThreadPoolExecutor(max(len(locations), 1)) as executor:
            for future in [executor.submit(self.read_path, n, path, max_size) for n in locations]:
                with suppress(AuditError):
                    values.append(verify(future.result()))
        return values

    def _report_unreachable(self, errors: dict[tuple[Group, str], AuditError]) -> None:
        for (_, location), error in errors.items():
            if isinstance(error, UnavailableError) and location not in self.reported_locations:
                self.reported_locations.add(location)
                logger.warning("warning: %s", error)

    def read_path(self, location: str, path: str, max_size: int) -> bytes:
        address = self.format_address(location, path)
        is_only_mirror = self.follows_redirects and len(self.groups) == 1
        return read_file(address, max_size, self.timeout, self.follows_redirects, is_only_mirror)

    def format_address(self, location: str, path: str) -> str:
        query = self.query if location.startswith(URL_PREFIXES) else ""
        return location.rstrip("/") + path + query

    def list_candidates(self) -> list[tuple[Group, str]]:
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
