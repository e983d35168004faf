"""The golden archive of the task "second", beside which three others run."""

import shutil
from pathlib import Path

import pytest

from conftest import GOLDEN_V5_DIRECTORY, RunAudit


@pytest.fixture
def archive(tmp_path: Path) -> Path:
    shutil.copy(GOLDEN_V5_DIRECTORY / "genesis.json", tmp_path)
    return shutil.copytree(GOLDEN_V5_DIRECTORY / "task-archive", tmp_path / "archive")


def test_each_round_verifies_alone_and_in_sequence(run_audit: RunAudit) -> None:
    exit_code, report = run_audit("--task", "second")
    assert exit_code == 0
    assert {r["task"] for r in report["rounds"]} == {"second"}
    assert {r["content"] for r in report["rounds"]} == {"verified", "none"}
    for expected in report["rounds"]:
        assert run_audit("--task", "second", "--round", expected["round"])[1]["rounds"] == [
            expected
        ]


@pytest.mark.parametrize("flags", [(), ("--task", "fraction"), ("--task", "unknown")])
def test_another_task_is_a_usage_error(run_audit: RunAudit, flags: tuple[str, ...]) -> None:
    exit_code, report = run_audit(*flags)
    assert exit_code == 2
    assert "holds task second" in report["error"]["message"]


def test_changed_blob_fails(run_audit: RunAudit, archive: Path) -> None:
    pack = min((archive / "v1" / "packs").iterdir())
    data = pack.read_bytes()
    pack.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    assert run_audit("--task", "second")[0] == 1
