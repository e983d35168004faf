"""Divides hourly data between training and evaluation."""

from datetime import datetime

HELD_OUT_PERIOD = 5
"""Coprime to the hours of a week, so held-out hours cover every time of the week."""


def is_held_out(hour: datetime) -> bool:
    """Report whether the target at hour is only for evaluation. The answer never changes."""
    return (24 * hour.toordinal() + hour.hour) % HELD_OUT_PERIOD == 0
