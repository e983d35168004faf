"""The types of protocol.md that a genesis file holds.

The order of fields and of union members is the encoding.
"""

from dataclasses import dataclass
from typing import Annotated

from fedledger_audit.codec import (
    F32,
    I64,
    U8,
    U32,
    U64,
    DepotSet,
    Extension,
    Hash,
    Key,
    Length,
    Signature,
)

ZERO = bytes(32)
LEVEL_COUNT = 25


@dataclass(frozen=True)
class MultiSignature:
    signers: DepotSet
    signatures: tuple[Signature, ...]


@dataclass(frozen=True)
class Store:
    name: str
    address: str


@dataclass(frozen=True)
class Endpoints:
    validator_address: str
    stores: tuple[Store, ...]


@dataclass(frozen=True)
class Depot:
    name: str
    operator_key: Key
    validator_key: Key
    vrf_key: Key
    store_key: Key
    endpoints: Endpoints


Roster = tuple[Depot, ...]


@dataclass(frozen=True)
class ValidatorSet:
    epoch: U64
    change_height: U64
    keys: tuple[Key, ...]


@dataclass(frozen=True)
class Unit:
    key: Key
    name: str


@dataclass(frozen=True)
class UnitPageIndex:
    pages: Annotated[tuple[Hash, ...], Length(256)]


@dataclass(frozen=True)
class UnitRegistry:
    active: tuple[Unit, ...]
    revoked: tuple[Unit, ...]


@dataclass(frozen=True)
class ServerOptimizer:
    name: str
    learning_rate: F32
    epsilon: F32


DEFAULT_OPTIMIZER = ServerOptimizer("", 0, 0)


@dataclass(frozen=True)
class MetricSpec:
    name: str
    min: F32
    max: F32
    unmasked: bool


@dataclass(frozen=True)
class Evaluator:
    depot: str
    operator_key: Key
    key: Key


@dataclass(frozen=True)
class Parameters:
    round_period_ms: I64
    min_round_duration_ms: I64
    sample_size: U32
    min_updates: U32
    l2_bounds: tuple[F32, ...]
    momentum: F32
    replay_window: U32
    write_quorum: U8
    min_block_interval_ms: I64
    view_timeout_ms: I64
    max_clock_skew_ms: I64
    repair_delay_ms: I64
    trainer_config: str
    release_interval: Annotated[U32, Extension(1)] = 0
    pretrained: Annotated[bool, Extension(2)] = False
    time_zone: Annotated[str, Extension(5)] = ""
    private_stop_names: Annotated[bool, Extension(6)] = False
    min_bound_ratio: Annotated[F32, Extension(10)] = 0
    coordinate_limit: Annotated[F32, Extension(11)] = 0
    dithered_copies: Annotated[bool, Extension(12)] = False
    round_interval: Annotated[U32, Extension(13)] = 0
    aggregation_timeout_ms: Annotated[I64, Extension(14)] = 0
    server_optimizer: Annotated[ServerOptimizer, Extension(15)] = DEFAULT_OPTIMIZER
    max_example_count: Annotated[U32, Extension(16)] = 0
    tenure: Annotated[U32, Extension(17)] = 0
    metrics: Annotated[tuple[MetricSpec, ...], Extension(20)] = ()
    unmasked_example_counts: Annotated[bool, Extension(21)] = False
    evaluators: Annotated[tuple[Evaluator, ...], Extension(22)] = ()


@dataclass(frozen=True)
class TensorSpec:
    name: str
    dtype: str
    shape: tuple[U32, ...]
    group: I64
    non_negative: bool
    verbatim: Annotated[bool, Extension(1)] = False
    lookup_table: Annotated[bool, Extension(2)] = False


@dataclass(frozen=True)
class GroupSpec:
    name: str
    momentum: bool
    encoding: Annotated[str, Extension(1)] = ""
    aligned: Annotated[bool, Extension(2)] = False
    min_aligned_length: Annotated[U32, Extension(3)] = 0


FROZEN_PIECE_SIZE = 4 << 20


@dataclass(frozen=True)
class FrozenBase:
    hash: Hash
    size: I64
    pieces: tuple[Hash, ...]
    architecture: str


@dataclass(frozen=True)
class Schema:
    tensors: tuple[TensorSpec, ...]
    groups: tuple[GroupSpec, ...]
    frozen_base: Annotated[FrozenBase | None, Extension(1)] = None


@dataclass(frozen=True)
class Config:
    parameters: Parameters
    schema: Schema


NO_DITHERED_COPIES = (ZERO, ZERO)


@dataclass(frozen=True)
class ModelHashes:
    model: Hash
    quantized: Hash
    optimizer: Hash
    bound_reduction: Annotated[int, range(1 << 16), Extension(1)] = 0
    dithered: Annotated[tuple[Hash, ...], Length(2), Extension(2)] = NO_DITHERED_COPIES
    frozen_base: Annotated[Hash, Extension(3)] = ZERO
    second_moments: Annotated[bool, Extension(4)] = False

    def list_files(self) -> tuple[Hash, Hash, Hash]:
        return self.model, self.quantized, self.optimizer


@dataclass(frozen=True)
class Retention:
    blob_rounds: U64
    model_rounds: U64


@dataclass(frozen=True)
class Genesis:
    version: U64
    name: str
    depots: Roster
    config: Config
    model: ModelHashes
    retention: Retention
    units: tuple[Unit, ...]


@dataclass(frozen=True)
class GenesisFile:
    network_id: Hash
    signatures: MultiSignature
    genesis: Genesis
    unit_list_hash: Annotated[Hash, Extension(1)] = ZERO  # The file exists only as JSON.
