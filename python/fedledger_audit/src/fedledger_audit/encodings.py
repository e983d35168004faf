"""The encodings of a tensor group and the inverse rotation of model-formats.md."""

import hashlib
import struct
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

MAX_STEPS = 2**31 - 1
ROTATED_CHUNK_LENGTH = 1024
ROTATION_BATCH_LENGTH = 64 * ROTATED_CHUNK_LENGTH
"""The elements that are rotated together, which bounds the temporary arrays."""


@dataclass(frozen=True)
class Encoding:
    code_width: int
    chunk_length: int
    gain: int | None
    """In sixteenths, or None without a rotation."""
    max_copy_value: int | None
    """The largest value in the 8-bit copy, or None without stable scales."""
    slice_count: int = 1

    def get_chunk_size(self) -> int:
        return 2 + self.chunk_length // self.slice_count * self.code_width // 8

    def decode_chunks(self, data: bytes, slice_byte: int) -> NDArray[np.int32]:
        """Returns the elements of whole chunks, in steps. Those of other slices are zero."""
        dtype = np.dtype([("multiplier", "<u2"), ("codes", "u1", self.get_chunk_size() - 2)])
        chunks = np.frombuffer(data, dtype)
        if self.gain is None:
            levels = chunks["codes"].view(np.int8)
        else:
            max_code = (1 << self.code_width) - 1
            codes = np.arange(256)[:, None] >> np.arange(0, 8, self.code_width) & max_code
            byte_levels = (2 * codes - max_code).astype(np.int8)
            levels = byte_levels.take(chunks["codes"], axis=0).reshape(len(chunks), -1)
        steps = np.zeros((len(chunks), self.slice_count, levels.shape[1]), np.int32)
        multipliers = chunks["multiplier"].astype(np.int32)[:, None]
        np.multiply(levels, multipliers, out=steps[:, slice_byte % self.slice_count])
        return steps.reshape(-1)


ENCODINGS = {
    "": Encoding(8, 256, None, None),
    "1bit": Encoding(1, ROTATED_CHUNK_LENGTH, 20, 31),
    "2bit": Encoding(2, ROTATED_CHUNK_LENGTH, 17, 127),
    **{f"1bit/{k}": Encoding(1, ROTATED_CHUNK_LENGTH, 20 * k, 31, k) for k in (2, 4, 8)},
}


def hash_unit_in_round(base_model: bytes, round_number: int, unit: bytes) -> bytes:
    """Returns the hash that selects the slice of unit, by its first byte, and rounds its weight."""
    return hashlib.sha256(base_model + struct.pack("<Q", round_number) + unit).digest()


def is_sliced(encoding_name: str) -> bool:
    return encoding_name in ENCODINGS and ENCODINGS[encoding_name].slice_count > 1


def invert_rotation(vector: NDArray[np.int32], group: slice, gain: int, round_number: int) -> None:
    """Brings the elements of group to the coordinates of the model, in place."""
    for start in range(group.start, group.stop, ROTATION_BATCH_LENGTH):
        end = min(start + ROTATION_BATCH_LENGTH, group.stop)
        stream = b"".join(
            _derive_signs(round_number, index) for index in range(start, end, ROTATED_CHUNK_LENGTH)
        )
        bits = np.unpackbits(np.frombuffer(stream, np.uint8), bitorder="little")
        signs = 1 - 2 * bits.astype(np.int64).reshape(-1, 2, ROTATED_CHUNK_LENGTH)
        rows = vector[start:end].astype(np.int64).reshape(-1, ROTATED_CHUNK_LENGTH)
        rows = signs[:, 0] * _transform_rows(signs[:, 1] * _transform_rows(rows))
        vector[start:end] = ((gain * rows + 8192) >> 14).clip(-MAX_STEPS, MAX_STEPS).reshape(-1)


def _derive_signs(round_number: int, element_index: int) -> bytes:
    seed = b"fedledger rotation" + struct.pack("<QI", round_number, element_index)
    return hashlib.shake_128(seed).digest(2 * ROTATED_CHUNK_LENGTH // 8)


def _transform_rows(rows: NDArray[np.int64]) -> NDArray[np.int64]:
    """Returns the Walsh-Hadamard transform of each row."""
    for _ in range(ROTATED_CHUNK_LENGTH.bit_length() - 1):
        even, odd = rows[:, 0::2], rows[:, 1::2]
        rows = np.hstack([even + odd, even - odd])
    return rows
