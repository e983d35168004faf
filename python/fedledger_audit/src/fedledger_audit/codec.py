"""Deterministic CBOR and the JSON form, both driven by the annotations of dataclasses.

A dataclass is a structure and `tuple[T, ...]` is an array. `Annotated[A | B, Kind.UNION]` is a
union in which A has key 1 and B has key 2. An f32 is kept as its bit pattern. A field
`Annotated[T, Extension(key)] = zero` belongs to the extension map, which omits its default value.
"""

import dataclasses
import enum
import functools
import io
import json
from decimal import Decimal
from fractions import Fraction
from types import NoneType
from typing import Annotated, Any, TypeVar, cast, get_args, get_origin

import cbor2
import numpy as np

from fedledger_audit.errors import VerificationError, require, require_equal

LATEST_VERSION = 5
MIN_DEPOT_COUNT = 4
DEFAULT_DEPOT_COUNT = 7
MAX_DEPOT_COUNT = 16
MAX_NESTING_DEPTH = 16
MAX_ARRAY_LENGTH = 1 << 23
MAX_MAP_LENGTH = 23

T = TypeVar("T")


class TruncationError(VerificationError):
    """The input ends inside an item."""


class Kind(enum.Enum):
    FLOAT = enum.auto()
    DEPOT_SET = enum.auto()
    UNION = enum.auto()
    NULLABLE = enum.auto()


@dataclasses.dataclass(frozen=True)
class Length:
    value: int


@dataclasses.dataclass(frozen=True)
class Extension:
    key: int


U8 = Annotated[int, range(1 << 8)]
U16 = Annotated[int, range(1 << 16)]
U32 = Annotated[int, range(1 << 32)]
U64 = Annotated[int, range(1 << 64)]
I64 = Annotated[int, range(-(1 << 63), 1 << 63)]
F32 = Annotated[U32, Kind.FLOAT]
DepotSet = Annotated[int, range(1 << MAX_DEPOT_COUNT), Kind.DEPOT_SET]
Hash = Annotated[bytes, Length(32)]
Key = Hash
Signature = Annotated[bytes, Length(64)]


def decode_float(bits: int) -> np.float32:
    return np.uint32(bits).view(np.float32)


def encode(value: object, annotation: object = None) -> bytes:
    """Returns the encoding of value. Only a union outside a structure needs an annotation."""
    return cbor2.dumps(_build_item(value, annotation), canonical=True)


def decode(value_type: type[T], data: bytes) -> T:
    """Decodes data, and refuses it unless it is the one encoding of the result."""
    name = value_type.__name__
    value: T = _build_value(value_type, _read_item(io.BytesIO(data), 0), name)
    require(encode(value) == data, f"{name} is not deterministic CBOR")
    return value


def measure_item(data: bytes) -> int | None:
    """Returns the size of the item that starts data, or None if data ends inside that item."""
    stream = io.BytesIO(data)
    try:
        _read_item(stream, 0)
    except TruncationError:
        return None
    return stream.tell()


def decode_json(value_type: type[T], data: bytes) -> T:
    try:
        document = json.loads(data, parse_float=Decimal, parse_int=Decimal)
        item = _convert_json(value_type, document)
    except (ValueError, TypeError, ArithmeticError, RecursionError) as error:
        raise VerificationError(f"{value_type.__name__} is malformed JSON: {error}") from error
    value: T = _build_value(value_type, item, value_type.__name__)
    return value


@functools.cache
def _split_annotation(annotation: object) -> tuple[Any, tuple[object, ...]]:
    if get_origin(annotation) is Annotated:
        base, *constraints = get_args(annotation)
        if NoneType in get_args(base):  # None is null, or an absent field of an extension.
            base, inner_constraints = _split_annotation(get_args(base)[0])
            constraints += inner_constraints
        return base, tuple(constraints)
    return annotation, ()


@functools.cache
def _list_fields(structure: type) -> dict[str, object]:
    """Returns the fields that precede the extension."""
    extension_fields = _list_extension_fields(structure).values()
    fields = dataclasses.fields(structure)
    return {field.name: field.type for field in fields if field not in extension_fields}


@functools.cache
def _list_extension_fields(structure: type) -> dict[int, dataclasses.Field[Any]]:
    return {
        constraint.key: field
        for field in dataclasses.fields(structure)
        for constraint in _split_annotation(cast(object, field.type))[1]
        if isinstance(constraint, Extension)
    }


def has_extension(value: object) -> bool:
    """Reports whether value, or a value inside it, sets a field of an extension."""
    if isinstance(value, tuple):
        return any(has_extension(element) for element in value)
    if not dataclasses.is_dataclass(value):
        return False
    members = (getattr(value, name) for name in _list_fields(value.__class__))
    return bool(_build_extension(value)) or any(has_extension(member) for member in members)


def _build_extension(value: Any) -> dict[int, object]:
    return {
        key: _build_item(getattr(value, field.name), field.type)
        for key, field in _list_extension_fields(value.__class__).items()
        if getattr(value, field.name) != field.default
    }


def _check_version(structure: type, version: object, path: str) -> None:
    first_version = getattr(structure, "FIRST_VERSION", 1)
    latest_version = getattr(structure, "LATEST_VERSION", LATEST_VERSION)
    require(
        version in range(first_version, latest_version + 1),
        f"the format version of {path} is {version}, expected {first_version} to {latest_version}; "
        f"version N needs release 0.N or later",
    )


