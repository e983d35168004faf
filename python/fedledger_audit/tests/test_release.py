"""Tests of the verdicts of the release rule, at the edge of each threshold."""

import pytest

from fedledger_audit.proposal_records import Tally
from fedledger_audit.release import (
    LEVELS,
    compute_interval,
    compute_verdict,
    count_min_scoring_rounds,
)


@pytest.mark.parametrize(
    ("counts", "absent_count", "expected"),
    [
        ({0: 33}, 0, "too_few_scores"),
        ({0: 34}, 0, "no_worse"),
        ({-500: 20, -2: 25, 50: 1}, 0, "no_worse"),
        ({-500: 20, -2: 24, 50: 1}, 0, "not_better"),
        ({-50: 39, 0: 10, 2000: 27}, 0, "clearly_better"),
        ({-50: 38, 0: 11, 2000: 27}, 0, "not_better"),
        ({-50: 39, 0: 9, 2000: 28}, 0, "not_better"),
        ({-500: 20, 70: 34}, 0, "clearly_worse"),
        ({-500: 20, 50: 1, 70: 33}, 0, "not_better"),
        ({}, 34, "ungated"),
        ({}, 33, "too_few_scores"),
        ({2000: 20}, 41, "ungated"),
        ({2000: 20}, 40, "too_few_scores"),
    ],
)
def test_verdict_of_100_sampled_units(
    counts: dict[int, int], absent_count: int, expected: str
) -> None:
    level_counts = tuple(counts.get(level, 0) for level in LEVELS)
    assert compute_verdict(Tally(100, absent_count, 0, level_counts)) == expected


def test_default_interval_follows_sample_fraction() -> None:
    assert [compute_interval(0, 20_000, 2000), compute_interval(0, 12, 12)] == [72, 8]


def test_small_sample_scores_for_more_rounds() -> None:
    counts = [(20_000, 2000), (20_000, 20), (20, 10), (20, 12), (0, 0)]
    assert [count_min_scoring_rounds(*pair) for pair in counts] == [1, 15, 15, 1, 1]
