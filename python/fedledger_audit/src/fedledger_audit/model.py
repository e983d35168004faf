"""The blob, the three model files and the optimizer of model-formats.md."""

import json
import math
import zlib
from collections import Counter
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedledger_audit.aggregation_rules import (
    STEPS_PER_BOUND,
    compute_coordinate_limit,
    count_used_elements,
    list_bounds,
)
from fedledger_audit.encodings import ENCODINGS, Encoding, invert_rotation
from fedledger_audit.errors import require, require_equal
from fedledger_audit.genesis_records import Config, Parameters, Schema, TensorSpec
from fedledger_audit.merkle import hash_bytes
from fedledger_audit.optimizer import GroupOptimizer, compute_full_weight
from fedledger_audit.quantization import CHUNK_LENGTH, dither_tensor, quantize_tensor
from fedledger_audit.validation import FROZEN_GROUP

DTYPES: dict[str, np.dtype[Any]] = {"I64": np.dtype("<i8"), "F32": np.dtype("<f4")}
MAX_EXACT_ELEMENT_COUNT = 1024
# The index is has_second_moments.
OPTIMIZER_PREFIXES = tuple(magic + (1).to_bytes(4, "little") for magic in (b"FLOP", b"FLOM"))
QUANTIZED_PREFIX = b"FLQ8" + (1).to_bytes(4, "little")

Tensors = dict[TensorSpec, NDArray[Any]]


@dataclass(frozen=True)
class Model:
    """Flat arrays in schema order. Only tensors with momentum have an optimizer state."""

    weights: Tensors
    states: Tensors
    has_second_moments: bool = False


def count_elements(tensor: TensorSpec) -> int:
    return math.prod(tensor.shape)


def count_bytes(tensors: list[TensorSpec]) -> int:
    return sum(count_elements(tensor) * DTYPES[tensor.dtype].itemsize for tensor in tensors)


