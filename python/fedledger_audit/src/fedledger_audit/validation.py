"""The section "Valid values" of protocol.md, and the genesis file."""

import math
import re
from collections.abc import Hashable, Iterable
from dataclasses import replace
from itertools import pairwise

from fedledger_audit.codec import (
    DEFAULT_DEPOT_COUNT,
    MAX_DEPOT_COUNT,
    MIN_DEPOT_COUNT,
    decode_float,
    decode_json,
    has_extension,
)
from fedledger_audit.encodings import ENCODINGS, is_sliced
from fedledger_audit.errors import UsageError, require, require_equal
from fedledger_audit.evaluators import check_evaluators
from fedledger_audit.genesis_records import (
    DEFAULT_OPTIMIZER,
    FROZEN_PIECE_SIZE,
    NO_DITHERED_COPIES,
    ZERO,
    Config,
    Endpoints,
    GenesisFile,
    ModelHashes,
    Parameters,
    Roster,
    Schema,
    Unit,
    UnitRegistry,
)
from fedledger_audit.merkle import hash_value
from fedledger_audit.metrics import check_metric_specs
from fedledger_audit.proposal_records import SetEncoding
from fedledger_audit.signatures import build_message, count_tolerated_faults, verify_multi_signature
from fedledger_audit.slots import VACANT
from fedledger_audit.units import is_paged

MAX_UNIT_COUNT = 1 << 20
FROZEN_GROUP = -1
CONTROL_CHARACTER = re.compile("[\x00-\x1f\x7f-\x9f\ud800-\udfff]")
ADDRESS = re.compile(r"(?:[A-Za-z0-9._-]+|\[[0-9A-Fa-f:.]+\]):([1-9][0-9]{0,4})")


def check_range(value: float, minimum: float, maximum: float, name: str) -> None:
    require(minimum <= value <= maximum, f"{name} is {value}, expected {minimum} to {maximum}")


def check_distinct(values: Iterable[Hashable], name: str) -> None:
    elements = list(values)
    require(len(set(elements)) == len(elements), f"{name} are not distinct")


def check_ascending(values: Iterable[bytes], name: str) -> None:
    require(all(a < b for a, b in pairwise(values)), f"{name} are not strictly ascending")


def check_name(name: str, max_size: int = 128) -> None:
    require(not CONTROL_CHARACTER.search(name), f"the name {name!r} has a control character")
    check_range(len(name.encode()), 1, max_size, "the size of a name")


def check_address(address: str) -> None:
    match = ADDRESS.fullmatch(address)
    is_valid = match and len(address) <= 260 and int(match[1]) <= 65535
    require(is_valid, f"the address {address!r} is invalid")


def check_endpoints(endpoints: Endpoints) -> None:
    check_address(endpoints.validator_address)
    check_range(len(endpoints.stores), 1, 16, "the store count")
    check_distinct((store.name for store in endpoints.stores), "the store names")
    check_distinct((store.address for store in endpoints.stores), "the store addresses")
    for store in endpoints.stores:
        check_name(store.name)
        check_address(store.address)


def check_roster(roster: Roster) -> None:
    depots = [depot for depot in roster if depot != VACANT]
    check_range(len(depots), MIN_DEPOT_COUNT, MAX_DEPOT_COUNT, "the depot count")
    require(len(roster) <= MAX_DEPOT_COUNT and roster[-1] != VACANT, "the roster is too long")
    keys = [ZERO]
    for depot in depots:
        check_name(depot.name)
        check_endpoints(depot.endpoints)
        keys += [depot.operator_key, depot.validator_key, depot.vrf_key, depot.store_key]
    check_distinct(keys, "the depot keys and the zero key")
    check_distinct((depot.name for depot in depots), "the depot names")


def check_unit(unit: Unit) -> None:
    require(unit.key != ZERO, "a unit has the zero key")
    check_name(unit.name)


