"""Audits of the golden archive through the command line."""

import json
import threading
from collections.abc import Iterator
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from conftest import (
    GOLDEN_DIRECTORY,
    GOLDEN_V2_DIRECTORY,
    GOLDEN_V3_DIRECTORY,
    GOLDEN_V4_DIRECTORY,
    GOLDEN_V5_DIRECTORY,
    RunAudit,
)
from fedledger_audit.codec import decode, decode_json
from fedledger_audit.genesis_records import Config, GenesisFile
from fedledger_audit.merkle import hash_value


def flip_bit(path: Path, offset: int) -> None:
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


@pytest.fixture
def mirror_url() -> Iterator[str]:
    handler = partial(SimpleHTTPRequestHandler, directory=GOLDEN_DIRECTORY / "archive")
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_archive_has_every_outcome_and_exclusion(run_audit: RunAudit) -> None:
    exit_code, report = run_audit()
    rounds = report["rounds"]
    assert exit_code == 0
    assert {r["reason"] for r in rounds} == {"", "too_few_updates", "abandoned", "skipped"}
    assert {r["content"] for r in rounds} == {"verified", "expired", "none"}
    verified_rounds = [r for r in rounds if r["content"] == "verified"]
    rules = {exclusion["rule"] for r in verified_rounds for exclusion in r["exclusions"]}
    assert rules == {"l2_bound", "replayed_content"}


@pytest.mark.parametrize(
    "golden_directory",
    [GOLDEN_V2_DIRECTORY, GOLDEN_V3_DIRECTORY, GOLDEN_V4_DIRECTORY, GOLDEN_V5_DIRECTORY],
)
def test_later_archive_has_every_encoding_and_effect(
    run_audit: RunAudit, archive: Path, golden_directory: Path
) -> None:
    exit_code, report = run_audit()
    assert exit_code == 0
    rounds = [r for r in report["rounds"] if r["content"] == "verified" and r["included_count"]]
    configs = [(archive / "v1" / "objects" / r["config"]).read_bytes() for r in rounds]
    groups = [group for data in configs for group in decode(Config, data).schema.groups]
    sliced = set() if golden_directory == GOLDEN_V2_DIRECTORY else {"1bit/8"}
    assert {group.encoding for group in groups if group.momentum} == {"", "1bit", "2bit", *sliced}
    tensors = [tensor for data in configs for tensor in decode(Config, data).schema.tensors]
    is_version_5 = golden_directory == GOLDEN_V5_DIRECTORY
    assert any(group.aligned for group in groups) == is_version_5
    assert any(tensor.lookup_table for tensor in tensors) == is_version_5
    assert {r["decision"]["effect"] for r in rounds if r["decision"]} >= {"released", "returned"}
    assert {exclusion["rule"] for r in rounds for exclusion in r["exclusions"]} == {"l2_bound"}
    assert report["rounds"][0]["content"] == "expired"


@pytest.mark.parametrize(
    "golden_directory",
    [
        GOLDEN_DIRECTORY,
        GOLDEN_V2_DIRECTORY,
        GOLDEN_V3_DIRECTORY,
        GOLDEN_V4_DIRECTORY,
        GOLDEN_V5_DIRECTORY,
    ],
)
def test_each_round_verifies_from_its_starting_point(run_audit: RunAudit) -> None:
    for expected in run_audit()[1]["rounds"]:
        exit_code, report = run_audit("--round", expected["first_round"])
        assert report["rounds"] == [expected]
        assert exit_code == (4 if expected["content"] == "expired" else 0)


@pytest.mark.parametrize(
    ("path_template", "offset"),
    [
        ("head", 10),  # The root of the checkpoint.
        ("head", 60),  # A signature.
        ("head", -1),  # The state.
        ("transitions/1", 60),
        ("transitions/1", -1),  # A validator key.
        ("headers/{height}/*", 200),  # The inclusion proof.
        ("blocks/1/2", 20),  # The header.
        ("blocks/1/2", -1),  # The commit certificate.
        ("blocks/*/{end}", 1000),  # An entry.
        ("summaries/0/*", -1),
        ("objects/{manifest}", -1),
        ("blobs/{round}/*", 5),
        ("models/{model[model]}", -1),
        ("models/{model[quantized]}", -1),
        ("models/{model[optimizer]}", -1),
    ],
)
def test_changed_byte_fails(
    run_audit: RunAudit, archive: Path, path_template: str, offset: int
) -> None:
    rounds = run_audit("--ledger-only")[1]["rounds"]
    record = [r for r in rounds if r["outcome"] == "aggregated"][-1]
    path = min((archive / "v1").glob(path_template.format(end=record["height"] + 1, **record)))
    flip_bit(path, offset)
    exit_code, report = run_audit()
    assert exit_code == 1
    assert str(path) in report["error"]["message"]