def _read_item(stream: io.BytesIO, depth: int) -> object:
    """Reads the protocol's subset of CBOR. cbor2.loads would expand tags in untrusted input."""

    def read_bytes(count: int) -> bytes:
        data = stream.read(min(count, 1 << 32))
        if len(data) < count:
            raise TruncationError("CBOR input is truncated")
        return data

    def read_key() -> int:
        key = _read_item(stream, depth + 1)
        if type(key) is not int:
            raise VerificationError("CBOR map key is no integer")
        return key

    require(depth <= MAX_NESTING_DEPTH, f"CBOR nesting exceeds {MAX_NESTING_DEPTH} levels")
    major_type, argument = divmod(read_bytes(1)[0], 32)
    require(argument < 28, "CBOR item has an indefinite or reserved length")
    if argument >= 24:
        argument = int.from_bytes(read_bytes(1 << (argument - 24)))
    match major_type:
        case 0 | 1:
            return ~argument if major_type else argument
        case 2:
            return read_bytes(argument)
        case 3:  # Invalid UTF-8 is replaced here, so that the comparison in decode refuses it.
            return read_bytes(argument).decode(errors="replace")
        case 4 if argument <= MAX_ARRAY_LENGTH:
            return [_read_item(stream, depth + 1) for _ in range(argument)]
        case 5 if argument <= MAX_MAP_LENGTH:
            return {read_key(): _read_item(stream, depth + 1) for _ in range(argument)}
        case 7 if argument in (20, 21):
            return argument == 21
        case 7 if argument == 22:
            return None
    raise VerificationError(f"CBOR major type {major_type} with argument {argument} is not allowed")


def _build_value(annotation: object, item: Any, path: str) -> Any:
    base, constraints = _split_annotation(annotation)
    if item is None and Kind.NULLABLE in constraints:
        return None
    if Kind.UNION in constraints:
        require(type(item) is dict and len(item) == 1, f"{path} is not a union")
        ((key, member),) = item.items()
        require(1 <= key <= len(get_args(base)), f"{path} has the unknown union key {key}")
        return _build_value(get_args(base)[key - 1], member, path)
    if isinstance(base, type) and dataclasses.is_dataclass(base):
        fields = _list_fields(base)
        require(type(item) is list and item, f"{path} is not a structure")
        if "version" in fields:
            _check_version(base, item[0], path)
        extension = {}
        if len(item) == len(fields) + 1 and type(item[-1]) is dict:
            extension_fields = _list_extension_fields(base)
            for key, member in item.pop().items():
                require(key in extension_fields, f"{path} has the unknown extension key {key}")
                field = extension_fields[key]
                extension[field.name] = _build_value(field.type, member, f"{path}.{field.name}")
        require_equal(len(item), len(fields), f"the field count of {path}")
        members = zip(fields.items(), item, strict=True)
        return base(
            *(_build_value(kind, member, f"{path}.{name}") for (name, kind), member in members),
            **extension,
        )
    is_array = get_origin(base) is tuple
    require(type(item) is (list if is_array else base), f"{path} has the wrong type")
    for constraint in constraints:
        if isinstance(constraint, range):
            require(item in constraint, f"{path} is out of range")
        elif isinstance(constraint, Length):
            require_equal(len(item), constraint.value, f"the length of {path}")
    if is_array:
        return tuple(_build_value(get_args(base)[0], element, path) for element in item)
    return item


def _build_item(value: object, annotation: object) -> object:
    if isinstance(value, (bytes, int, str)):  # Every member of a union is a structure.
        return value
    base, constraints = _split_annotation(annotation)
    if Kind.UNION in constraints:
        return {get_args(base).index(type(value)) + 1: _build_item(value, None)}
    if dataclasses.is_dataclass(value):
        fields = _list_fields(value.__class__)
        items = [_build_item(getattr(value, name), kind) for name, kind in fields.items()]
        extension = _build_extension(value)
        return [*items, extension] if extension else items
    if isinstance(value, tuple):
        element_annotation = get_args(base)[0] if base else None
        return [_build_item(element, element_annotation) for element in value]
    return value


def _convert_json(annotation: object, document: Any) -> object:
    """Returns the CBOR item that a JSON value stands for."""
    base, constraints = _split_annotation(annotation)
    if isinstance(base, type) and dataclasses.is_dataclass(base):
        fields = _list_fields(base)
        if "version" in fields and "version" in document:
            version = _convert_json(U64, document["version"])
            _check_version(base, version, base.__name__)
        extension = {
            key: _convert_json(field.type, document.pop(field.name))
            for key, field in _list_extension_fields(base).items()
            if type(document) is dict and field.name in document
        }
        require_equal(sorted(document), sorted(fields), f"the field list of {base.__name__}")
        return [*(_convert_json(kind, document[name]) for name, kind in fields.items()), extension]
    if get_origin(base) is tuple:
        return [_convert_json(get_args(base)[0], element) for element in document or []]
    if Kind.DEPOT_SET in constraints:
        return sum(1 << range(MAX_DEPOT_COUNT).index(index) for index in set(document or []))
    if Kind.FLOAT in constraints:
        return _round_to_float(Decimal(document))
    if base is bytes:
        return bytes.fromhex(document)
    return int(str(document)) if isinstance(document, Decimal) else document


def _round_to_float(number: Decimal) -> int:
    """Returns the bits of the nearest binary32 number. Rounding through binary64 can miss it."""
    require(abs(number.adjusted()) < 100, f"{number} is outside the range of binary32")
    magnitude = abs(Fraction(number))
    require(magnitude < 2**128 - 2**103, f"{number} is outside the range of binary32")
    largest_bits = 0x7F7FFFFF
    finite = min(float(magnitude), float(decode_float(largest_bits)))
    estimate = int(np.float32(finite).view(np.uint32))
    bits = min(
        range(max(estimate - 1, 0), min(estimate + 1, largest_bits) + 1),
        key=lambda bits: (abs(Fraction(float(decode_float(bits))) - magnitude), bits % 2),
    )
    return bits | number.is_signed() << 31
