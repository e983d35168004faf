"""Signed messages and Ed25519. OpenSSL applies the verification rule of protocol.md."""

from collections.abc import Sequence

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from fedledger_audit.codec import encode
from fedledger_audit.errors import VerificationError, require, require_equal
from fedledger_audit.genesis_records import ZERO, MultiSignature


def count_tolerated_faults(depot_count: int) -> int:
    return (depot_count - 1) // 3


def compute_quorum(depot_count: int) -> int:
    return depot_count - count_tolerated_faults(depot_count)


def build_message(domain: str, network_id: bytes, body: object) -> bytes:
    return f"fedledger/v1/{domain}\0".encode() + network_id + encode(body)


def verify_signature(key: bytes, message: bytes, signature: bytes, subject: str) -> None:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        raise VerificationError(f"{subject} has an invalid signature of key {key.hex()}") from None


def verify_multi_signature(
    keys: Sequence[bytes], message: bytes, multi: MultiSignature, threshold: int, subject: str
) -> None:
    signer_keys = [key for index, key in enumerate(keys) if multi.signers >> index & 1]
    is_valid = multi.signers >> len(keys) == 0 and ZERO not in signer_keys
    require(is_valid, f"{subject} has a signer that is no depot")
    require_equal(len(multi.signatures), len(signer_keys), f"the signature count of {subject}")
    require(len(signer_keys) >= threshold, f"{subject} has fewer than {threshold} signers")
    for key, signature in zip(signer_keys, multi.signatures, strict=True):
        verify_signature(key, message, signature, subject)
