"""The void ranges, compared with counting round numbers one by one."""

import random

from fedledger_audit.ledger_records import VoidRange
from fedledger_audit.merkle import hash_value
from fedledger_audit.windows import VoidRanges


def test_window_starts_match_the_outcomes_across_pages() -> None:
    generator, ranges = random.Random(1), VoidRanges()
    outcomes = {n: generator.choice(("aggregated", "void", "skipped")) for n in range(1, 1000)}
    for number, outcome in outcomes.items():
        if outcome != "aggregated":
            has_updates = outcome == "void" and number % 3 == 0
            ranges.add_range(VoidRange(number, number, outcome == "skipped", has_updates))
    *_, first_page, last_page = ranges.pages
    assert (len(first_page.ranges), last_page.previous) == (256, hash_value(first_page))
    for counts_void, counted in ((False, {"aggregated"}), (True, {"aggregated", "void"})):
        numbers = [number for number, outcome in outcomes.items() if outcome in counted]
        for length, expected in enumerate(reversed(numbers), start=1):
            assert ranges.find_window_start(1000, length, counts_void=counts_void) == expected
    numbers = [number for number, outcome in outcomes.items() if outcome == "void"]
    for length, number in enumerate(reversed(numbers), start=1):
        assert ranges.find_void_start(length, 100, 2) == (number if number > 100 else 0)
    for length, number in enumerate(reversed([n for n in numbers if n % 3 == 0]), start=1):
        assert ranges.find_void_start(length, 100, 3) == (number if number > 100 else 0)
