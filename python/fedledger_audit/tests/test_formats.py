"""The examples of the two specifications, and edge cases that no devnet produces."""

import random
import re

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from conftest import GOLDEN_DIRECTORY
from fedledger_audit import vrf
from fedledger_audit.codec import decode, decode_json, encode
from fedledger_audit.errors import VerificationError
from fedledger_audit.genesis_records import (
    ZERO,
    GroupSpec,
    Parameters,
    Retention,
    Schema,
    TensorSpec,
)
from fedledger_audit.ledger_records import CommittedBlock, Envelope
from fedledger_audit.merkle import hash_bytes
from fedledger_audit.model import Layout, Model
from fedledger_audit.reader import split_frames
from fedledger_audit.signatures import build_message

NETWORK_ID = b"\x11" * 32


def get_bits(number: float) -> int:
    return int(np.float32(number).view(np.uint32))


def build_layout(element_count: int) -> tuple[Layout, TensorSpec]:
    tensor = TensorSpec("w", "F32", (element_count,), 0, False)
    return Layout(Schema((tensor,), (GroupSpec("weights", True),))), tensor


def test_vectors_of_the_protocol() -> None:
    page = (GOLDEN_DIRECTORY.parents[1] / "docs" / "protocol.md").read_text()
    lines = re.findall(r"^(\S.*?) +([0-9a-f]{64,})$", page, re.MULTILINE)
    vectors = {name: bytes.fromhex(value) for name, value in lines}
    envelope = Envelope(7, vectors["key"], b"\x33" * 32, b"\x44" * 32, get_bits(1.5))
    assert encode(envelope) == vectors["encode(envelope)"]
    secret_key = Ed25519PrivateKey.from_private_bytes(b"\x22" * 32)
    signature = secret_key.sign(build_message("envelope", NETWORK_ID, envelope))
    assert signature == vectors["envelope signature"]
    alpha = build_message("seed", NETWORK_ID, b"\x55" * 32)
    beta = vrf.verify_proof(vectors["vrf_key"], alpha, vectors["seed_proof"])
    assert hash_bytes(beta) == vectors["new seed"]


def test_example_of_the_model_formats() -> None:
    layout, tensor = build_layout(2)
    base = Model({tensor: np.array([1, -2], np.float32)}, {tensor: np.zeros(2, np.float32)})
    steps = layout.decode_blob(bytes([100, 0, 5, 256 - 7]) + bytes(254))
    bounds, momentum = (get_bits(0.5),), get_bits(0.8)
    parameters = Parameters(0, 0, 0, 3, bounds, momentum, 0, 0, 0, 0, 0, 0, "")
    files = layout.encode_model(layout.compute_next_model(base, steps, 1, parameters))
    assert layout.compute_squared_norms(steps) == (740_000,)
    assert files[0][8:64] == b'{"w":{"dtype":"F32","shape":[2],"data_offsets":[0,8]}}  '
    assert files[0][64:].hex() == "ab29803f2b1d00c0"
    assert files[1].hex() == "464c513801000000ab29803f2b1d00c0"
    assert files[2].hex() == "464c4f5001000000abaaa63a5655e9ba"


def test_non_finite_base_model_is_refused() -> None:
    layout, tensor = build_layout(1)
    model = Model({tensor: np.array([np.inf], np.float32)}, {tensor: np.zeros(1, np.float32)})
    model_file, _, optimizer_file = layout.encode_model(model)
    with pytest.raises(VerificationError, match="not finite"):
        layout.decode_model(model_file, optimizer_file)


def test_squared_norm_saturates() -> None:
    layout, _ = build_layout(256 * 1025)
    steps = layout.decode_blob((b"\xff\xff" + b"\x80" * 256) * 1025)
    assert layout.compute_squared_norms(steps) == (2**64 - 1,)


@pytest.mark.parametrize(
    ("number", "expected_bits"),
    [
        ("-0", 0x80000000),
        ("1e-45", 1),
        ("1.000000059604644775390625", 0x3F800000),  # A tie, which rounds to even.
        ("1.000000059604644775390626", 0x3F800001),  # The same binary64 number as the tie.
    ],
)
def test_json_float_is_rounded_once(number: str, expected_bits: int) -> None:
    zero = ZERO.hex()
    text = f'{{"round":1,"unit":"{zero}","base_model":"{zero}","blob":"{zero}","loss":{number}}}'
    assert decode_json(Envelope, text.encode()).loss == expected_bits


@pytest.mark.parametrize(
    "hexadecimal", ["8201180a", "9f010aff", "82010a00", "8201", "8201f5", "8201c24101", "820120"]
)
def test_other_encodings_are_refused(hexadecimal: str) -> None:
    assert decode(Retention, bytes.fromhex("82010a")) == Retention(1, 10)
    with pytest.raises(VerificationError):
        decode(Retention, bytes.fromhex(hexadecimal))


def test_mutated_block_is_refused_or_decodes_to_another_value() -> None:
    generator = random.Random(1)
    for path in sorted(GOLDEN_DIRECTORY.glob("archive/v1/blocks/*/*")):
        for frame in split_frames(path.read_bytes()):
            original = decode(CommittedBlock, frame)
            for _ in range(20):
                mutated = bytearray(frame)
                mutated[generator.randrange(len(frame))] ^= generator.randrange(1, 256)
                try:
                    decoded = decode(CommittedBlock, bytes(mutated))
                except VerificationError:
                    continue
                assert decoded != original