def check_schema(schema: Schema) -> None:
    check_range(len(schema.tensors), 1, 2048, "the tensor count")
    check_range(len(schema.groups), 1, 16, "the group count")
    for tensor in schema.tensors:
        subject = f"tensor {tensor.name!r}"
        check_name(tensor.name, 256)
        require(tensor.name != "__metadata__", f"{subject} has a reserved name")
        require(tensor.dtype in ("F32", "I64"), f"{subject} has the dtype {tensor.dtype!r}")
        check_range(tensor.group, FROZEN_GROUP, len(schema.groups) - 1, f"the group of {subject}")
        check_range(len(tensor.shape), 0, 8, f"the rank of {subject}")
        check_range(math.prod(filter(None, tensor.shape)), 1, 1 << 28, f"the size of {subject}")
        if tensor.verbatim:
            require(tensor.group == FROZEN_GROUP, f"{subject} is verbatim but not frozen")
        else:
            require(all(tensor.shape), f"{subject} has an invalid shape")
        has_momentum = tensor.group != FROZEN_GROUP and schema.groups[tensor.group].momentum
        require(tensor.dtype != "I64" or not has_momentum, f"I64 {subject} has momentum")
        if tensor.lookup_table:
            require(has_momentum and len(tensor.shape) == 2, f"{subject} is no valid lookup table")
    check_ascending((tensor.name.encode() for tensor in schema.tensors), "the tensor names")
    size = sum(math.prod(t.shape) * (8 if t.dtype == "I64" else 4) for t in schema.tensors)
    check_range(size, 1, 1 << 30, "the size of the elements")
    check_distinct((group.name for group in schema.groups), "the group names")
    for index, group in enumerate(schema.groups):
        check_name(group.name)
        encodings = tuple(ENCODINGS) if group.momentum else ("",)
        require(group.encoding in encodings, f"group {index} has the encoding {group.encoding!r}")
        require(any(t.group == index for t in schema.tensors), f"group {index} has no tensor")
    if base := schema.frozen_base:
        require(base.hash != ZERO, "the frozen base has no hash")
        is_architecture = re.fullmatch("[0-9a-f]{16}", base.architecture) is not None
        require(is_architecture, "the frozen base has an invalid architecture")
        check_range(base.size, 1, 4 << 30, "the size of the frozen base")
        piece_count = math.ceil(base.size / FROZEN_PIECE_SIZE)
        require_equal(len(base.pieces), piece_count, "the piece count of the frozen base")


def _needs_version_5(schema: Schema) -> bool:
    shapes = [tensor.shape for tensor in schema.tensors]
    return (
        any(group.aligned or group.min_aligned_length for group in schema.groups)
        or schema.frozen_base is not None
        or any(tensor.lookup_table for tensor in schema.tensors)
        or any(math.prod(filter(None, shape)) > 1 << 26 for shape in shapes)
        or sum(map(math.prod, shapes)) > 1 << 26
    )


def check_encoding_version(value: object, version: int) -> None:
    """Refuses a Genesis or an action whose model or configuration needs a version after version."""
    config = getattr(value, "config", value)
    parameters, model = getattr(config, "parameters", config), getattr(value, "model", None)
    is_dithered = (isinstance(parameters, Parameters) and parameters.dithered_copies) or (
        isinstance(model, ModelHashes) and model.dithered != NO_DITHERED_COPIES
    )
    require(version > 2 or not is_dithered, "dithered copies need version 3")
    has_schedule = isinstance(parameters, Parameters) and (
        parameters.round_interval or parameters.aggregation_timeout_ms
    )
    require(version > 4 or not has_schedule, "a round interval or a timeout needs version 5")
    has_optimizer = (isinstance(model, ModelHashes) and model.second_moments) or (
        isinstance(parameters, Parameters)
        and (parameters.server_optimizer != DEFAULT_OPTIMIZER or parameters.max_example_count)
    )
    require(version > 4 or not has_optimizer, "a server optimizer or weights need version 5")
    has_metrics = isinstance(parameters, Parameters) and (
        parameters.metrics or parameters.unmasked_example_counts
    )
    require(version > 4 or not has_metrics, "metrics need version 5")
    has_tenure = isinstance(parameters, Parameters) and parameters.tenure
    require(version > 4 or not has_tenure, "a tenure needs version 5")
    has_evaluators = isinstance(parameters, Parameters) and parameters.evaluators
    require(version > 4 or not has_evaluators, "evaluators need version 5")
    has_base = isinstance(model, ModelHashes) and model.frozen_base != ZERO
    require(version > 4 or not has_base, "a frozen base needs version 5")
    if isinstance(config, Config):
        value = config.schema
        require(version > 4 or not _needs_version_5(value), "the schema needs version 5")
    names = [group.encoding for group in value.groups] if isinstance(value, Schema) else []
    if isinstance(value, SetEncoding):
        names = [value.encoding]
    require(version > 2 or not any(map(is_sliced, names)), "a sliced encoding needs version 3")


