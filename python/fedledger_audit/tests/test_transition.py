from dataclasses import replace
from pathlib import Path

import pytest

from conftest import RunAudit
from fedledger_audit.codec import decode, encode
from fedledger_audit.ledger_records import CommittedBlock, Head, Transition
from fedledger_audit.log import ZERO_CHECKPOINT
from fedledger_audit.reader import split_frames


@pytest.mark.parametrize("fault", [None, "checkpoint", "signature", "state", "validators"])
def test_commit_certificate_proves_a_transition(
    run_audit: RunAudit, archive: Path, fault: str | None
) -> None:
    path = archive / "v1" / "transitions" / "1"
    original = decode(Transition, path.read_bytes())
    validators, last = original.validators, replace(original.head.last, proof=())
    (blocks_path,) = archive.glob(f"v1/blocks/*/{validators.change_height + 1}")
    commit = decode(CommittedBlock, list(split_frames(blocks_path.read_bytes()))[-1]).certificate
    checkpoint = original.head.checkpoint if fault == "checkpoint" else ZERO_CHECKPOINT
    if fault == "signature":
        commit = replace(commit, vote=replace(commit.vote, view=commit.vote.view + 1))
    if fault == "state":
        last = replace(last, state=replace(last.state, summary_count=0))
    if fault == "validators":
        validators = replace(validators, keys=validators.keys[::-1])
    path.write_bytes(encode(Transition(Head(checkpoint, last), validators, commit), Transition))
    exit_code, report = run_audit("--ledger-only")
    assert exit_code == (0 if fault is None else 1)
    assert fault is None or str(path) in report["error"]["message"]