class Layout:
    """The positions of a schema's tensors in the update vector and in the files."""

    def __init__(self, schema: Schema) -> None:
        self.schema = schema
        self.file_order = sorted(schema.tensors, key=lambda tensor: tensor.dtype != "I64")
        self.momentum_tensors = [tensor for tensor in schema.tensors if self._has_momentum(tensor)]
        self.header = self._build_header()
        self.vector_offsets: dict[TensorSpec, int] = {}
        self.group_elements: list[slice] = []
        self.group_bytes: list[slice] = []
        self.group_lengths: list[int] = []
        self.encodings = [ENCODINGS[group.encoding] for group in schema.groups]
        self.blob_size = offset = 0
        for group, encoding in enumerate(self.encodings):
            group_offset, blob_offset = offset, self.blob_size
            tensors = [tensor for tensor in schema.tensors if tensor.group == group]
            spec = schema.groups[group]
            for tensor in tensors:
                is_aligned = spec.aligned and count_elements(tensor) >= spec.min_aligned_length
                alignment = encoding.chunk_length if is_aligned else 1
                offset += -(offset - group_offset) % alignment
                self.vector_offsets[tensor] = offset
                offset += math.ceil(count_elements(tensor) / alignment) * alignment
            self.group_lengths.append(sum(map(count_elements, tensors)))
            chunk_count = math.ceil((offset - group_offset) / encoding.chunk_length)
            offset = group_offset + chunk_count * encoding.chunk_length
            self.blob_size += chunk_count * encoding.get_chunk_size()
            self.group_elements.append(slice(group_offset, offset))
            self.group_bytes.append(slice(blob_offset, self.blob_size))
        self.model_size = len(self.header) + count_bytes(self.file_order)

    def decode_blob(self, blob: bytes, slice_byte: int = 0) -> NDArray[np.int32]:
        """Returns the update vector in steps."""
        require_equal(len(blob), self.blob_size, "the size of the blob")
        groups = zip(self.encodings, self.group_bytes, strict=True)
        parts = [encoding.decode_chunks(blob[part], slice_byte) for encoding, part in groups]
        return np.concatenate(parts)

    def compute_squared_norms(self, steps: NDArray[np.int32]) -> tuple[int, ...]:
        # A row's sum is below 2^54; the sum of a group needs Python's unbounded integers.
        groups = (steps[elements].reshape(-1, CHUNK_LENGTH) for elements in self.group_elements)
        row_norms = (np.einsum("ij,ij->i", rows, rows, dtype=np.int64).tolist() for rows in groups)
        return tuple(
            min(encoding.slice_count * sum(norms), 2**64 - 1)
            for encoding, norms in zip(self.encodings, row_norms, strict=True)
        )

    def invert_rotations(self, total: NDArray[np.int32], round_number: int) -> None:
        """Brings the rotated groups of a round's sum to the coordinates of the model."""
        for encoding, elements in zip(self.encodings, self.group_elements, strict=True):
            if encoding.gain is not None:
                invert_rotation(total, elements, encoding.gain, round_number)

    def get_optimizer_size(self, has_second_moments: bool) -> int:
        data_size = count_bytes(self.momentum_tensors) * (1 + has_second_moments)
        return len(OPTIMIZER_PREFIXES[has_second_moments]) + data_size

    def decode_model(
        self, model_file: bytes, optimizer_file: bytes, has_second_moments: bool = False
    ) -> Model:
        weights = _decode_tensors(model_file, self.header, self.file_order, "model file")
        prefix, width = OPTIMIZER_PREFIXES[has_second_moments], 1 + has_second_moments
        states = _decode_tensors(
            optimizer_file, prefix, self.momentum_tensors, "optimizer state", width
        )
        if has_second_moments:
            is_valid = all((state[1::2] >= 0).all() for state in states.values())
            require(is_valid, "the optimizer state has a negative second moment")
        weights = {tensor: weights[tensor] for tensor in self.schema.tensors}
        return Model(weights, states, has_second_moments)

    def encode_model(self, model: Model, base_copy: bytes = b"") -> tuple[bytes, bytes, bytes]:
        """Returns the model file, the 8-bit copy and the optimizer state."""
        base_parts = self._split_copy(base_copy)
        encodings = {FROZEN_GROUP: ENCODINGS[""], **dict(enumerate(self.encodings))}
        quantized = (
            self._encode_copy_part(tensor, weights, encodings[tensor.group], base_parts[tensor])
            for tensor, weights in model.weights.items()
        )
        return (
            self.header + b"".join(model.weights[tensor].tobytes() for tensor in self.file_order),
            QUANTIZED_PREFIX + b"".join(quantized),
            OPTIMIZER_PREFIXES[model.has_second_moments]
            + b"".join(array.tobytes() for array in model.states.values()),
        )

    def is_copy_derived(self, model: Model, copy_file: bytes) -> bool:
        """Accepts any encoding for a group, which may have changed since the model was computed."""
        parts = self._split_copy(copy_file)
        return copy_file == QUANTIZED_PREFIX + b"".join(parts.values()) and all(
            any(
                part == self._encode_copy_part(tensor, model.weights[tensor], encoding, part)
                for name, encoding in ENCODINGS.items()
                if encoding.slice_count == 1 and (tensor.group != FROZEN_GROUP or not name)
            )
            for tensor, part in parts.items()
        )

    def hash_dithered_copies(self, copy_file: bytes) -> tuple[bytes, ...]:
        """Returns the hashes of both variants of an 8-bit copy."""
        return tuple(hash_bytes(self._dither_copy(copy_file, variant)) for variant in (1, 2))

    def _dither_copy(self, copy_file: bytes, variant: int) -> bytes:
        parts = (
            part
            if tensor.group == FROZEN_GROUP or tensor.dtype == "I64"
            else dither_tensor(
                part, count_elements(tensor), variant, is_exact=self._is_exact(tensor)
            )
            for tensor, part in self._split_copy(copy_file).items()
        )
        data = b"".join([b"FLD%d" % variant, QUANTIZED_PREFIX[4:], *parts, hash_bytes(copy_file)])
        return data + zlib.crc32(data).to_bytes(4, "little")

    def _split_copy(self, copy_file: bytes) -> dict[TensorSpec, bytes]:
        parts, offset = {}, len(QUANTIZED_PREFIX)
        for tensor in self.schema.tensors:
            size, element_count = count_bytes([tensor]), count_elements(tensor)
            if not self._is_exact(tensor):
                size = element_count + 4 * math.ceil(element_count / CHUNK_LENGTH)
            parts[tensor] = copy_file[offset : offset + size]
            offset += size
        return parts

    def _encode_copy_part(
        self, tensor: TensorSpec, weights: NDArray[Any], encoding: Encoding, base_part: bytes
    ) -> bytes:
        if self._is_exact(tensor):
            return weights.tobytes()
        return quantize_tensor(weights, encoding.max_copy_value, base_part)

    def compute_next_model(
        self,
        base: Model,
        total: NDArray[np.int32],
        total_weight: int,
        parameters: Parameters,
        bound_reduction: int = 0,
    ) -> Model:
        """Returns the model after a round with an included update."""
        model = Model(dict(base.weights), {}, bool(parameters.server_optimizer.name))
        divisor = max(total_weight, parameters.min_updates * compute_full_weight(parameters))
        bounds = list_bounds(Config(parameters, self.schema), bound_reduction)
        used_lengths: Counter[int] = Counter()
        for tensor in self.momentum_tensors:
            used_lengths[tensor.group] += count_used_elements(tensor)
            model.states[tensor] = base.states[tensor]  # The file has them in schema order.
        for tensor, offset in self.vector_offsets.items():
            steps = total[offset : offset + count_elements(tensor)]
            scale = bounds[tensor.group] / (STEPS_PER_BOUND * divisor)
            if tensor in base.states:
                group_length = self.group_lengths[tensor.group]
                limit = compute_coordinate_limit(parameters, tensor, group_length, divisor)
                steps = steps.clip(-limit, limit)
            delta: NDArray[Any]
            if tensor.dtype == "I64":
                delta = np.rint(steps.astype(np.float64) * scale).astype(np.int64)
            else:
                delta = steps.astype(np.float32) * np.float32(scale)
            if tensor in base.states:
                optimizer = GroupOptimizer(
                    parameters, bounds[tensor.group], used_lengths[tensor.group]
                )
                if model.has_second_moments != base.has_second_moments:
                    model.states[tensor] = optimizer.create_state(len(delta))
                model.states[tensor], delta = optimizer.compute_step(model.states[tensor], delta)
            weights = base.weights[tensor] + delta
            if tensor.non_negative:
                weights[np.signbit(weights)] = 0
            model.weights[tensor] = weights
        return model

    def _has_momentum(self, tensor: TensorSpec) -> bool:
        return tensor.group != FROZEN_GROUP and self.schema.groups[tensor.group].momentum

    def _is_exact(self, tensor: TensorSpec) -> bool:
        return (
            tensor.dtype == "I64"
            or tensor.non_negative
            or tensor.verbatim
            or (tensor.group != FROZEN_GROUP and not self._has_momentum(tensor))
            or count_elements(tensor) <= MAX_EXACT_ELEMENT_COUNT
        )

    def _build_header(self) -> bytes:
        entries: dict[str, object] = {}
        if base := self.schema.frozen_base:
            entries["__metadata__"] = {"fedledger_frozen_base": base.hash.hex()}
        offset = 0
        for tensor in self.file_order:
            end = offset + count_bytes([tensor])
            entries[tensor.name] = {
                "dtype": tensor.dtype,
                "shape": tensor.shape,
                "data_offsets": [offset, end],
            }
            offset = end
        text = json.dumps(entries, separators=(",", ":"), ensure_ascii=False).encode()
        text += b" " * (-len(text) % 8)
        return len(text).to_bytes(8, "little") + text


def _decode_tensors(
    data: bytes, prefix: bytes, tensors: list[TensorSpec], name: str, width: int = 1
) -> Tensors:
    """width is the number of values for each element."""
    require(data.startswith(prefix), f"the {name} does not start with the canonical header")
    require_equal(len(data), len(prefix) + width * count_bytes(tensors), f"the size of the {name}")
    arrays, offset = {}, len(prefix)
    for tensor in tensors:
        value_count = width * count_elements(tensor)
        arrays[tensor] = np.frombuffer(data, DTYPES[tensor.dtype], value_count, offset)
        is_valid = ~np.isnan(arrays[tensor]) if tensor.verbatim else np.isfinite(arrays[tensor])
        require(is_valid.all(), f"{tensor.name!r} in the {name} is not finite")
        offset += arrays[tensor].nbytes
    return arrays
