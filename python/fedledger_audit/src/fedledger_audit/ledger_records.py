"""The types of protocol.md for updates, blocks, rounds and proofs.

The order of fields and of union members is the encoding.
"""

from dataclasses import dataclass
from typing import Annotated

from fedledger_audit.codec import (
    F32,
    I64,
    U8,
    U16,
    U32,
    U64,
    DepotSet,
    Extension,
    Hash,
    Key,
    Kind,
    Signature,
)
from fedledger_audit.genesis_records import (
    ZERO,
    ModelHashes,
    MultiSignature,
    Retention,
    ValidatorSet,
)
from fedledger_audit.proposal_records import (
    NO_REVIEW,
    Decision,
    Release,
    Review,
    RoundModel,
    SignedProposal,
)


@dataclass(frozen=True)
class Envelope:
    round: U64
    unit: Key
    base_model: Hash
    blob: Hash
    loss: F32
    score: Annotated[U8, Extension(1)] = 0
    task: Annotated[str, Extension(2)] = ""
    example_count: Annotated[U32, Extension(3)] = 0
    metrics: Annotated[bytes, Extension(4)] = b""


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
    task: Annotated[str, Extension(1)] = ""


@dataclass(frozen=True)
class ModelCertificate:
    statement: ModelStatement
    attestations: MultiSignature


@dataclass(frozen=True)
class Evaluation:
    task: str
    candidate: RoundModel
    baseline: RoundModel
    key: Key
    approved: bool


@dataclass(frozen=True)
class SignedEvaluation:
    evaluation: Evaluation
    signature: Signature


Entry = Annotated[
    AvailabilityCertificate | ModelCertificate | SignedProposal | SignedEvaluation, Kind.UNION
]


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
class Checkpoint:
    size: U64
    root: Hash


@dataclass(frozen=True)
class TaskSample:
    indexes: tuple[U16, ...]
    limits: tuple[U32, ...]


@dataclass(frozen=True)
class TaskTable:
    """The type TaskSet."""

    directory: Hash
    states: Hash
    sample: TaskSample
    next_sample: TaskSample
    overdue: tuple[U16, ...]
    release_tags: tuple[U16, ...]


@dataclass(frozen=True)
class SeedWindow:
    seeds: tuple[U32, ...]
    lengths: tuple[U16, ...]


@dataclass(frozen=True)
class Delay:
    rounds: U32
    remaining_rounds: U32
    replacement: Hash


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
    closed_round: Annotated[U64, Extension(13)] = 0
    unit_gaps: Annotated[Checkpoint | None, Extension(14)] = None
    demoted_depots: Annotated[DepotSet, Extension(15)] = 0
    tasks: Annotated[TaskTable | None, Extension(16)] = None
    default_round: Annotated[Round | None, Extension(17)] = None
    task: Annotated[str, Extension(18)] = ""
    next_config: Annotated[Hash, Extension(19)] = ZERO
    pending_changes: Annotated[Hash, Extension(20)] = ZERO
    idle_rounds: Annotated[U32, Extension(21)] = 0
    window: Annotated[SeedWindow | None, Extension(22)] = None
    next_window: Annotated[SeedWindow | None, Extension(23)] = None
    window_resets: Annotated[U8, Extension(24)] = 0
    delay: Annotated[Delay | None, Extension(25)] = None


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
    example_count: Annotated[U32, Extension(2)] = 0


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
    task: Annotated[str, Extension(1)] = ""
    metrics: Annotated[Hash, Extension(2)] = ZERO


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
    task: Annotated[str, Extension(4)] = ""
    metrics: Annotated[Hash, Extension(5)] = ZERO
    review: Annotated[Review, Extension(8)] = NO_REVIEW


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
    LATEST_VERSION = 4

    version: U64
    network_id: Hash
    summaries: tuple[SummaryRange, ...]
    has_unfinished_round: Annotated[bool, Extension(1)] = False
    checksum: Annotated[Hash, Extension(2)] = ZERO
    writer_time_ms: Annotated[I64, Extension(3)] = 0
    task: Annotated[str, Extension(4)] = ""
