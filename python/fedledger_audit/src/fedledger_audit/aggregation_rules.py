"""The bound of a round and the limit per coordinate of model-formats.md."""

import math
from collections.abc import Sequence

import numpy as np

from fedledger_audit.codec import decode_float
from fedledger_audit.encodings import MAX_STEPS
from fedledger_audit.genesis_records import Config, Parameters, TensorSpec
from fedledger_audit.rounds import CLIPPED_SQUARED_NORM

STEPS_PER_BOUND = 65536
FULL_BOUND_SCALE = 65536
MIN_SPREAD_LENGTH = 1024
MAX_LOOKUP_ROW_COUNT = 256


def _clamp_bound_scale(parameters: Parameters, scale: int) -> int:
    min_ratio = float(decode_float(parameters.min_bound_ratio)) or 1
    return min(max(scale, math.ceil(min_ratio * FULL_BOUND_SCALE)), FULL_BOUND_SCALE)


def list_bounds(config: Config, bound_reduction: int) -> list[float]:
    """Returns the bound of each group in a round whose base model has bound_reduction."""
    scale = _clamp_bound_scale(config.parameters, FULL_BOUND_SCALE - bound_reduction)
    return [
        float(decode_float(bound) * np.float32(scale / FULL_BOUND_SCALE if group.momentum else 1))
        for bound, group in zip(config.parameters.l2_bounds, config.schema.groups, strict=True)
    ]


def compute_bound_reduction(
    config: Config, bound_reduction: int, included_norms: Sequence[Sequence[int]]
) -> int:
    """Returns the bound_reduction after a round, from the squared norms of its included updates."""
    if not included_norms:
        return bound_reduction
    groups = [index for index, group in enumerate(config.schema.groups) if group.momentum]
    clipped_count = sum(
        any(norms[group] >= CLIPPED_SQUARED_NORM for group in groups) for norms in included_norms
    )
    count = len(included_norms)
    scale = _clamp_bound_scale(config.parameters, FULL_BOUND_SCALE - bound_reduction)
    scale = scale * (21 * count + 5 * clipped_count) // (25 * count)
    return FULL_BOUND_SCALE - _clamp_bound_scale(config.parameters, scale)


def count_used_elements(tensor: TensorSpec) -> int:
    if tensor.lookup_table:
        return min(tensor.shape[0], MAX_LOOKUP_ROW_COUNT) * tensor.shape[1]
    return math.prod(tensor.shape)


def compute_coordinate_limit(
    parameters: Parameters, tensor: TensorSpec, group_length: int, divisor: int
) -> int:
    """Returns the largest magnitude of an element of the sum, in steps."""
    if parameters.coordinate_limit == 0:
        return MAX_STEPS
    spread_length = max(count_used_elements(tensor), min(group_length, MIN_SPREAD_LENGTH))
    limit = float(decode_float(parameters.coordinate_limit)) * STEPS_PER_BOUND * divisor
    return min(math.ceil(limit / math.sqrt(spread_length)), MAX_STEPS)
