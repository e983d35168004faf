"""Rule violations that a quorum could commit, applied after the check of the certificate."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from conftest import GOLDEN_DIRECTORY
from fedledger_audit.audit import Auditor, Options
from fedledger_audit.chain import start_chain
from fedledger_audit.codec import decode, encode
from fedledger_audit.content import verify_content
from fedledger_audit.errors import VerificationError
from fedledger_audit.genesis_records import ZERO
from fedledger_audit.ledger_records import AvailabilityCertificate, CommittedBlock, ModelCertificate
from fedledger_audit.proposal_records import SignedProposal, SupportUpgrade, Upgrade
from fedledger_audit.reader import split_frames
from fedledger_audit.validation import parse_genesis_file
from fedledger_audit.versions import VERSION_1_ACTIONS

GENESIS = parse_genesis_file((GOLDEN_DIRECTORY / "genesis.json").read_bytes())
BLOCKS = sorted(
    (
        decode(CommittedBlock, frame).block
        for path in GOLDEN_DIRECTORY.glob("archive/v1/blocks/*/*")
        for frame in split_frames(path.read_bytes())
    ),
    key=lambda block: block.header.height,
)


def change_field(value: Any, path: str, change: Callable[[Any], Any]) -> Any:
    """Returns value with change applied at a dotted path of field names and tuple indexes."""
    if not path:
        return change(value)
    name, _, rest = path.partition(".")
    if isinstance(value, tuple):
        index = int(name)
        return (*value[:index], change_field(value[index], rest, change), *value[index + 1 :])
    return replace(value, **{name: change_field(getattr(value, name), rest, change)})


def flip_bit(value: int | bytes) -> int | bytes:
    return value ^ 1 if isinstance(value, int) else value[:-1] + bytes([value[-1] ^ 1])


def apply_changed_block(entry_type: type | None, path: str, change: Callable[[Any], Any]) -> None:
    """Changes the first block that starts with an entry of entry_type, or block 1."""
    chain = start_chain(GENESIS)
    for block in BLOCKS:
        if entry_type is None or (block.entries and isinstance(block.entries[0], entry_type)):
            chain.apply_block(change_field(block, path, change))
            return
        chain.apply_block(block)


def test_archive_has_every_action() -> None:
    entries = [entry for block in BLOCKS for entry in block.entries]
    actions = {type(e.proposal.action) for e in entries if isinstance(e, SignedProposal)}
    assert actions == set(VERSION_1_ACTIONS) - {Upgrade, SupportUpgrade}


@pytest.mark.parametrize(
    ("entry_type", "path", "change", "message"),
    [
        (None, "header.parent", flip_bit, "header.parent"),
        (None, "header.seed_proof", flip_bit, "VRF proof"),
        (None, "header.proposer", lambda index: (index + 1) % 7, "VRF proof"),
        (None, "header.state", flip_bit, "header.state"),
        (AvailabilityCertificate, "header.seed_proof", lambda _: b"x", "seed_proof"),
        (AvailabilityCertificate, "header.update_count", flip_bit, "update_count"),
        (AvailabilityCertificate, "header.time_ms", lambda time: time + 60_000, "after the cutoff"),
        (AvailabilityCertificate, "entries", lambda entries: entries * 2, "duplicate"),
        (
            AvailabilityCertificate,
            "entries.0.envelope.envelope.unit",
            flip_bit,
            "outside the sample",
        ),
        (AvailabilityCertificate, "entries.0.envelope.envelope.base_model", flip_bit, "base model"),
        (
            AvailabilityCertificate,
            "entries.0.envelope.envelope.blob",
            flip_bit,
            "invalid signature",
        ),
        (AvailabilityCertificate, "entries.0.squared_norms.0", flip_bit, "attestation"),
        (AvailabilityCertificate, "entries.0.attestations.signers", flip_bit, "holder count"),
        (ModelCertificate, "entries.0.statement.manifest", flip_bit, "certified manifest"),
        (ModelCertificate, "entries.0.statement.model.model", flip_bit, "invalid signature"),
        (ModelCertificate, "entries", lambda entries: entries * 2, "aggregating phase"),
        (SignedProposal, "entries.0.proposal.expiry_round", flip_bit, "invalid signature"),
        (SignedProposal, "entries.0.signatures", lambda items: items[:4], "fewer than 5"),
        (SignedProposal, "entries.0.signatures", lambda items: items[:1] * 5, "ascending"),
        (SignedProposal, "entries.0.signatures.0.key", lambda _: ZERO, "may not sign"),
        (SignedProposal, "entries", lambda entries: entries[:1] * 2, "sequence number"),
    ],
)
def test_invalid_block_is_refused(
    entry_type: type | None, path: str, change: Callable[[Any], Any], message: str
) -> None:
    with pytest.raises(VerificationError, match=message):
        apply_changed_block(entry_type, path, change)


@pytest.mark.parametrize(
    ("path", "message"),
    [
        ("manifest.updates.0.squared_norms.0", "squared_norms of unit"),
        ("summary.model.model", "certified hash of the model"),
        ("summary.model.quantized", "certified hash of the 8-bit copy"),
        ("summary.model.optimizer", "certified hash of the optimizer state"),
    ],
)
def test_wrong_content_claim_is_refused(path: str, message: str) -> None:
    options = Options([str(GOLDEN_DIRECTORY / "archive")], is_archive=True, is_ledger_only=True)
    auditor = Auditor(GENESIS, options)
    results = [result for result, _ in auditor.verify_rounds() if result.summary.included_count]
    result = change_field(results[-1], path, flip_bit)
    with pytest.raises(VerificationError, match=message):
        verify_content(auditor.reader, result, result.manifest)


def test_foreign_leaf_in_the_log_is_refused() -> None:
    auditor = Auditor(GENESIS, Options([str(GOLDEN_DIRECTORY / "archive")], is_archive=True))
    rounds = auditor.verify_rounds()
    next(rounds)
    auditor.frontier[0] = ZERO  # The applied blocks now differ from the leaves of the signed log.
    with pytest.raises(VerificationError, match="foreign leaf"):
        next(rounds)


@pytest.mark.parametrize("path", ["model.optimizer", "schema"])
def test_rollback_to_another_target_is_refused(path: str, monkeypatch: pytest.MonkeyPatch) -> None:
    options = Options([str(GOLDEN_DIRECTORY / "archive")], is_archive=True, is_ledger_only=True)
    auditor = Auditor(GENESIS, options)
    find_target = auditor._find_rollback_target
    monkeypatch.setattr(
        auditor,
        "_find_rollback_target",
        lambda number: change_field(find_target(number), path, flip_bit),
    )
    with pytest.raises(VerificationError, match=f"the rollback {path.partition('.')[0]}"):
        list(auditor.verify_rounds())


def test_forged_older_page_of_an_archive_is_refused(
    archive: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    options = Options([str(archive)], is_archive=True)
    first = Auditor(GENESIS, options).reader.get_summary(0)
    monkeypatch.setattr("fedledger_audit.reader.PAGE_LENGTH", 1)
    page_path = archive / "v1/summaries/0/1"
    page_path.write_bytes(encode((first,)))
    assert Auditor(GENESIS, options).reader.get_summary(0) == first
    page_path.write_bytes(encode((change_field(first, "model.optimizer", flip_bit),)))
    with pytest.raises(VerificationError, match="the hash of summary 0"):
        Auditor(GENESIS, options).reader.get_summary(0)
