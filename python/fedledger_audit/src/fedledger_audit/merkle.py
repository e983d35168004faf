"""Hashes of values, and the Merkle tree of RFC 6962."""

import hashlib
from collections.abc import Sequence

from fedledger_audit.codec import encode
from fedledger_audit.errors import require, require_equal
from fedledger_audit.ledger_records import Header


def hash_bytes(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def hash_value(value: object) -> bytes:
    return hash_bytes(encode(value))


def hash_leaf(encoded_value: bytes) -> bytes:
    return hash_bytes(b"\x00" + encoded_value)


def hash_header(header: Header) -> bytes:
    return hash_leaf(encode(header))


def hash_node(left: bytes, right: bytes) -> bytes:
    return hash_bytes(b"\x01" + left + right)


def get_left_size(size: int) -> int:
    """Returns the largest power of two below size."""
    return 1 << ((size - 1).bit_length() - 1)


def compute_root(leaves: Sequence[bytes]) -> bytes:
    if len(leaves) <= 1:
        return leaves[0] if leaves else hash_bytes(b"")
    left_size = get_left_size(len(leaves))
    return hash_node(compute_root(leaves[:left_size]), compute_root(leaves[left_size:]))


def compute_proven_root(leaf: bytes, index: int, size: int, proof: Sequence[bytes]) -> bytes:
    """Returns the root that an inclusion proof implies for a tree of size leaves."""
    require(index < size, f"leaf {index} is outside a log of size {size}")
    if size == 1:
        require_equal(len(proof), 0, "the number of surplus hashes in the inclusion proof")
        return leaf
    require(proof, "the inclusion proof is too short")
    left_size = get_left_size(size)
    if index < left_size:
        return hash_node(compute_proven_root(leaf, index, left_size, proof[:-1]), proof[-1])
    right = compute_proven_root(leaf, index - left_size, size - left_size, proof[:-1])
    return hash_node(proof[-1], right)


def extract_frontier(index: int, size: int, proof: Sequence[bytes]) -> list[bytes]:
    """Returns the left siblings of a valid inclusion proof, which cover the leaves before index."""
    if size == 1:
        return []
    left_size = get_left_size(size)
    if index < left_size:
        return extract_frontier(index, left_size, proof[:-1])
    return [proof[-1], *extract_frontier(index - left_size, size - left_size, proof[:-1])]


def extend_frontier(frontier: list[bytes], index: int, leaf: bytes) -> None:
    """Adds the leaf at index to the frontier of the leaves before it."""
    while index & 1:
        leaf, index = hash_node(frontier.pop(), leaf), index >> 1
    frontier.append(leaf)
