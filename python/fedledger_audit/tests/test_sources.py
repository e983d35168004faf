"""Depots that misbehave beside an honest one."""

import contextlib
import io
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from http.client import HTTPResponse
from socketserver import StreamRequestHandler, ThreadingTCPServer
from unittest.mock import Mock

import pytest

from conftest import GOLDEN_V2_DIRECTORY
from fedledger_audit import sources
from fedledger_audit.audit import Auditor, Options
from fedledger_audit.codec import decode, encode
from fedledger_audit.errors import AuditError, UnavailableError
from fedledger_audit.ledger_records import Transition
from fedledger_audit.sources import Sources
from fedledger_audit.transfer import Budget, LimitedSocket, read_prefix
from fedledger_audit.validation import parse_genesis_file

ARCHIVE = GOLDEN_V2_DIRECTORY / "archive"
GENESIS = parse_genesis_file((GOLDEN_V2_DIRECTORY / "genesis.json").read_bytes())
HEAD = (ARCHIVE / "v1/head").read_bytes()
STATUS_OK = b"HTTP/1.1 200 OK\r\n"
CHUNKED = STATUS_OK + b"Transfer-Encoding: chunked\r\n\r\n"

StartServer = Callable[[Callable[[], Iterable[bytes]]], str]


@pytest.fixture
def start_server() -> Iterator[StartServer]:
    """Returns a function that answers every request with raw bytes, and returns the URL."""
    servers: list[ThreadingTCPServer] = []

    def start(list_chunks: Callable[[], Iterable[bytes]]) -> str:
        class Handler(StreamRequestHandler):
            def handle(self) -> None:
                with contextlib.suppress(OSError):
                    while self.rfile.readline().strip():
                        pass
                    for chunk in list_chunks():
                        self.wfile.write(chunk)

        servers.append(ThreadingTCPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=servers[-1].serve_forever, args=(0.01,)).start()
        return f"http://127.0.0.1:{servers[-1].server_address[1]}"

    yield start
    for server in servers:
        server.shutdown()
        server.server_close()


def repeat_chunk(prefix: bytes, chunk: bytes, pause: float = 0) -> Iterator[bytes]:
    yield prefix
    while True:
        time.sleep(pause)
        yield chunk


def format_redirect(location: str) -> bytes:
    return f"HTTP/1.1 302 Found\r\nLocation: {location}\r\n\r\n".encode()


RESPONSES: dict[str, Callable[[], Iterable[bytes]]] = {
    "malformed redirect": lambda: [format_redirect("http://[")],
    "redirect loop with an endless body": lambda: repeat_chunk(format_redirect("/"), bytes(999)),
    "redirect to a file": lambda: [format_redirect((ARCHIVE / "v1/head").as_uri())],
    "control characters": lambda: [b"\x1b[2J\r\n"],
    "slow header": lambda: repeat_chunk(STATUS_OK, b"a", 0.02),
    "slow body": lambda: repeat_chunk(STATUS_OK + b"\r\n", b"a", 0.02),
    "endless body": lambda: repeat_chunk(STATUS_OK + b"\r\n", bytes(999)),
    "endless interim responses": lambda: repeat_chunk(b"", b"HTTP/1.1 100 Continue\r\n\r\n"),
    "endless trailer": lambda: repeat_chunk(CHUNKED + b"0\r\n", b"a: b\r\n"),
    "negative chunk size": lambda: repeat_chunk(CHUNKED + b"-5\r\n", bytes(999)),
    "huge length": lambda: [STATUS_OK + b"Content-Length: " + b"9" * 40 + b"\r\n\r\na"],
}


