"""Every file of an archive is checked, also one that the audit could derive."""

import shutil
from pathlib import Path

import pytest

from conftest import GOLDEN_DIRECTORY, GOLDEN_V2_DIRECTORY, GOLDEN_V3_DIRECTORY, RunAudit
from fedledger_audit import archive as archive_module
from fedledger_audit import sources
from fedledger_audit.transfer import open_file, read_file

CONTINUOUS_DIRECTORY = GOLDEN_DIRECTORY.with_name("golden-continuous")


@pytest.mark.parametrize(
    ("golden_directory", "location"),
    [
        (GOLDEN_DIRECTORY, GOLDEN_DIRECTORY / "archive"),
        (GOLDEN_V2_DIRECTORY, GOLDEN_V2_DIRECTORY / "archive"),
        (GOLDEN_V3_DIRECTORY, GOLDEN_V3_DIRECTORY / "archive"),
        (GOLDEN_V2_DIRECTORY, CONTINUOUS_DIRECTORY),
    ],
)
def test_every_file_is_read(
    run_audit: RunAudit, archive: Path, location: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    shutil.rmtree(archive)
    archive.symlink_to(location)
    paths: set[Path] = set()
    for module, function in ((sources, read_file), (archive_module, open_file)):
        monkeypatch.setattr(
            module,
            function.__name__,
            lambda address, *arguments, function=function, **keywords: (
                paths.add(Path(address)) or function(address, *arguments, **keywords)
            ),
        )
    assert run_audit()[0] == 0
    assert {path for path in (archive / "v1").rglob("*") if path.is_file()} - paths == set()


@pytest.mark.parametrize("golden_directory", [GOLDEN_V3_DIRECTORY])
@pytest.mark.parametrize("pattern", ["genesis", "rounds/1", "objects/*", "summaries/[1-9]*/*"])
def test_damaged_or_missing_derived_file_fails(
    run_audit: RunAudit, archive: Path, pattern: str
) -> None:
    path = min((archive / "v1").glob(pattern))
    original = path.read_bytes()
    path.write_bytes(original[:-9] + bytes([original[-9] ^ 1]) + original[-8:])
    assert run_audit("--ledger-only")[0] == 1
    path.unlink()
    assert run_audit("--ledger-only")[0] == 3


@pytest.mark.parametrize("golden_directory", [GOLDEN_V2_DIRECTORY])
def test_extended_pack_fails(run_audit: RunAudit, archive: Path) -> None:
    shutil.rmtree(archive)
    shutil.copytree(CONTINUOUS_DIRECTORY, archive)
    with (archive / "v1/packs/10").open("ab") as pack:
        pack.write(b"\0")
    assert run_audit()[0] == 1
