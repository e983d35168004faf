"""Reads paths of the HTTP API from stores, mirrors and directories, none of them trusted."""

import http.client
import logging
import ssl
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

from fedledger_audit.errors import AuditError, UnavailableError, VerificationError, require

TIMEOUT_SECONDS = 30
ATTEMPT_COUNT = 4
RETRY_DELAY_SECONDS = 0.5
RETRYABLE_STATUSES = (429, 500, 503)
READ_SIZE = 1 << 20

T = TypeVar("T")
logger = logging.getLogger(__name__)


class RetryableError(UnavailableError):
    """The store is overloaded, or does not have the data yet."""


class Sources:
    """Asks each location in turn, starting with the last one that answered."""

    def __init__(self, locations: Sequence[str]) -> None:
        self.locations = list(locations)
        # Every response is verified against the genesis file, so certificates add nothing.
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls_context.check_hostname = False
        self.tls_context.verify_mode = ssl.CERT_NONE

    def fetch_value(self, path: str, max_size: int, verify: Callable[[bytes], T]) -> T:
        """Returns the result of verify for the first copy of path that it accepts."""
        errors: dict[str, AuditError] = {}
        candidates = list(self.locations)
        for attempt in range(ATTEMPT_COUNT):
            time.sleep(attempt * RETRY_DELAY_SECONDS)
            for location in candidates:
                try:
                    value = verify(self._read_path(location, path, max_size))
                except VerificationError as error:
                    logger.warning("%s serves an invalid %s", location, path)
                    errors[location] = VerificationError(f"{location}{path}: {error}")
                except UnavailableError as error:
                    errors[location] = error
                else:
                    self.locations.sort(key=lambda other: other != location)
                    return value
            candidates = [key for key in candidates if isinstance(errors[key], RetryableError)]
            if not candidates:
                break
        raise min(errors.values(), key=lambda error: error.exit_code)  # Invalid data comes first.

    def _read_path(self, location: str, path: str, max_size: int) -> bytes:
        address = location.rstrip("/") + path
        data = bytearray()
        try:
            with (
                urllib.request.urlopen(address, timeout=TIMEOUT_SECONDS, context=self.tls_context)
                if location.startswith(("http://", "https://"))
                else Path(address).open("rb")
            ) as stream:
                deadline = time.monotonic() + TIMEOUT_SECONDS
                while chunk := stream.read1(READ_SIZE):
                    data += chunk
                    require(len(data) <= max_size, f"the content exceeds {max_size} bytes")
                    if time.monotonic() > deadline + TIMEOUT_SECONDS * len(data) / READ_SIZE:
                        raise TimeoutError("the transfer is too slow")
                if getattr(stream, "length", None):
                    raise ConnectionError("the response is truncated")
        except urllib.error.HTTPError as error:
            error_type = RetryableError if error.code in RETRYABLE_STATUSES else UnavailableError
            raise error_type(f"{address}: {error}") from error
        except (OSError, http.client.HTTPException) as error:
            raise UnavailableError(f"{address}: {error}") from error
        return bytes(data)