@pytest.mark.parametrize("name", RESPONSES)
def test_response_fails_and_is_replaced(
    name: str, start_server: StartServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(sources, "INITIAL_TIMEOUT_SECONDS", 0.2)
    url = start_server(RESPONSES[name])
    with pytest.raises(AuditError, match=r"^[^\x1b]*$"):
        Sources.from_mirrors([url, str(ARCHIVE / "none")]).fetch_value("/v1/head", 9999, bytes)
    assert Sources.from_mirrors([url, str(ARCHIVE)]).fetch_value("/v1/head", 9999, bytes) == HEAD


@pytest.mark.parametrize("address", ["[:]:1", "[:1", "a b:1", "127.0.0.1:x", ".:1"])
def test_malformed_address_is_replaced(address: str) -> None:
    depots = Sources([[f"https://{address}"], [str(ARCHIVE)]], follows_redirects=False)
    assert depots.fetch_value("/v1/head", 9999, bytes) == HEAD


def test_only_a_mirror_may_redirect(start_server: StartServer) -> None:
    target = start_server(lambda: [STATUS_OK + b"\r\n" + HEAD])
    url = start_server(lambda: [format_redirect(target)])
    assert Sources.from_mirrors([url]).fetch_value("/v1/head", 9999, bytes) == HEAD
    with pytest.raises(UnavailableError, match="status 302"):
        Sources([[url]], follows_redirects=False).fetch_value("/v1/head", 9999, bytes)


def test_slow_source_is_left(monkeypatch: pytest.MonkeyPatch) -> None:
    mirrors, seconds = Sources.from_mirrors(["slow", "fast"]), {"slow": 0.0, "fast": 0.0}

    def read_path(location: str, _path: str, _max_size: int) -> bytes:
        seconds[location] += 9 if location == "slow" else 0.01
        return b""

    monkeypatch.setattr(mirrors, "read_path", read_path)
    monkeypatch.setattr(time, "monotonic", lambda: sum(seconds.values()))
    for _ in range(1000):
        mirrors.fetch_value("/v1/head", 1, bytes)
    assert seconds["slow"] <= 18


def test_two_old_heads_hide_no_round(start_server: StartServer) -> None:
    old_archive = GOLDEN_V2_DIRECTORY.with_name("golden") / "archive"
    genesis = parse_genesis_file(old_archive.with_name("genesis.json").read_bytes())
    old_head = decode(Transition, (old_archive / "v1/transitions/1").read_bytes()).head
    urls = [start_server(lambda: [STATUS_OK + b"\r\n" + encode(old_head)]) for _ in range(2)]
    expected = Auditor(genesis, Options([str(old_archive)])).reader.checkpoint
    assert expected.size > old_head.checkpoint.checkpoint.size
    assert Auditor(genesis, Options([*urls, str(old_archive)])).reader.checkpoint == expected


def test_mutated_responses_are_replaced(monkeypatch: pytest.MonkeyPatch) -> None:
    generator, read_path = random.Random(1), Sources.read_path

    def read_mutation(self: Sources, location: str, path: str, max_size: int) -> bytes:
        data = bytearray(read_path(self, str(ARCHIVE), path, max_size))
        for group, cost in zip(self.groups, itertools.count(0, 1000)):
            group.cost = cost  # Every request passes all mutations.
        if location == "mutated":
            data[generator.randrange(min(len(data), 400))] ^= generator.randrange(1, 256)
        return bytes(data)

    monkeypatch.setattr(Sources, "read_path", read_mutation)
    options = Options(["mutated"] * 20 + ["intact"], is_ledger_only=True, last_round=3)
    assert [r.summary.round for r, _ in Auditor(GENESIS, options).verify_rounds()] == [1, 2, 3]


def test_default_buffer_size_does_not_exceed_the_budget(monkeypatch: pytest.MonkeyPatch) -> None:
    """The first read of a pack with small blobs finds more bytes than its budget."""
    reader_type = io.BufferedReader
    # The default of Python 3.14.
    monkeypatch.setattr(
        io, "BufferedReader", lambda raw, buffer_size=1 << 17: reader_type(raw, buffer_size)
    )
    body = io.BytesIO(STATUS_OK + b"\r\n" + bytes(1 << 20))
    connection = Mock(makefile=lambda *_, **__: body)
    budget = Budget()
    budget.allow_body(60, 1000)
    response = HTTPResponse(LimitedSocket(connection, budget))
    response.begin()
    assert read_prefix(response, 1000) == bytes(1000)


@pytest.mark.parametrize("reachable_count", [2, 3])
def test_three_depots_must_serve_a_head(
    reachable_count: int, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    groups = [[str(ARCHIVE)]] * reachable_count + [[str(ARCHIVE / "none")]] * (7 - reachable_count)
    monkeypatch.setattr(Sources, "from_roster", lambda _: Sources(groups, follows_redirects=False))
    expectation = pytest.raises(UnavailableError, match="2 of the required 3")
    with expectation if reachable_count < 3 else contextlib.nullcontext():
        Auditor(GENESIS, Options())
    assert f"warning: {ARCHIVE / 'none'}" in caplog.text


def test_frozen_stores_do_not_hide_their_siblings(monkeypatch: pytest.MonkeyPatch) -> None:
    archive = GOLDEN_V2_DIRECTORY.with_name("golden") / "archive"
    genesis = parse_genesis_file(archive.with_name("genesis.json").read_bytes())
    old_head = decode(Transition, (archive / "v1/transitions/1").read_bytes()).head
    expected = Auditor(genesis, Options([str(archive)])).reader.checkpoint
    read_path = Sources.read_path

    def read_frozen(self: Sources, location: str, path: str, max_size: int) -> bytes:
        if location == "frozen" and path == "/v1/head":
            return encode(old_head)
        return read_path(self, str(archive), path, max_size)

    groups = [["frozen"]] * 6 + [["frozen", "current"]]
    monkeypatch.setattr(Sources, "read_path", read_frozen)
    monkeypatch.setattr(Sources, "from_roster", lambda _: Sources(groups, follows_redirects=False))
    monkeypatch.setattr(time, "time", lambda: old_head.last.header.time_ms / 1000 + 11)
    assert Auditor(genesis, Options()).reader.checkpoint == expected
