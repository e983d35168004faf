"""The types of protocol.md. The order of fields and of union members is the encoding."""

from dataclasses import dataclass
from typing import Annotated

from fedledger_audit.codec import (
    DEPOT_COUNT,
    F32,
    I64,
    U8,
    U32,
    U64,
    DepotSet,
    Extension,
    Hash,
    Key,
    Kind,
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


Roster = Annotated[tuple[Depot, ...], Length(DEPOT_COUNT)]


@dataclass(frozen=True)
class ValidatorSet:
    epoch: U64
    change_height: U64
    keys: Annotated[tuple[Key, ...], Length(DEPOT_COUNT)]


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


@dataclass(frozen=True)
class TensorSpec:
    name: str
    dtype: str
    shape: tuple[U32, ...]
    group: I64
    non_negative: bool
    verbatim: Annotated[bool, Extension(1)] = False


@dataclass(frozen=True)
class GroupSpec:
    name: str
    momentum: bool
    encoding: Annotated[str, Extension(1)] = ""


@dataclass(frozen=True)
class Schema:
    tensors: tuple[TensorSpec, ...]
    groups: tuple[GroupSpec, ...]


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


@dataclass(frozen=True)
class EnrollUnits:
    units: tuple[Unit, ...]


@dataclass(frozen=True)
class RevokeUnits:
    keys: tuple[Key, ...]


@dataclass(frozen=True)
class ReplaceDepot:
    depot_index: U8
    depot: Depot


@dataclass(frozen=True)
class RollBack:
    round: U64
    model: ModelHashes
    schema: Hash


@dataclass(frozen=True)
class ReplaceModel:
    config: Config
    model: ModelHashes


@dataclass(frozen=True)
class SetDelegate:
    key: Key
    swaps_per_day: U32


@dataclass(frozen=True)
class SwapUnit:
    delegate: Key
    old_key: Key
    new_key: Key


@dataclass(frozen=True)
class AbandonRound:
    round: U64


@dataclass(frozen=True)
class SetEndpoints:
    depot_index: U8
    endpoints: Endpoints


@dataclass(frozen=True)
class Upgrade:
    new_version: U64


@dataclass(frozen=True)
class SupportUpgrade:
    depot_index: U8


@dataclass(frozen=True)
class SetTimeOffset:
    offset_ms: I64


@dataclass(frozen=True)
class HoldRelease:
    held: bool


@dataclass(frozen=True)
class RoundModel:
    round: U64
    model: ModelHashes
    config: Hash


@dataclass(frozen=True)
class Tally:
    sampled_count: U32
    absent_count: U32
    abstained_count: U32
    level_counts: Annotated[tuple[U32, ...], Length(LEVEL_COUNT)]


@dataclass(frozen=True)
class Candidate:
    model: RoundModel
    download_rounds: U32
    scoring_rounds: U32
    tally: Tally


NO_CANDIDATE = Candidate(
    RoundModel(0, ModelHashes(ZERO, ZERO, ZERO), ZERO), 0, 0, Tally(0, 0, 0, (0,) * LEVEL_COUNT)
)


@dataclass(frozen=True)
class Release:
    released: RoundModel
    download_rounds: U32
    candidate: Candidate
    age: U32
    last_verdict: str
    held: bool
    replaced_round: U64
    returned_round: U64
    override_round: U64 = 0
    recovery_rounds: Annotated[U32, Extension(1)] = 0


@dataclass(frozen=True)
class Decision:
    candidate_round: U64
    baseline_round: U64
    tally: Tally
    verdict: str
    effect: str


@dataclass(frozen=True)
class SetEncoding:
    group: str
    encoding: str


Action = Annotated[
    EnrollUnits
    | RevokeUnits
    | Parameters
    | ReplaceDepot
    | RollBack
    | ReplaceModel
    | SetDelegate
    | SwapUnit
    | Retention
    | AbandonRound
    | SetEndpoints
    | Upgrade
    | SupportUpgrade
    | SetTimeOffset
    | HoldRelease
    | RoundModel
    | SetEncoding,
    Kind.UNION,
]


@dataclass(frozen=True)
class ConfigBase:
    parameters: Parameters
    schema: Hash


@dataclass(frozen=True)
class Proposal:
    version: U64
    sequence: U64
    expiry_round: U64
    action: Action
    base: Annotated[ConfigBase | None, Extension(1)] = None


@dataclass(frozen=True)
class KeySignature:
    key: Key
    signature: Signature


@dataclass(frozen=True)
class SignedProposal:
    proposal: Proposal
    signatures: tuple[KeySignature, ...]
    attestations: Annotated[MultiSignature | None, Extension(1)] = None


@dataclass(frozen=True)
class Delegate:
    key: Key
    swaps_per_day: U32
    next_swaps_per_day: U32
    sequence: U64
    day: U64
    swap_count: U32


@dataclass(frozen=True)
class PendingUpgrade:
    new_version: U64
    sequence: U64
    supporters: DepotSet


@dataclass(frozen=True)
class WaitingUnit:
    unit: Unit
    remaining_rounds: U8


@dataclass(frozen=True)
class Governance:
    sequence: U64
    depot_sequences: Annotated[tuple[U64, ...], Length(DEPOT_COUNT)]
    delegates: tuple[Delegate, ...]
    next_config: Hash
    upgrade: Annotated[PendingUpgrade | None, Extension(1)] = None
    waiting_units: Annotated[tuple[WaitingUnit, ...], Extension(2)] = ()


@dataclass(frozen=True)
class Envelope:
    round: U64
    unit: Key
    base_model: Hash
    blob: Hash
    loss: F32
    score: Annotated[U8, Extension(1)] = 0


@dataclass(frozen=True)
class SignedEnvelope:
    envelope: Envelope
    signature: Signature


@dataclass(frozen=True)
class AvailabilityCertificate:
    envelope: SignedEnvelope
    squared_norms: tuple[U64, ...]
    attestations: MultiSignature


@dataclass(frozen=True)
class ModelStatement:
    round: U64
    manifest: Hash
    model: ModelHashes


@dataclass(frozen=True)
class ModelCertificate:
    statement: ModelStatement
    attestations: MultiSignature


Entry = Annotated[AvailabilityCertificate | ModelCertificate | SignedProposal, Kind.UNION]


@dataclass(frozen=True)
class Header:
    version: U64
    height: U64
    time_ms: I64
    parent: Hash
    proposer: U8
    entry_count: U32
    entries_root: Hash
    seed_proof: bytes
    state: Hash
    update_count: U32
    epoch: U64
    validators: Hash


@dataclass(frozen=True)
class Block:
    header: Header
    entries: tuple[Entry, ...]


@dataclass(frozen=True)
class Vote:
    type: U8
    height: U64
    view: U64
    block: Hash


@dataclass(frozen=True)
class VoteCertificate:
    vote: Vote
    signatures: MultiSignature


@dataclass(frozen=True)
class CommittedBlock:
    block: Block
    certificate: VoteCertificate


@dataclass(frozen=True)
class Round:
    number: U64
    phase: str
    open_height: U64
    open_time_ms: I64
    deadline_ms: I64
    seed: Hash
    sample_threshold: Hash
    sampled_count: U32
    base_model: ModelHashes
    replay_start: U64
    manifest: Hash


@dataclass(frozen=True)
class State:
    version: U64
    round: Round
    config: Hash
    roster: Hash
    units: Hash
    governance: Hash
    summary_count: U64
    last_summary: Hash
    retention: Retention
    blobs_retained_from: U64
    models_retained_from: U64
    revealed_seed: Annotated[Hash, Extension(1)] = ZERO
    revealed_seed_priority: Annotated[U8, Extension(2)] = 0
    time_offset_ms: Annotated[I64, Extension(3)] = 0
    void_ranges: Annotated[Hash, Extension(4)] = ZERO
    retention_period_ms: Annotated[I64, Extension(5)] = 0
    release: Annotated[Release | None, Extension(6)] = None
    next_seed: Annotated[Hash, Extension(7)] = ZERO
    next_sample_threshold: Annotated[Hash, Extension(8)] = ZERO
    sample_units: Annotated[Hash, Extension(9)] = ZERO
    void_blobs_retained_from: Annotated[U64, Extension(12)] = 0


@dataclass(frozen=True)
class VoidRange:
    first_round: U64
    last_round: U64
    skipped: bool
    has_updates: Annotated[bool, Extension(1)] = False


@dataclass(frozen=True)
class VoidRangePage:
    ranges: tuple[VoidRange, ...]
    previous: Hash


@dataclass(frozen=True)
class CommittedUpdate:
    unit: Key
    blob: Hash
    loss: F32
    squared_norms: tuple[U64, ...]
    holders: DepotSet
    score: Annotated[U8, Extension(1)] = 0


@dataclass(frozen=True)
class Exclusion:
    unit: Key
    rule: str
    group: U8
    value: U64


@dataclass(frozen=True)
class BoundUsage:
    median_squared_norm: U64
    clipped_count: U32


@dataclass(frozen=True)
class Manifest:
    version: U64
    round: U64
    cutoff_height: U64
    cutoff_time_ms: I64
    base_model: ModelHashes
    config: Hash
    sample: tuple[Key, ...]
    updates: tuple[CommittedUpdate, ...]
    exclusions: tuple[Exclusion, ...]
    bound_usage: tuple[BoundUsage, ...]


@dataclass(frozen=True)
class Summary:
    version: U64
    index: U64
    first_round: U64
    round: U64
    outcome: str
    reason: str
    sampled_count: U32
    committed_count: U32
    included_count: U32
    median_loss: F32
    manifest: Hash
    model: ModelHashes
    config: Hash
    open_height: U64
    height: U64
    time_ms: I64
    previous: Hash
    time_offset_ms: Annotated[I64, Extension(1)] = 0
    decision: Annotated[Decision | None, Extension(2)] = None
    released: Annotated[RoundModel | None, Extension(3)] = None


@dataclass(frozen=True)
class Checkpoint:
    size: U64
    root: Hash


@dataclass(frozen=True)
class SignedCheckpoint:
    checkpoint: Checkpoint
    signatures: MultiSignature


@dataclass(frozen=True)
class HeaderProof:
    header: Header
    proof: tuple[Hash, ...]
    state: State


@dataclass(frozen=True)
class Head:
    checkpoint: SignedCheckpoint
    last: HeaderProof


@dataclass(frozen=True)
class Transition:
    head: Head
    validators: ValidatorSet
    commit: Annotated[VoteCertificate | None, Extension(1)] = None


@dataclass(frozen=True)
class SummaryRange:
    start: U64
    end: U64


@dataclass(frozen=True)
class ArchiveIndex:
    LATEST_VERSION = 1

    version: U64
    network_id: Hash
    summaries: tuple[SummaryRange, ...]
    has_unfinished_round: Annotated[bool, Extension(1)] = False
    checksum: Annotated[Hash, Extension(2)] = ZERO
