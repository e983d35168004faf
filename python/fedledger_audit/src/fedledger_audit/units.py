"""The section "Unit pages" of protocol.md."""

from collections.abc import Callable

from fedledger_audit.codec import decode
from fedledger_audit.errors import require
from fedledger_audit.genesis_records import Unit, UnitPageIndex, UnitRegistry
from fedledger_audit.merkle import hash_value

MAX_UNPAGED_UNIT_COUNT = 1 << 16
MAX_PAGES_SIZE = 192 << 20
PAGE_COUNT = 256
ARRAY_OF_ONE_ELEMENT = b"\x81"


def is_paged(units: UnitRegistry, version: int) -> bool:
    return version >= 3 and len(units.active) + len(units.revoked) > MAX_UNPAGED_UNIT_COUNT


def _split_units(units: tuple[Unit, ...]) -> list[tuple[Unit, ...]]:
    pages: list[list[Unit]] = [[] for _ in range(PAGE_COUNT)]
    for unit in units:
        pages[unit.key[0]].append(unit)
    return [tuple(page) for page in pages]


class UnitHasher:
    """Computes state.units, and encodes only the pages that differ from those of its last call."""

    def __init__(self) -> None:
        self.last_input: tuple[UnitRegistry, int] | None = None
        self.last_hash = b""
        self.page_hashes: dict[UnitRegistry, bytes] = {}

    def hash_units(self, units: UnitRegistry, version: int) -> bytes:
        if self.last_input != (units, version):
            self.last_input, self.last_hash = (units, version), self._compute_hash(units, version)
        return self.last_hash

    def _compute_hash(self, units: UnitRegistry, version: int) -> bytes:
        if not is_paged(units, version):
            return hash_value(units)
        pages = list(map(UnitRegistry, _split_units(units.active), _split_units(units.revoked)))
        hashes = tuple(self.page_hashes.get(page) or hash_value(page) for page in pages)
        self.page_hashes = dict(zip(pages, hashes, strict=True))
        return hash_value(UnitPageIndex(hashes))


def load_units(fetch_object: Callable[[bytes], bytes], digest: bytes) -> UnitRegistry:
    """Returns the registry that digest names. fetch_object returns verified bytes."""
    data = fetch_object(digest)
    if not data.startswith(ARRAY_OF_ONE_ELEMENT):
        return decode(UnitRegistry, data)
    pages, total_size = [], 0
    for page_data in map(fetch_object, decode(UnitPageIndex, data).pages):
        total_size += len(page_data)
        require(total_size <= MAX_PAGES_SIZE, f"the unit pages exceed {MAX_PAGES_SIZE} bytes")
        pages.append(decode(UnitRegistry, page_data))
    return UnitRegistry(
        tuple(unit for page in pages for unit in page.active),
        tuple(unit for page in pages for unit in page.revoked),
    )
