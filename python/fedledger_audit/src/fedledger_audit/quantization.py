"""The blocks of the 8-bit copy and the dithered copies of model-formats.md."""

import hashlib

import numpy as np
from numpy.typing import NDArray

from fedledger_audit.codec import decode_float

CHUNK_LENGTH = 256
BLOCK_DTYPE = np.dtype([("scale", "<f4"), ("values", "i1", CHUNK_LENGTH)])
MAX_SCALE = decode_float(0x7C010203)
POWERS_OF_TWO = np.ldexp(1.0, np.arange(-126, 128))
DITHER_TABLE = np.frombuffer(hashlib.shake_128(b"fedledger dither").digest(1280), np.uint8)


def quantize_tensor(weights: NDArray[np.float32], max_value: int | None, base_part: bytes) -> bytes:
    """With max_value, the scales are stable. base_part holds the base model's blocks, if any."""
    padding = -len(weights) % CHUNK_LENGTH
    rows = np.pad(weights, (0, padding)).reshape(-1, CHUNK_LENGTH)
    magnitudes = np.abs(rows).max(axis=1)
    blocks = np.zeros(len(rows), BLOCK_DTYPE)
    if max_value is None:
        max_value, scales = 127, np.minimum(magnitudes / np.float32(127), MAX_SCALE)
    else:
        base_scales = np.frombuffer(base_part.ljust(blocks.nbytes, b"\0"), BLOCK_DTYPE)["scale"]
        scales = _select_stable_scales(magnitudes.astype(np.float64), max_value, base_scales)
    is_normal = scales >= np.float32(2**-126)
    blocks["scale"][is_normal] = scales[is_normal]
    values = np.rint(rows[is_normal] / scales[is_normal, None])
    blocks["values"][is_normal] = values.clip(-max_value, max_value)
    return blocks.tobytes()[: blocks.nbytes - padding]


def dither_tensor(part: bytes, element_count: int, variant: int, *, is_exact: bool) -> bytes:
    """Returns the dithered form of part, the bytes of a trained F32 tensor in the 8-bit copy."""
    block_indexes, indexes = np.divmod(np.arange(element_count), CHUNK_LENGTH)
    offsets = (DITHER_TABLE[block_indexes % 1024 + indexes].astype(np.int64) + variant) % 2
    if is_exact:
        signs, magnitudes = np.divmod(np.frombuffer(part, "<u4").astype(np.int64), 1 << 31)
        rounded = np.minimum((magnitudes + 0x4000 + 0x8000 * offsets) >> 16, 0x7F7F)
        return bytes((signs << 31 | rounded << 16).astype("<u4").tobytes())
    data = np.frombuffer(part, np.int8).copy()
    positions = block_indexes * BLOCK_DTYPE.itemsize + 4 + indexes
    data[positions] = (data[positions] + offsets) // 2
    return data.tobytes()


def _select_stable_scales(
    magnitudes: NDArray[np.float64], max_value: int, base_scales: NDArray[np.float32]
) -> NDArray[np.float32]:
    scales = POWERS_OF_TWO[np.searchsorted(max_value * POWERS_OF_TWO, magnitudes)]
    scales[(base_scales == 2 * scales) & (10 * magnitudes >= 7 * max_value * scales)] *= 2
    return np.array(scales.clip(max=2**128 / (max_value + 1)), np.float32)
