"""Audits of the golden continuous archive, which holds rounds 9 to 11 of the second network."""

import shutil
from pathlib import Path

import pytest

from conftest import GOLDEN_DIRECTORY, GOLDEN_V2_DIRECTORY, RunAudit
from fedledger_audit.codec import encode
from fedledger_audit.merkle import hash_bytes


@pytest.fixture
def archive(tmp_path: Path) -> Path:
    shutil.copy(GOLDEN_V2_DIRECTORY / "genesis.json", tmp_path)
    return shutil.copytree(GOLDEN_DIRECTORY.with_name("golden-continuous"), tmp_path / "archive")


def test_rounds_equal_those_of_the_export(run_audit: RunAudit) -> None:
    selection = ("--first-round", 9, "--last-round", 11)
    exit_code, expected = run_audit("--store", GOLDEN_V2_DIRECTORY / "archive", *selection)
    assert exit_code == 0
    assert [record["content"] for record in expected["rounds"]] == ["verified"] * 3
    assert run_audit() == run_audit(*selection) == (0, expected)
    assert run_audit("--round", 10)[1]["rounds"] == expected["rounds"][1:2]


@pytest.mark.parametrize("flags", [("--first-round", 8), ("--first-round", 9, "--last-round", 12)])
def test_round_outside_is_unavailable(run_audit: RunAudit, flags: tuple[object, ...]) -> None:
    assert run_audit(*flags)[0] == 3


@pytest.mark.parametrize("pattern", ["index", "pages/*", "tiles/*", "segments/*", "packs/*"])
def test_damaged_or_missing_file_fails(run_audit: RunAudit, archive: Path, pattern: str) -> None:
    path = max((archive / "v1").glob(pattern))
    original = path.read_bytes()
    for content in (original[:-1] + bytes([original[-1] ^ 1]), original[:-1]):
        path.write_bytes(content)
        assert run_audit()[0] == 1
    path.unlink()
    assert run_audit()[0] == 3


@pytest.mark.parametrize("pattern", ["index", "pages/*", "tiles/*", "segments/*", "packs/*"])
def test_truncated_file_is_called_truncated(
    run_audit: RunAudit, archive: Path, pattern: str
) -> None:
    path = max((archive / "v1").glob(pattern))
    original = path.read_bytes()
    for size in (0, len(original) // 2, len(original) - 1):
        path.write_bytes(original[:size])
        assert f"is truncated after {size} bytes" in str(run_audit()[1])
    path.write_bytes(original[:-1] + bytes([original[-1] ^ 1]))
    assert "is truncated" not in str(run_audit()[1])


def test_index_with_a_writer_time_is_read(run_audit: RunAudit, archive: Path) -> None:
    expected, path = run_audit(), archive / "v1/index"
    timed = b"\x83\x04" + path.read_bytes()[:-32] + encode(1_800_000_000_000)
    path.write_bytes(timed + hash_bytes(timed))
    assert run_audit() == expected


def test_export_passes_beside_a_fallback_page(run_audit: RunAudit, archive: Path) -> None:
    shutil.rmtree(archive)
    shutil.copytree(GOLDEN_V2_DIRECTORY / "archive", archive)
    (archive / "v1/index").write_text("<!DOCTYPE html><p>Archive")
    assert run_audit("--round", 10)[0] == 0
