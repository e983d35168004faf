"""The section "Governance" of protocol.md."""

from collections import Counter
from dataclasses import replace

from fedledger_audit.codec import DEFAULT_DEPOT_COUNT, MAX_DEPOT_COUNT
from fedledger_audit.errors import VerificationError, require, require_equal
from fedledger_audit.genesis_records import (
    ZERO,
    Depot,
    Endpoints,
    Roster,
    Unit,
    UnitRegistry,
)
from fedledger_audit.ledger_records import State
from fedledger_audit.merkle import hash_value
from fedledger_audit.proposal_records import (
    Action,
    Delegate,
    DepotChange,
    EnrollUnits,
    Governance,
    PendingUpgrade,
    Proposal,
    RemoveDepot,
    ReplaceDepot,
    RevokeUnits,
    SetDelegate,
    SetEndpoints,
    SignedProposal,
    SupportDepotChange,
    SupportUpgrade,
    SwapUnit,
    Upgrade,
    WaitingUnit,
)
from fedledger_audit.signatures import (
    build_message,
    compute_quorum,
    count_tolerated_faults,
    verify_signature,
)
from fedledger_audit.slots import VACANT, get_slot, list_members, replace_slot
from fedledger_audit.validation import (
    MAX_UNIT_COUNT,
    check_ascending,
    check_distinct,
    check_encoding_version,
    check_endpoints,
    check_range,
    check_roster,
    check_unit,
)

MAX_MESSAGE_SIZE = 1_047_552
MAX_UNITS_PER_PROPOSAL = 5000
MAX_DELEGATE_COUNT = 256
MAX_ENDPOINT_CHANGES = 8
MAX_REGISTRY_SIZE = 190 << 20
UNIT_OVERHEAD_SIZE = 37
DAY_MS = 86_400_000


def trim_sequences(sequences: list[int]) -> tuple[int, ...]:
    """Returns depot_sequences, which ends at the last nonzero element or at the seventh."""
    length = max([DEFAULT_DEPOT_COUNT, *(i + 1 for i, value in enumerate(sequences) if value)])
    return (*sequences, *[0] * length)[:length]


