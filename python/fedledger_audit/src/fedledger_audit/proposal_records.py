"""The types of protocol.md for proposals, releases and the state of governance.

The order of fields and of union members is the encoding.
"""

from dataclasses import dataclass
from typing import Annotated

from fedledger_audit.codec import (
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
from fedledger_audit.genesis_records import (
    LEVEL_COUNT,
    ZERO,
    Config,
    Depot,
    Endpoints,
    ModelHashes,
    MultiSignature,
    Parameters,
    Retention,
    Unit,
)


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
class Review:
    approvals: DepotSet
    rejections: DepotSet
    missing: DepotSet


NO_REVIEW = Review(0, 0, 0)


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
    review: Annotated[Review, Extension(2)] = NO_REVIEW
    forced_round: Annotated[U64, Extension(3)] = 0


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


@dataclass(frozen=True)
class AddTask:
    config: Config
    model: ModelHashes
    source: Annotated[str | None, Kind.NULLABLE]
    bucket_count: U32
    units: tuple[Key, ...]


@dataclass(frozen=True)
class SetTaskStatus:
    status: str


@dataclass(frozen=True)
class RemoveDepot:
    name: str
    lower_fault_tolerance: bool


@dataclass(frozen=True)
class SupportDepotChange:
    depot_index: U8


@dataclass(frozen=True)
class CancelReplacement:
    replacement: Hash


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
    | SetEncoding
    | AddTask
    | SetTaskStatus
    | Depot
    | RemoveDepot
    | SupportDepotChange
    | CancelReplacement,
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
    expiry_time_ms: Annotated[I64, Extension(2)] = 0
    base_endpoints: Annotated[Hash, Extension(3)] = ZERO
    task: Annotated[str, Extension(4)] = ""
    delay_rounds: Annotated[U32, Extension(5)] = 0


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
class DepotChange:
    depot_index: U8
    joining_depot: Annotated[Depot | None, Kind.NULLABLE]
    sequence: U64
    supporters: DepotSet


@dataclass(frozen=True)
class WaitingUnit:
    unit: Unit
    remaining_rounds: U8


@dataclass(frozen=True)
class Governance:
    sequence: U64
    depot_sequences: tuple[U64, ...]
    delegates: tuple[Delegate, ...]
    next_config: Hash
    upgrade: Annotated[PendingUpgrade | None, Extension(1)] = None
    waiting_units: Annotated[tuple[WaitingUnit, ...], Extension(2)] = ()
    next_tasks: Annotated[Hash, Extension(3)] = ZERO
    depot_change: Annotated[DepotChange | None, Extension(4)] = None
    depot_change_round: Annotated[U64, Extension(5)] = 0