def _check_server_optimizer(config: Config) -> None:
    optimizer, groups = config.parameters.server_optimizer, config.schema.groups
    require(optimizer.name in ("", "adam", "yogi"), f"unknown server optimizer {optimizer.name!r}")
    require(optimizer.name or not optimizer.epsilon, "sgd has no epsilon")
    for bits in filter(None, (optimizer.learning_rate, optimizer.epsilon)):
        check_range(float(decode_float(bits)), 2**-40, 16, "a constant of the server optimizer")
    weight_count = sum(
        math.prod(tensor.shape)
        for tensor in config.schema.tensors
        if tensor.group != FROZEN_GROUP and groups[tensor.group].momentum
    )
    require(not optimizer.name or weight_count <= 2**27, "too many weights for adam or yogi")


def check_config(config: Config, depot_count: int) -> None:
    check_schema(config.schema)
    _check_server_optimizer(config)
    check_metric_specs(config.parameters.metrics)
    fault_count = count_tolerated_faults(depot_count)
    parameters = config.parameters
    period = parameters.round_period_ms
    for name, minimum, maximum in (
        ("round_period_ms", 100, 604_800_000),
        ("min_round_duration_ms", 1, period),
        ("sample_size", 1, 32_767),
        ("min_updates", 1, parameters.sample_size),
        ("replay_window", 0, 2016),
        ("write_quorum", fault_count + 1, 2 * fault_count + 1),
        ("min_block_interval_ms", 0, min(5000, period // 4)),
        ("view_timeout_ms", 10, 60_000),
        ("max_clock_skew_ms", 1, period // 20),
        ("repair_delay_ms", 100, 2_592_000_000),
        ("round_interval", 0, 100_000),
        ("tenure", 0, 16),
        ("aggregation_timeout_ms", 0, 604_800_000),
    ):
        check_range(getattr(parameters, name), minimum, maximum, name)
    require_equal(len(parameters.l2_bounds), len(config.schema.groups), "the count of l2_bounds")
    for bound in parameters.l2_bounds:
        check_range(float(decode_float(bound)), 2**-40, 2**40, "l2_bound")
    check_range(float(decode_float(parameters.momentum)), 0, 1 - 2**-10, "momentum")
    for name, limit in (("min_bound_ratio", 1), ("coordinate_limit", 2**13)):
        if bits := getattr(parameters, name):
            check_range(float(decode_float(bits)), 2**-8, limit, name)
    trainer_config = parameters.trainer_config.encode(errors="replace")
    check_range(len(trainer_config), 0, 16_384, "the size of trainer_config")
    check_range(len(parameters.time_zone.encode(errors="replace")), 0, 128, "the size of time_zone")


def parse_genesis_file(data: bytes) -> GenesisFile:
    """Returns the content of a genesis file that is valid and signed by all operators."""
    file = decode_json(GenesisFile, data)
    genesis = file.genesis
    require(genesis.version > 1 or not has_extension(genesis), "the genesis needs version 2")
    check_encoding_version(genesis, genesis.version)
    check_name(genesis.name)
    check_roster(genesis.depots)
    require(VACANT not in genesis.depots, "the genesis has a vacant slot")
    if genesis.version < 5:
        require_equal(len(genesis.depots), DEFAULT_DEPOT_COUNT, "the depot count before version 5")
    check_config(genesis.config, len(genesis.depots))
    check_evaluators(genesis.config.parameters, (), genesis.depots)
    check_range(len(genesis.units), 0, MAX_UNIT_COUNT, "the unit count")
    check_ascending((unit.key for unit in genesis.units), "the unit keys")
    for unit in genesis.units:
        check_unit(unit)
    if not genesis.units and file.unit_list_hash != ZERO:
        network_id = hash_value((hash_value(genesis), file.unit_list_hash))
        require_equal(file.network_id, network_id, "network_id")
        raise UsageError("the genesis file omits the unit list; an audit needs the complete file")
    if is_paged(UnitRegistry(genesis.units, ()), genesis.version):
        unit_list_hash = hash_value(genesis.units)
        network_id = hash_value((hash_value(replace(genesis, units=())), unit_list_hash))
    else:
        unit_list_hash, network_id = ZERO, hash_value(genesis)
    require_equal(file.unit_list_hash, unit_list_hash, "unit_list_hash")
    require_equal(file.network_id, network_id, "network_id")
    message = build_message("genesis", file.network_id, file.genesis.version)
    keys = [depot.operator_key for depot in genesis.depots]
    verify_multi_signature(keys, message, file.signatures, len(keys), "the genesis file")
    return file
