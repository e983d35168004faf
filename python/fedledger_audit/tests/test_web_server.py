"""Audits of the golden continuous archive on an unreliable web server."""

import gzip
import json
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from conftest import GOLDEN_DIRECTORY, GOLDEN_V2_DIRECTORY
from fedledger_audit import archive, sources
from fedledger_audit.cli import main

ARCHIVE = GOLDEN_DIRECTORY.with_name("golden-continuous")
GENESIS_PATH = GOLDEN_V2_DIRECTORY / "genesis.json"


def send_header(handler, status, size, **headers):
    handler.send_response(status)
    for name, value in {"Content_Length": size, **headers}.items():
        handler.send_header(name.replace("_", "-"), str(value))
    handler.end_headers()


def send_whole_file(handler, data):
    send_header(handler, 200, len(data))
    handler.wfile.write(data)


def send_range(handler, data):
    offset = int(handler.headers.get("Range", "bytes=0-")[6:-1])
    content_range = f"bytes {offset}-{len(data) - 1}/{len(data)}"
    send_header(handler, 206 if offset else 200, len(data) - offset, Content_Range=content_range)
    handler.wfile.write(data[offset:])


def send_half(handler, data):
    send_header(handler, 200, len(data))
    handler.wfile.write(data[: len(data) // 2])


def send_compressed(handler, data):
    send_header(handler, 200, len(body := gzip.compress(data)), Content_Encoding="gzip")
    handler.wfile.write(body)


def create_status_sender(status):
    return lambda handler, _data: send_header(handler, status, 0)


@pytest.fixture
def audit_hosted_archive(monkeypatch, capsys):
    """Returns a function that audits with one sender per request of a path, or else the last."""
    for module in (archive, sources):
        monkeypatch.setattr(module, "RETRY_DELAY_SECONDS", 0)

    def run_audit(*senders, prefix="/"):
        request_counts, queries = Counter(), set()

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                path, _, query = self.path.partition("?")
                queries.add(query)
                request_counts[path] += 1
                send = senders[min(request_counts[path], len(senders)) - 1]
                if not (file := ARCHIVE / path[1:]).is_file():
                    send_header(self, 404, 0)
                else:
                    (send if path.startswith(prefix) else send_range)(self, file.read_bytes())

        with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, args=(0.01,)).start()
            url = f"http://127.0.0.1:{server.server_address[1]}"
            try:
                exit_code = main(["--genesis", str(GENESIS_PATH), "--archive", url])
            finally:
                server.shutdown()
        report = json.loads(capsys.readouterr().out)
        assert queries == {"network=" + report["network_id"][:16]}
        return exit_code, report.get("error", {}).get("message")

    return run_audit


@pytest.mark.parametrize("send_intact", [send_range, send_whole_file])
@pytest.mark.parametrize(
    "send_failure", [*map(create_status_sender, (429, 502, 503, 504)), send_half, lambda *_: None]
)
def test_failed_request_is_repeated(audit_hosted_archive, send_failure, send_intact):
    assert audit_hosted_archive(send_failure, send_intact) == (0, None)


def test_content_encoding_without_compression_is_ignored(audit_hosted_archive):
    def send_with_upload_header(handler, data):
        send_header(handler, 200, len(data), Content_Encoding="aws-chunked")
        handler.wfile.write(data)

    assert audit_hosted_archive(send_with_upload_header) == (0, None)


def test_response_that_progresses_has_no_deadline(audit_hosted_archive, monkeypatch):
    monkeypatch.setattr(sources, "INITIAL_TIMEOUT_SECONDS", 1)
    monkeypatch.setattr(sources, "MAX_TIMEOUT_SECONDS", 1)

    def send_slowly(handler, data):
        send_header(handler, 200, len(data))
        step = len(data) // 20 + 1
        for start in range(0, len(data), step):
            time.sleep(0.1)
            handler.wfile.write(data[start : start + step])

    assert audit_hosted_archive(send_slowly, prefix="/v1/index") == (0, None)


@pytest.mark.parametrize("prefix", ["/v1/index", "/v1/segments/", "/v1/packs/"])
@pytest.mark.parametrize(
    ("send", "text"),
    [(send_compressed, "gzip"), (send_half, "truncated"), (create_status_sender(502), "502")],
)
def test_permanent_failure_is_no_verification_failure(audit_hosted_archive, prefix, send, text):
    exit_code, message = audit_hosted_archive(send, prefix=prefix)
    assert exit_code == 3
    assert text in message


def test_part_of_the_requested_range_is_no_verification_failure(audit_hosted_archive):
    def send_part(handler, data):
        offset = int(handler.headers["Range"][6:-1])
        send_header(handler, 206, 10, Content_Range=f"bytes {offset}-{offset + 9}/{len(data)}")
        handler.wfile.write(data[offset : offset + 10])

    exit_code, message = audit_hosted_archive(send_half, send_part, prefix="/v1/packs/")
    assert exit_code == 3
    assert "Content-Range" in message


@pytest.mark.parametrize("fraction", [0, 0.5, 0.99])
def test_pack_without_a_length_may_be_truncated(audit_hosted_archive, fraction):
    def send_without_length(handler, data, fraction=fraction):
        handler.send_response(200)
        handler.end_headers()
        handler.wfile.write(data[: int(len(data) * fraction)])

    def send_intact(handler, data):
        send_without_length(handler, data, 1)

    assert audit_hosted_archive(send_without_length, send_intact, prefix="/v1/packs/") == (0, None)
    exit_code, message = audit_hosted_archive(send_without_length, prefix="/v1/packs/")
    assert exit_code == 3
    assert "truncated" in message
