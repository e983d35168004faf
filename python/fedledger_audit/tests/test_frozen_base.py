"""Tests of frozen bases and shared chunks."""

import pytest

from fedledger_audit import frozen_base
from fedledger_audit.errors import AuditError
from fedledger_audit.genesis_records import (
    FROZEN_PIECE_SIZE,
    FrozenBase,
    GroupSpec,
    Schema,
    TensorSpec,
)
from fedledger_audit.merkle import hash_bytes
from fedledger_audit.model import Layout
from fedledger_audit.sources import Sources

PIECES = [bytes(FROZEN_PIECE_SIZE), b"last"]
FILE = b"".join(PIECES)
BASE = FrozenBase(hash_bytes(FILE), len(FILE), tuple(map(hash_bytes, PIECES)), "0" * 16)


@pytest.fixture
def verify_copies(tmp_path, monkeypatch):
    monkeypatch.setattr(frozen_base, "RETRY_DELAY_SECONDS", 0)

    def verify(base, *copies):
        for index, copy in enumerate(copies):
            (directory := tmp_path / f"{index}/v1/models").mkdir(parents=True)
            (directory / base.hash.hex()).write_bytes(copy)
        sources = Sources.from_mirrors([str(tmp_path / str(i)) for i in range(len(copies))])
        frozen_base.FrozenBaseReader(sources, base).verify_file()

    return verify


def test_next_source_continues_at_the_damaged_piece(verify_copies):
    verify_copies(BASE, FILE[:-1] + b"x", b"x" + FILE[1:])


@pytest.mark.parametrize("end", [b"las", b"lasx", b"last+"])
def test_damaged_base_fails(verify_copies, end):
    with pytest.raises(AuditError, match="piece 1"):
        verify_copies(BASE, PIECES[0] + end)


def test_pieces_of_another_file_fail(verify_copies):
    with pytest.raises(AuditError, match="base's hash"):
        verify_copies(FrozenBase(bytes([1] * 32), BASE.size, BASE.pieces, BASE.architecture), FILE)


def test_only_short_tensors_share_chunks():
    lengths = {"a": 3, "b": 5, "c": 1500, "d": 7}
    tensors = tuple(TensorSpec(name, "F32", (n,), 0, False) for name, n in lengths.items())
    layout = Layout(Schema(tensors, (GroupSpec("weights", True, "1bit", True, 1500),)))
    assert list(layout.vector_offsets.values()) == [0, 3, 1024, 3072]
