"""HTTP requests whose duration and size no server can extend."""

import http.client
import io
import socket
import ssl
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from fedledger_audit.errors import UnavailableError, require

MAX_HEADER_SIZE = 1 << 16
# What a buffer reads ahead is charged to the budget. The default of Python 3.14 would exceed it.
BUFFER_SIZE = MAX_HEADER_SIZE // 8
MAX_REDIRECT_COUNT = 5
READ_SIZE = 1 << 20
REDIRECT_STATUSES = (301, 302, 303, 307, 308)
RETRYABLE_STATUSES = (429, 500, 503)
URL_PREFIXES = ("http://", "https://")

# Every response is verified against the genesis file, so certificates add nothing.
TLS_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS_CONTEXT.check_hostname = False
TLS_CONTEXT.verify_mode = ssl.CERT_NONE


class RetryableError(UnavailableError):
    """The store is overloaded, or does not have the data yet."""


class DeadlineError(UnavailableError):
    """The response was not complete at its deadline."""


@dataclass
class Budget:
    """What remains for one response, including its header and its chunk framing."""

    deadline: float = 0
    size: int = 0

    def allow_body(self, timeout: float, body_size: int) -> None:
        self.deadline, self.size = time.monotonic() + timeout, 2 * body_size + MAX_HEADER_SIZE

    def get_timeout(self) -> float:
        timeout = self.deadline - time.monotonic()
        if timeout <= 0:
            raise TimeoutError
        return timeout


class LimitedSocket(io.RawIOBase):
    """Charges the reads of http.client, whose own timeout restarts with each byte, to a budget."""

    def __init__(self, connection: socket.socket, budget: Budget) -> None:
        self.connection, self.budget = connection, budget
        self.stream = connection.makefile("rb", buffering=0)

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self, BUFFER_SIZE)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:  # noqa: ANN401
        self.connection.settimeout(self.budget.get_timeout())
        size = self.stream.readinto(buffer) or 0
        self.budget.size -= size
        require(self.budget.size >= 0, "the response exceeds its size limit")
        return size

    def close(self) -> None:
        self.stream.close()
        super().close()


class LimitedHandler(urllib.request.AbstractHTTPHandler):
    def __init__(self, budget: Budget) -> None:
        super().__init__()
        self.budget = budget

    http_request = https_request = urllib.request.AbstractHTTPHandler.do_request_

    def http_open(self, request: urllib.request.Request) -> http.client.HTTPResponse:
        return self.do_open(partial(self._connect, http.client.HTTPConnection), request)

    def https_open(self, request: urllib.request.Request) -> http.client.HTTPResponse:
        connect = partial(self._connect, http.client.HTTPSConnection)
        return self.do_open(connect, request, context=TLS_CONTEXT)

    def _connect(self, connection_type: type, host: str, **options: object) -> Any:  # noqa: ANN401
        connection = connection_type(host, **options)
        connection.response_class = lambda raw_socket, *arguments, **keywords: (
            http.client.HTTPResponse(
                LimitedSocket(raw_socket, self.budget),  # type: ignore[arg-type]
                *arguments,
                **keywords,
            )
        )
        return connection


def send_request(url: str, budget: Budget, follows_redirects: bool) -> io.BufferedIOBase:
    # The default opener would also follow a redirect to FTP, after reading its unlimited body.
    opener = urllib.request.OpenerDirector()
    opener.add_handler(urllib.request.ProxyHandler())
    opener.add_handler(LimitedHandler(budget))
    for _ in range(MAX_REDIRECT_COUNT + 1):
        response: http.client.HTTPResponse = opener.open(url, timeout=budget.get_timeout())
        if response.status == http.HTTPStatus.OK:
            return response
        response.close()
        if not follows_redirects or response.status not in REDIRECT_STATUSES:
            is_retryable = response.status in RETRYABLE_STATUSES
            error_type = RetryableError if is_retryable else UnavailableError
            raise error_type(f"HTTP status {response.status}")
        url = urllib.parse.urljoin(url, response.getheader("Location", ""))
        if not url.startswith(URL_PREFIXES):
            raise UnavailableError("the target of a redirect is not an http or https URL")
    raise UnavailableError(f"more than {MAX_REDIRECT_COUNT} redirects")


@contextmanager
def open_file(address: str, budget: Budget, follows_redirects: bool) -> Iterator[io.BufferedIOBase]:
    """Opens a URL or a local path. A failure to open or read it raises an UnavailableError."""
    try:
        with (
            send_request(address, budget, follows_redirects)
            if address.startswith(URL_PREFIXES)
            else Path(address).open("rb")
        ) as stream:
            yield stream
    except UnavailableError as error:
        raise type(error)(f"{address}: {error}") from error
    except (OSError, ValueError, OverflowError, http.client.HTTPException) as error:
        cause = error.reason if isinstance(error, urllib.error.URLError) else error
        error_type = DeadlineError if isinstance(cause, TimeoutError) else UnavailableError
        # The representation escapes the control characters that a server may have sent.
        raise error_type(f"{address}: {cause!r:.200}") from error


def read_prefix(stream: io.BufferedIOBase, size: int) -> bytes:
    """Returns the next size bytes, or fewer at the end of a complete response."""
    data = bytearray()
    while len(data) < size and (chunk := stream.read1(min(READ_SIZE, size - len(data)))):
        data += chunk
    if len(data) < size and getattr(stream, "length", None):
        raise ConnectionError("the response is truncated")
    return bytes(data)


def read_file(address: str, max_size: int, timeout: float, follows_redirects: bool) -> bytes:
    budget = Budget()
    budget.allow_body(timeout, max_size)
    with open_file(address, budget, follows_redirects) as stream:
        data = read_prefix(stream, max_size + 1)
    require(len(data) <= max_size, f"the content exceeds {max_size} bytes")
    return data