@pytest.mark.parametrize(
    ("file_name", "original", "replacement", "message"),
    [
        ("genesis.json", '"devnet"', '"devnes"', "network_id is"),
        ("genesis.json", '"version": 1', '"version": 6', "format version of Genesis is 6"),
        ("genesis.json", '"name"', '"title"', "field list"),
        ("archive/v1/archive", '"version": 1', '"version": 2', "format version"),
        ("archive/v1/archive", '"start": 0', '"start": 999', "invalid range"),
    ],
)
def test_changed_json_fails(
    run_audit: RunAudit,
    archive: Path,
    file_name: str,
    original: str,
    replacement: str,
    message: str,
) -> None:
    path = archive.parent / file_name
    path.write_text(json.dumps(json.loads(path.read_text())).replace(original, replacement, 1))
    exit_code, report = run_audit()
    assert exit_code == 1
    assert message in report["error"]["message"]


def test_missing_blob_is_unavailable(run_audit: RunAudit, archive: Path) -> None:
    min(archive.glob("v1/blobs/*/*")).unlink()
    assert run_audit()[0] == 3
    assert run_audit("--ledger-only")[0] == 0


def list_in_index(archive: Path, *bounds: tuple[int, int]) -> None:
    """Replaces the index with that of an export with a selection."""
    path = archive / "v1" / "archive"
    index = {key: json.loads(path.read_text())[key] for key in ("version", "network_id")}
    index["summaries"] = [{"start": start, "end": end} for start, end in bounds]
    index["checksum"] = hash_value((False, *sum(bounds, ()))).hex()
    path.write_text(json.dumps(index))


def test_round_outside_the_archive_is_unavailable(run_audit: RunAudit, archive: Path) -> None:
    list_in_index(archive, (1, 2), (5, 7))
    rounds = [record["round"] for record in run_audit("--ledger-only")[1]["rounds"]]
    assert len(rounds) == 3
    assert run_audit("--ledger-only", "--first-round", rounds[1])[0] == 0
    for flags in (
        ("--first-round", 1, "--last-round", 2),
        ("--last-round", 2),
        ("--first-round", 2),
        ("--first-round", rounds[1], "--last-round", rounds[2] + 1),
    ):
        assert run_audit("--ledger-only", *flags)[0] == 3
    list_in_index(archive)
    assert run_audit()[0] == 3


@pytest.mark.parametrize("golden_directory", [GOLDEN_V2_DIRECTORY])
def test_failed_export_of_expired_rounds_fails(run_audit: RunAudit, archive: Path) -> None:
    list_in_index(archive, (0, 3))
    assert run_audit()[0] == 4
    assert run_audit("--ledger-only")[0] == 0


@pytest.mark.parametrize("golden_directory", [GOLDEN_V2_DIRECTORY])
def test_unfinished_round_of_an_archive_is_verified(run_audit: RunAudit, archive: Path) -> None:
    flip_bit(max(archive.glob("v1/blocks/*/*"), key=lambda path: int(path.name)), -1)
    assert run_audit("--ledger-only")[0] == 1


@pytest.mark.parametrize(
    "flags", [("--archive", "other"), ("--round", 1, "--round", 2), ("--genesis", "other")]
)
def test_repeated_flag_is_a_usage_error(
    run_audit: RunAudit, flags: tuple[object, ...], capsys: pytest.CaptureFixture[str]
) -> None:
    with pytest.raises(SystemExit, match="2"):
        run_audit(*flags)
    assert "is given twice" in capsys.readouterr().err


def test_missing_archive_directory_is_a_usage_error(run_audit: RunAudit, archive: Path) -> None:
    archive.rename(archive.with_name("unmounted"))
    with pytest.raises(SystemExit, match="2"):
        run_audit()
    archive.touch()
    with pytest.raises(SystemExit, match="2"):
        run_audit()


def test_genesis_without_its_unit_list_is_a_usage_error(run_audit: RunAudit, archive: Path) -> None:
    path = archive.with_name("genesis.json")
    file = json.loads(path.read_text())
    file["genesis"]["units"], file["unit_list_hash"] = [], "01" * 32
    path.write_text(json.dumps(file))
    assert run_audit("--round", 2)[0] == 1  # The hash does not belong to network_id.
    genesis = decode_json(GenesisFile, path.read_bytes()).genesis
    file["network_id"] = hash_value((hash_value(genesis), bytes([1] * 32))).hex()
    path.write_text(json.dumps(file))
    exit_code, report = run_audit("--round", 2)
    assert exit_code == 2
    assert "omits the unit list" in report["error"]["message"]


def test_unfinished_round_is_unavailable(run_audit: RunAudit) -> None:
    assert run_audit("--round", 1_000_000)[0] == 3


def test_contradictory_selection_is_a_usage_error(run_audit: RunAudit) -> None:
    with pytest.raises(SystemExit, match="2"):
        run_audit("--first-round", 3, "--last-round", 2)


@pytest.mark.parametrize("pattern", ["head", "summaries/0/*", "blocks/1/2", "blobs/*/*"])
def test_invalid_copy_is_replaced_from_a_mirror(
    run_audit: RunAudit, archive: Path, mirror_url: str, pattern: str
) -> None:
    expected = run_audit()
    flip_bit(min((archive / "v1").glob(pattern)), -1)
    assert run_audit("--store", archive)[0] == 1
    assert run_audit("--store", archive, "--store", mirror_url) == expected
