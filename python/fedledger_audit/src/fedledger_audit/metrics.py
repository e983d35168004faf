"""The declarations, values and statistics of metrics."""

import math
import re
import struct
from collections.abc import Sequence

from fedledger_audit.codec import decode_float
from fedledger_audit.errors import require
from fedledger_audit.genesis_records import ZERO, MetricSpec
from fedledger_audit.merkle import hash_value

MAX_METRIC_COUNT = 16
ABSENT_VALUE = b"\xff" * 4
NAME_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9_./-]{0,31}")

Values = list[float | None]


def check_metric_specs(specs: Sequence[MetricSpec]) -> None:
    require(len(specs) <= MAX_METRIC_COUNT, f"a task has more than {MAX_METRIC_COUNT} metrics")
    names = ["loss", "example_count", *(spec.name for spec in specs)]
    require(len(set(names)) == len(names), "a metric name is reserved or declared twice")
    for spec in specs:
        require(NAME_PATTERN.fullmatch(spec.name), f"the metric name {spec.name!r} is invalid")
        is_valid = -math.inf < decode_float(spec.min) < decode_float(spec.max) < math.inf
        require(is_valid, f"the range of metric {spec.name} is invalid")


def parse_values(specs: Sequence[MetricSpec], encoded: bytes, subject: str) -> Values:
    """Returns the value of each of specs, or None for an absent one."""
    encoded = encoded or ABSENT_VALUE * len(specs)
    require(len(encoded) == 4 * len(specs), f"the metrics of {subject} have the wrong length")
    values: Values = []
    for index, spec in enumerate(specs):
        field = encoded[4 * index : 4 * index + 4]
        value = None if field == ABSENT_VALUE else struct.unpack(">f", field)[0]
        is_valid = value is None or decode_float(spec.min) <= value <= decode_float(spec.max)
        require(is_valid, f"metric {spec.name} of {subject} is outside its range")
        values.append(value)
    return values


def hash_statistics(specs: Sequence[MetricSpec], included: Sequence[Values]) -> bytes:
    """Returns the metrics field of the manifest whose included updates have these values."""
    statistics = []
    for index, spec in enumerate(specs):
        values = [value for update in included if (value := update[index]) is not None]
        values.sort(key=lambda value: (value, math.copysign(1, value)))
        figures = [0.0] * 4
        if values:
            total = 0.0
            for value in values:  # The built-in sum compensates for rounding errors.
                total += value
            quartiles = (values[(len(values) - 1) * number // 4] for number in (1, 2, 3))
            figures = [total / len(values), *quartiles]
        statistics.append((spec, len(values), *struct.unpack(">4I", struct.pack(">4f", *figures))))
    return hash_value(tuple(statistics)) if specs else ZERO
