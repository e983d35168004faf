"""The slots of a roster, which the section "Changes of depots" of protocol.md can leave vacant."""

from collections.abc import Sequence

from fedledger_audit.genesis_records import ZERO, Depot, Endpoints

VACANT = Depot("", ZERO, ZERO, ZERO, ZERO, Endpoints("", ()))


def list_members(roster: Sequence[Depot]) -> list[int]:
    return [index for index, depot in enumerate(roster) if depot != VACANT]


def count_keys(keys: Sequence[bytes]) -> int:
    """Returns the number of depots that keys, which has one element per slot, belongs to."""
    return sum(key != ZERO for key in keys)


def get_slot(roster: Sequence[Depot], index: int) -> Depot:
    return roster[index] if index < len(roster) else VACANT


def replace_slot(roster: Sequence[Depot], index: int, depot: Depot) -> list[Depot]:
    """Returns roster with depot at index. The result ends with an occupied slot."""
    slots = [depot if i == index else get_slot(roster, i) for i in range(len(roster) + 1)]
    return slots[: max(list_members(slots), default=-1) + 1]