class Governor:
    """Holds the depots, units and delegates during one round, and their next changes."""

    def __init__(self, roster: Roster, units: UnitRegistry, governance: Governance) -> None:
        self.roster, self.next_roster = list(roster), list(roster)
        self.units = units
        self.next_active = {unit.key: unit for unit in units.active}
        self.next_revoked = {unit.key: unit for unit in units.revoked}
        self.waiting = {waiting.unit.key: waiting for waiting in governance.waiting_units}
        self.sequence = governance.sequence
        self.depot_sequences = [*governance.depot_sequences, *[0] * MAX_DEPOT_COUNT]
        self.delegates = {delegate.key: delegate for delegate in governance.delegates}
        self.upgrade = governance.upgrade
        self.change, self.change_round = governance.depot_change, governance.depot_change_round
        self.replaced_depots: set[int] = set()
        self.endpoint_changes: Counter[int] = Counter()

    @property
    def depot_count(self) -> int:
        return len(list_members(self.roster))

    def _get_member(self, index: int) -> Depot:
        require(index in list_members(self.roster), f"depot_index is {index}, which is no depot")
        return self.roster[index]

    def build_governance(self, next_config: bytes = ZERO, next_tasks: bytes = ZERO) -> Governance:
        sequences, delegates = trim_sequences(self.depot_sequences), tuple(self.delegates.values())
        waiting = tuple(self.waiting.values())
        extension = self.upgrade, waiting, next_tasks, self.change, self.change_round
        return Governance(self.sequence, sequences, delegates, next_config, *extension)

    def has_unit(self, key: bytes) -> bool:
        return key in self.next_active or key in self.next_revoked or key in self.waiting

    def build_successor(self) -> "Governor":
        """Returns the governor of the next round, in which the changes are in force."""
        activated = {key: w.unit for key, w in self.waiting.items() if w.remaining_rounds == 0}
        waiting = tuple(
            WaitingUnit(w.unit, w.remaining_rounds - 1)
            for w in self.waiting.values()
            if w.remaining_rounds > 0
        )
        active, revoked = (
            tuple(units[key] for key in sorted(units))
            for units in (self.next_active | activated, self.next_revoked)
        )
        delegates = tuple(
            replace(delegate, swaps_per_day=delegate.next_swaps_per_day)
            for delegate in self.delegates.values()
        )
        governance = replace(self.build_governance(), delegates=delegates, waiting_units=waiting)
        units = UnitRegistry(active, revoked)
        return Governor(tuple(self.next_roster), units, governance)

    def _drop_changed_validators(self, supporters: int, other: list[Depot]) -> int:
        """Returns supporters without the slots whose validator key is another one in other."""
        return sum(
            supporters & 1 << index
            for index in range(MAX_DEPOT_COUNT)
            if get_slot(self.roster, index).validator_key == get_slot(other, index).validator_key
        )

    def advance_depot_change(self, round_number: int, has_overdue_task: bool) -> bool:
        """Reports whether next_roster gets the pending change as round_number ends."""
        if self.change is None:
            return False
        index, joining = self.change.depot_index, self.change.joining_depot
        supporters = self._drop_changed_validators(self.change.supporters, self.next_roster)
        self.change = replace(self.change, supporters=0)
        roster = replace_slot(self.next_roster, index, joining or VACANT)
        ready = [member for member in list_members(roster) if supporters >> member & 1]
        has_quorum = len(ready) >= compute_quorum(len(list_members(roster)))
        if has_overdue_task or not has_quorum or (joining and index not in ready):
            return False
        self.next_roster, self.change, self.change_round = roster, None, round_number
        return True

    def activate_upgrade(self, previous_roster: list[Depot]) -> int | None:
        """Returns the version that takes effect with the round of this governor, if any."""
        if self.upgrade is None:
            return None
        supporters = self._drop_changed_validators(self.upgrade.supporters, previous_roster)
        version = self.upgrade.new_version
        if supporters.bit_count() < compute_quorum(self.depot_count):
            self.upgrade = replace(self.upgrade, supporters=supporters)
            return None
        self.upgrade = None
        return version

    def authorize_proposal(
        self, signed: SignedProposal, network_id: bytes, round_number: int, time_ms: int
    ) -> None:
        """Verifies the signatures, expiry and sequence number, and consumes that number."""
        proposal = signed.proposal
        match proposal.action:
            case SetEndpoints(depot_index=index):
                keys, threshold = {self._get_member(index).operator_key}, 1
                last_sequence = self.depot_sequences[index]
                self.depot_sequences[index] = proposal.sequence
            case SwapUnit(delegate=key):
                require(key in self.delegates, f"{key.hex()} is not a delegate")
                keys, threshold = {key}, 1
                last_sequence = self.delegates[key].sequence
                self.delegates[key] = replace(self.delegates[key], sequence=proposal.sequence)
            case SupportUpgrade(index):
                if self.upgrade is None or self.upgrade.supporters >> index & 1:
                    raise VerificationError(f"no upgrade awaits the support of depot {index}")
                keys, threshold = {self._get_member(index).validator_key}, 1
                last_sequence = self.upgrade.sequence - 1
                supporters = self.upgrade.supporters | 1 << index
                self.upgrade = replace(self.upgrade, supporters=supporters)
            case SupportDepotChange(index):
                if self.change is None or self.change.supporters >> index & 1:
                    raise VerificationError(f"no depot change awaits the support of depot {index}")
                joining = self.change.joining_depot if index == self.change.depot_index else None
                keys, threshold = {(joining or self._get_member(index)).validator_key}, 1
                last_sequence = self.change.sequence - 1
                self.change = replace(self.change, supporters=self.change.supporters | 1 << index)
            case _:
                keys = {depot.operator_key for depot in self.roster} - {ZERO}
                threshold = compute_quorum(self.depot_count)
                last_sequence, self.sequence = self.sequence, proposal.sequence
        require_equal(proposal.sequence, last_sequence + 1, "the proposal's sequence number")
        check_encoding_version(proposal.action, proposal.version)
        is_timely = proposal.expiry_time_ms == 0 or proposal.expiry_time_ms >= time_ms
        require(proposal.expiry_round >= round_number and is_timely, "the proposal has expired")
        message = build_message("proposal", network_id, proposal)
        check_range(len(message), 0, MAX_MESSAGE_SIZE, "the proposal's size")
        check_ascending((signature.key for signature in signed.signatures), "the signer keys")
        require(
            len(signed.signatures) >= threshold, f"the proposal has fewer than {threshold} signers"
        )
        for signature in signed.signatures:
            require(signature.key in keys, f"{signature.key.hex()} may not sign the proposal")
            verify_signature(signature.key, message, signature.signature, "the proposal")
        if proposal.base_endpoints != ZERO:
            self._check_base_endpoints(proposal, round_number)

    def _check_base_endpoints(self, proposal: Proposal, round_number: int) -> None:
        match proposal.action:
            case SetEndpoints(depot_index=index):
                is_lasting = proposal.expiry_round > round_number
                require(
                    not is_lasting or index not in self.replaced_depots, "the depot is replaced"
                )
                overwritten = self.roster[index].endpoints
            case ReplaceDepot(index, depot):
                self._get_member(index)
                overwritten = self.next_roster[index].endpoints
                if overwritten == depot.endpoints:
                    return
            case _:
                raise VerificationError("the proposal's action has no base endpoints")
        require_equal(proposal.base_endpoints, hash_value(overwritten), "the base endpoints")

    def apply_action(self, action: Action, state: State, time_ms: int) -> None:
        """Applies an action that concerns the depots, the units, the delegates or the version."""
        match action:
            case EnrollUnits(units):
                self._enroll_units(units, state.version > 1)
                self._check_unit_limits(state.version)
            case RevokeUnits(keys):
                self._revoke_units(keys, state.version > 1)
            case ReplaceDepot(index, depot):
                self._replace_depot(index, depot)
            case Depot():
                self._add_depot(action)
            case RemoveDepot():
                self._remove_depot(action)
            case SetDelegate(key, swaps_per_day):
                self._set_delegate(key, swaps_per_day)
            case SwapUnit():
                self._swap_unit(action, time_ms // DAY_MS, state)
                self._check_unit_limits(state.version)
            case SetEndpoints(index, endpoints):
                self._set_endpoints(index, endpoints)
            case Upgrade(version) if version == state.version and self.upgrade:
                self.upgrade = None
            case Upgrade(version):
                require_equal(version, state.version + 1, "the version of the upgrade")
                self.upgrade = PendingUpgrade(version, self.sequence, 0)

    def _enroll_units(self, units: tuple[Unit, ...], is_idempotent: bool = False) -> None:
        check_range(len(units), 1, MAX_UNITS_PER_PROPOSAL, "the number of enrolled units")
        check_distinct([unit.key for unit in units], "the enrolled keys")
        for unit in units:
            check_unit(unit)
            require(
                is_idempotent or unit.key not in self.next_active,
                f"unit {unit.key.hex()} is already active",
            )
            self.next_active[unit.key] = unit
            self.next_revoked.pop(unit.key, None)
            self.waiting.pop(unit.key, None)

    def _check_unit_limits(self, version: int) -> None:
        counted = self.waiting if version > 2 else self.next_revoked
        check_range(len(self.next_active) + len(counted), 0, MAX_UNIT_COUNT, "the unit count")
        waiting_units = (waiting.unit for waiting in self.waiting.values())
        units = (*self.next_active.values(), *self.next_revoked.values(), *waiting_units)
        size = sum(UNIT_OVERHEAD_SIZE + len(unit.name.encode()) for unit in units)
        check_range(size, 0, MAX_REGISTRY_SIZE, "the size of the units")

    def _revoke_units(self, keys: tuple[bytes, ...], is_idempotent: bool = False) -> None:
        check_range(len(keys), 1, MAX_UNITS_PER_PROPOSAL, "the number of revoked units")
        check_distinct(keys, "the revoked keys")
        for key in keys:
            if is_idempotent and key in self.next_revoked:
                continue
            if key in self.waiting:
                self.next_active[key] = self.waiting.pop(key).unit
            require(key in self.next_active, f"unit {key.hex()} is not active")
            self.next_revoked[key] = self.next_active.pop(key)

    def _replace_depot(self, index: int, depot: Depot) -> None:
        self._get_member(index)
        require(depot != VACANT, "the replacement is no depot")
        self.replaced_depots.add(index)
        check_range(
            len(self.replaced_depots),
            1,
            count_tolerated_faults(self.depot_count),
            "the replaced depot count",
        )
        self.next_roster[index] = depot
        if self.change and self.change.joining_depot:
            self._check_slot(self.next_roster, self.change.depot_index, self.change.joining_depot)
        else:
            check_roster(tuple(self.next_roster))

    @staticmethod
    def _check_slot(roster: list[Depot], index: int, depot: Depot) -> None:
        check_roster(tuple(replace_slot(roster, index, depot)))

    def _add_depot(self, depot: Depot) -> None:
        if self.change:
            leaving = get_slot(self.next_roster, self.change.depot_index)
            is_inverse = replace(leaving, endpoints=depot.endpoints) == depot
            require(not self.change.joining_depot and is_inverse, "a depot change is pending")
            self.change = None
            return
        require(depot != VACANT, "the added depot is invalid")
        index = [*self.roster, VACANT].index(VACANT)
        self._check_slot(self.roster, index, depot)
        self._check_slot(self.next_roster, index, depot)
        self.change = DepotChange(index, depot, self.sequence, 0)

    def _remove_depot(self, action: RemoveDepot) -> None:
        if self.change:
            joining = self.change.joining_depot
            require(joining and joining.name == action.name, "a depot change is pending")
            self.change = None
            return
        indexes = {self.next_roster[index].name: index for index in list_members(self.next_roster)}
        require(action.name in indexes, f"no depot has the name {action.name!r}")
        self._check_slot(self.next_roster, indexes[action.name], VACANT)
        fault_counts = {count_tolerated_faults(self.depot_count - step) for step in (0, 1)}
        require(len(fault_counts) == 1 or action.lower_fault_tolerance, "the removal lowers f")
        self.change = DepotChange(indexes[action.name], None, self.sequence, 0)

    def _set_delegate(self, key: bytes, swaps_per_day: int) -> None:
        check_range(swaps_per_day, 0, MAX_UNITS_PER_PROPOSAL, "swaps_per_day")
        if key not in self.delegates:
            require(key != ZERO and swaps_per_day > 0, "a new delegate has a zero key or limit")
            check_range(len(self.delegates) + 1, 1, MAX_DELEGATE_COUNT, "the delegate count")
            self.delegates[key] = Delegate(key, 0, 0, 0, 0, 0)
        self.delegates[key] = replace(self.delegates[key], next_swaps_per_day=swaps_per_day)

    def _swap_unit(self, swap: SwapUnit, day: int, state: State) -> None:
        delegate = self.delegates[swap.delegate]
        swap_count = delegate.swap_count + 1 if day == delegate.day else 1
        check_range(swap_count, 0, delegate.swaps_per_day, "the delegate's swap_count")
        self.delegates[swap.delegate] = replace(delegate, day=day, swap_count=swap_count)
        self._revoke_units((swap.old_key,))
        require(swap.new_key not in self.next_revoked, f"unit {swap.new_key.hex()} is revoked")
        require(swap.new_key not in self.waiting, f"unit {swap.new_key.hex()} is waiting")
        self._enroll_units((Unit(swap.new_key, self.next_revoked[swap.old_key].name),))
        if state.version > 2:
            unit = self.next_active.pop(swap.new_key)
            round_count = count_tolerated_faults(self.depot_count) + (16 if state.window else 1)
            self.waiting[unit.key] = WaitingUnit(unit, round_count)
            check_range(len(self.waiting), 1, MAX_UNITS_PER_PROPOSAL, "the waiting unit count")

    def _set_endpoints(self, index: int, endpoints: Endpoints) -> None:
        check_endpoints(endpoints)
        self.endpoint_changes[index] += 1
        check_range(
            self.endpoint_changes[index], 1, MAX_ENDPOINT_CHANGES, "the endpoint change count"
        )
        self.roster[index] = replace(self.roster[index], endpoints=endpoints)
        if index not in self.replaced_depots:
            self.next_roster[index] = self.roster[index]
