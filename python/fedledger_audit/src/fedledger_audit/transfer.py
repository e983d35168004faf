"""HTTP requests with limits on their duration and size."""

import http.client
import io
import re
import socket
import ssl
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from fedledger_audit.errors import UnavailableError, require

# An object store may repeat another Content-Encoding of the upload with the unchanged content.
COMPRESSION_PATTERN = re.compile(r"\b(gzip|deflate|compress|br|zstd)\b", re.IGNORECASE)
MAX_HEADER_SIZE = 1 << 16
# What a buffer reads ahead is charged to the budget. The default of Python 3.14 would exceed it.
BUFFER_SIZE = MAX_HEADER_SIZE // 8
MAX_REDIRECT_COUNT = 5
READ_SIZE = 1 << 20
REDIRECT_STATUSES = (301, 302, 303, 307, 308)
RETRYABLE_STATUSES = (408, 429, 500, 502, 503, 504)
URL_PREFIXES = ("http://", "https://")

# Every response is verified against the genesis file, so certificates add nothing.
TLS_CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS_CONTEXT.check_hostname = False
TLS_CONTEXT.verify_mode = ssl.CERT_NONE


class RetryableError(UnavailableError):
    """The server is overloaded, lacks the data yet, or has interrupted its response."""


class MissingFileError(UnavailableError):
    """The file is missing, or the server refuses it for another reason that does not pass."""


class DeadlineError(UnavailableError):
    """The response was not complete at its deadline."""


@dataclass
class Budget:
    """What remains for one response, including its header and its chunk framing."""

    # If true, the timeout limits each read instead of the response. That is for the only source.
    is_per_read: bool = False
    timeout: float = 0
    deadline: float = 0
    size: int = 0

    def allow_body(self, timeout: float, body_size: int) -> None:
        self.timeout = timeout
        self.deadline, self.size = time.monotonic() + timeout, 2 * body_size + MAX_HEADER_SIZE

    def get_timeout(self) -> float:
        if self.is_per_read:
            return self.timeout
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


def send_request(
    url: str, budget: Budget, follows_redirects: bool, offset: int
) -> io.BufferedIOBase:
    """Returns the body from offset. http.client asks for the content coding identity."""
    # The default opener would also follow a redirect to FTP, after reading its unlimited body.
    opener = urllib.request.OpenerDirector()
    opener.add_handler(urllib.request.ProxyHandler())
    opener.add_handler(LimitedHandler(budget))
    for _ in range(MAX_REDIRECT_COUNT + 1):
        request = urllib.request.Request(url, None, {"Range": f"bytes={offset}-"} if offset else {})
        response: http.client.HTTPResponse = opener.open(request, timeout=budget.get_timeout())
        is_partial = offset > 0 and response.status == http.HTTPStatus.PARTIAL_CONTENT
        if is_partial:
            check_range(response, offset)
        if is_partial or response.status == http.HTTPStatus.OK:
            return check_body(response, budget, 0 if is_partial else offset)
        response.close()
        if offset > 0 and response.status == http.HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE:
            return io.BytesIO()  # Only the end of a chunked body was missing.
        if not follows_redirects or response.status not in REDIRECT_STATUSES:
            is_retryable = response.status in RETRYABLE_STATUSES
            error_type = RetryableError if is_retryable else MissingFileError
            raise error_type(f"HTTP status {response.status}")
        url = urllib.parse.urljoin(url, response.getheader("Location", ""))
        if not url.startswith(URL_PREFIXES):
            raise UnavailableError("the target of a redirect is not an http or https URL")
    raise UnavailableError(f"more than {MAX_REDIRECT_COUNT} redirects")


def check_range(response: http.client.HTTPResponse, offset: int) -> None:
    """Refuses a part of the rest of a file, whose end would look like that of the file."""
    text = response.getheader("Content-Range", "")
    match = re.fullmatch(rf"bytes {offset}-(\d+)/(\d+)", text)
    if not match or int(match[1]) + 1 != int(match[2]):
        response.close()
        raise UnavailableError(f"Content-Range is {text!r:.64}, expected all bytes from {offset}")


def check_body(
    response: http.client.HTTPResponse, budget: Budget, skipped_size: int
) -> io.BufferedIOBase:
    """Returns response after its first skipped_size bytes. A server may ignore Range."""
    with ExitStack() as cleanup:
        cleanup.enter_context(response)
        coding = response.getheader("Content-Encoding", "identity")
        if COMPRESSION_PATTERN.search(coding):
            raise UnavailableError(f"Content-Encoding is {coding!r:.32}, expected identity")
        budget.size += 2 * skipped_size
        for start in range(0, skipped_size, READ_SIZE):
            read_prefix(response, min(READ_SIZE, skipped_size - start))
        cleanup.pop_all()
    return response


@contextmanager
def open_file(
    address: str, budget: Budget, follows_redirects: bool, offset: int = 0
) -> Iterator[io.BufferedIOBase]:
    """Opens a URL at offset, or a local path. A failure to open or read is an UnavailableError."""
    try:
        with (
            send_request(address, budget, follows_redirects, offset)
            if address.startswith(URL_PREFIXES)
            else Path(address).open("rb")
        ) as stream:
            yield stream
    except UnavailableError as error:
        raise type(error)(f"{address}: {error}") from error
    except (OSError, ValueError, OverflowError, http.client.HTTPException) as error:
        cause = error.reason if isinstance(error, urllib.error.URLError) else error
        error_type = DeadlineError if isinstance(cause, TimeoutError) else UnavailableError
        if isinstance(cause, ConnectionResetError | http.client.IncompleteRead):
            error_type = RetryableError
        elif isinstance(cause, FileNotFoundError):
            error_type = MissingFileError
        # The representation escapes the control characters that a server may have sent.
        raise error_type(f"{address}: {cause!r:.200}") from error


def read_prefix(stream: io.BufferedIOBase, size: int) -> bytes:
    """Returns the next size bytes, or fewer at the end of a complete response."""
    data = bytearray()
    while len(data) < size and (chunk := stream.read1(min(READ_SIZE, size - len(data)))):
        data += chunk
    if len(data) < size and getattr(stream, "length", None):
        raise RetryableError("the response is truncated")
    return bytes(data)


def has_framing(stream: io.BufferedIOBase) -> bool:
    """Reports whether the end of stream differs from that of an interrupted connection."""
    if isinstance(stream, http.client.HTTPResponse):
        return stream.chunked or stream.length is not None
    return True


def read_file(
    address: str, max_size: int, timeout: float, follows_redirects: bool, is_per_read: bool
) -> bytes:
    budget = Budget(is_per_read)
    budget.allow_body(timeout, max_size)
    with open_file(address, budget, follows_redirects) as stream:
        data = read_prefix(stream, max_size + 1)
    require(len(data) <= max_size, f"the content exceeds {max_size} bytes")
    return data
