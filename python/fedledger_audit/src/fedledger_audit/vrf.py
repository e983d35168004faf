"""Verification of ECVRF-EDWARDS25519-SHA512-ELL2 (RFC 9381), with Elligator 2 from RFC 9380.

All inputs are public, so the arithmetic need not run in constant time.
"""

import functools
import hashlib

from fedledger_audit.errors import VerificationError, require, require_equal

PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
COFACTOR = 8
EDWARDS_D = -121665 * pow(121666, -1, PRIME) % PRIME
MONTGOMERY_A = 486662
SUITE = b"\x04"
DOMAIN_TAG = b"ECVRF_edwards25519_XMD:SHA-512_ELL2_NU_" + SUITE
PROOF_SIZE = 80

Point = tuple[int, int, int]  # Projective coordinates X, Y, Z.
IDENTITY: Point = (0, 1, 1)


def verify_proof(key: bytes, alpha: bytes, proof: bytes) -> bytes:
    """Returns the 64-byte output beta of a valid proof."""
    require_equal(len(proof), PROOF_SIZE, "the size of the VRF proof")
    key_point, gamma = _decode_point(key), _decode_point(proof[:32])
    check_key_strength(key)
    challenge = int.from_bytes(proof[32:48], "little")
    response = int.from_bytes(proof[48:], "little")
    require(response < GROUP_ORDER, "the scalar of the VRF proof is not reduced")
    generator = _decode_point((4 * _invert_element(5) % PRIME).to_bytes(32, "little"))
    input_point = _map_to_curve(key + alpha)
    commitments = [
        _add_points(_multiply_point(base, response), _multiply_point((-x, y, z), challenge))
        for base, (x, y, z) in ((generator, key_point), (input_point, gamma))
    ]
    digest = _hash_points(2, key_point, input_point, gamma, *commitments)
    require(digest[:16] == proof[32:48], "the VRF proof is invalid")
    return _hash_points(3, _multiply_point(gamma, COFACTOR))


@functools.lru_cache(maxsize=1 << 18)
def check_key_strength(key: bytes) -> None:
    """Refuses a key that is not the canonical encoding of a point, or has small order."""
    require(_multiply_point(_decode_point(key), COFACTOR)[0] != 0, f"{key.hex()} has small order")


def _hash_points(separator: int, *points: Point) -> bytes:
    encoded = b"".join(map(_encode_point, points))
    return hashlib.sha512(SUITE + bytes([separator]) + encoded + b"\x00").digest()


def _invert_element(value: int) -> int:
    """Returns the inverse of value in the field, or 0 for 0."""
    return pow(value, PRIME - 2, PRIME)


def _find_square_root(square: int, parity: int) -> int | None:
    root = pow(square, (PRIME + 3) // 8, PRIME)
    if (root * root - square) % PRIME:
        root = root * pow(2, (PRIME - 1) // 4, PRIME) % PRIME
    if (root * root - square) % PRIME:
        return None
    return root if root % 2 == parity else -root % PRIME


def _add_points(first: Point, second: Point) -> Point:
    (x1, y1, z1), (x2, y2, z2) = first, second
    z = z1 * z2 % PRIME
    product = EDWARDS_D * x1 * x2 * y1 * y2 % PRIME
    x_divisor, y_divisor = z * z + product, z * z - product
    return (
        z * y_divisor * (x1 * y2 + y1 * x2) % PRIME,
        z * x_divisor * (y1 * y2 + x1 * x2) % PRIME,
        x_divisor * y_divisor % PRIME,
    )


def _multiply_point(point: Point, scalar: int) -> Point:
    result = IDENTITY
    for bit in f"{scalar:b}":
        result = _add_points(result, result)
        if bit == "1":
            result = _add_points(result, point)
    return result


def _encode_point(point: Point) -> bytes:
    inverse = _invert_element(point[2])
    x, y = point[0] * inverse % PRIME, point[1] * inverse % PRIME
    return (y | x % 2 << 255).to_bytes(32, "little")


def _decode_point(data: bytes) -> Point:
    """Decodes a point as in RFC 8032, section 5.1.3, which refuses non-canonical encodings."""
    parity, y = divmod(int.from_bytes(data, "little"), 1 << 255)
    x = _find_square_root((y * y - 1) * _invert_element(EDWARDS_D * y * y + 1), parity)
    if x is None or _encode_point((x, y, 1)) != data:
        raise VerificationError(f"{data.hex()} is not a curve point")
    return x, y, 1


def _hash_to_field(message: bytes) -> int:
    """Applies expand_message_xmd with SHA-512 for one field element of 48 bytes."""
    tag = DOMAIN_TAG + bytes([len(DOMAIN_TAG)])
    first_block = hashlib.sha512(bytes(128) + message + (48).to_bytes(2) + b"\x00" + tag).digest()
    return int.from_bytes(hashlib.sha512(first_block + b"\x01" + tag).digest()[:48]) % PRIME


def _map_to_curve(message: bytes) -> Point:
    first_u = -MONTGOMERY_A * _invert_element(1 + 2 * _hash_to_field(message) ** 2) % PRIME
    # The curve has a point for at least one of the two candidates.
    u, v = next(
        (u, v)
        for u, parity in ((first_u, 1), (-first_u - MONTGOMERY_A, 0))
        if (v := _find_square_root(u**3 + MONTGOMERY_A * u * u + u, parity)) is not None
    )
    if v * (u + 1) % PRIME == 0:
        return IDENTITY
    factor = _find_square_root(-MONTGOMERY_A - 2, 0)
    assert factor is not None
    return _multiply_point((factor * u * (u + 1), (u - 1) * v, v * (u + 1)), COFACTOR)
