"""The golden archive of version 5 exercises each rule of that version."""

from pathlib import Path

import pytest

from conftest import GOLDEN_V5_DIRECTORY, RunAudit
from fedledger_audit.codec import decode
from fedledger_audit.genesis_records import ZERO, Config
from fedledger_audit.ledger_records import Manifest


@pytest.mark.parametrize("golden_directory", [GOLDEN_V5_DIRECTORY])
def test_archive_has_optimizers_weights_metrics_verdicts_and_another_committee(
    run_audit: RunAudit, archive: Path
) -> None:
    exit_code, report = run_audit()
    assert exit_code == 0
    rounds = [r for r in report["rounds"] if r["content"] == "verified" and r["included_count"]]
    objects = archive / "v1" / "objects"
    parameters = [decode(Config, (objects / r["config"]).read_bytes()).parameters for r in rounds]
    manifests = [decode(Manifest, (objects / r["manifest"]).read_bytes()) for r in rounds]
    optimizers = [p.server_optimizer for p in parameters]
    assert {optimizer.name for optimizer in optimizers} == {"", "adam", "yogi"}
    assert any(optimizer.learning_rate for optimizer in optimizers)
    pairs = zip(manifests, optimizers, strict=True)
    assert len({(m.base_model.second_moments, bool(o.name)) for m, o in pairs}) == 4
    assert any(p.tenure > 1 for p in parameters)
    updates = [update for manifest in manifests for update in manifest.updates]
    assert any(0 < update.example_count < 480 for update in updates)
    assert {manifest.metrics == ZERO for manifest in manifests} == {False, True}
    effects = {
        r["decision"]["effect"]
        for r, p in zip(rounds, parameters, strict=True)
        if r["decision"] and p.evaluators
    }
    assert effects >= {"released", "unapproved"}
    assert any(update.holders >> 7 for update in updates), "the added depot holds no update"
