"""The rules of protocol.md that a protocol version puts on proposals and configurations."""

from dataclasses import fields, replace
from typing import get_args

from fedledger_audit.codec import has_extension
from fedledger_audit.errors import require, require_equal
from fedledger_audit.genesis_records import ZERO, Config, Depot, Parameters, Schema
from fedledger_audit.merkle import hash_value
from fedledger_audit.proposal_records import (
    Action,
    AddTask,
    CancelReplacement,
    EnrollUnits,
    Proposal,
    RemoveDepot,
    ReplaceDepot,
    ReplaceModel,
    SetDelegate,
    SetEncoding,
    SetTaskStatus,
    SupportDepotChange,
    SwapUnit,
)
from fedledger_audit.validation import check_encoding_version
from fedledger_audit.vrf import check_key_strength

# The actions with the keys 1 to 13.
VERSION_1_ACTIONS = get_args(get_args(Action)[0])[:13]


def upgrade_config(config: Config) -> Config:
    """Returns the configuration with which a version 1 network enters version 2."""
    quarter, half = 0x3E800000, 0x3F000000
    parameters = replace(config.parameters, min_bound_ratio=quarter, coordinate_limit=half)
    return replace(config, parameters=parameters)


def hash_schema(schema: Schema) -> bytes:
    """Returns the hash by which a proposal names schema, which omits the encodings."""
    groups = tuple(replace(group, encoding="") for group in schema.groups)
    return hash_value(replace(schema, groups=groups))


def set_encoding(config: Config, action: SetEncoding) -> Config:
    groups = {group.name: group for group in config.schema.groups}
    require(action.group in groups, f"the schema has no group {action.group!r}")
    groups[action.group] = replace(groups[action.group], encoding=action.encoding)
    return replace(config, schema=replace(config.schema, groups=tuple(groups.values())))


def check_version_rules(proposal: Proposal, version: int) -> None:
    action = proposal.action
    require(proposal.version <= version, "the proposal's version is not in force")
    require(proposal.version > 3 or not proposal.expiry_time_ms, "an expiry time needs version 4")
    require(proposal.version > 3 or proposal.base_endpoints == ZERO, "the base needs version 4")
    has_task = proposal.task or isinstance(action, AddTask | SetTaskStatus)
    require(proposal.version > 4 or not has_task, "a task needs version 5")
    has_delay = proposal.delay_rounds or isinstance(action, CancelReplacement)
    require(proposal.version > 4 or not has_delay, "a delay needs version 5")
    changes_depots = isinstance(action, Depot | RemoveDepot | SupportDepotChange)
    require(proposal.version > 4 or not changes_depots, "a change of depots needs version 5")
    if proposal.base:
        check_encoding_version(proposal.base.parameters, proposal.version)
    if proposal.version == 1:
        is_version_1 = isinstance(action, VERSION_1_ACTIONS) and not has_extension(proposal)
        require(is_version_1, "the proposal needs version 2")
    if version > 1:
        has_base = isinstance(action, Parameters | ReplaceModel)
        require_equal(proposal.base is not None, has_base, "the presence of the proposal's base")
        for key in _list_authorized_keys(action):
            check_key_strength(key)


def _list_authorized_keys(action: Action) -> list[bytes]:
    match action:
        case EnrollUnits(units):
            return [unit.key for unit in units]
        case SwapUnit(new_key=key):
            return [key]
        case ReplaceDepot(depot=depot) | (Depot() as depot):
            return [depot.operator_key, depot.validator_key, depot.vrf_key, depot.store_key]
        case SetDelegate(key, swaps_per_day) if swaps_per_day > 0:
            return [key]
    return []


def merge_action(proposal: Proposal, current: Config) -> Action:
    """Returns the action with the current value of each parameter that equals its base."""
    action, base = proposal.action, proposal.base
    if base is None:
        return action
    proposed = action.config.parameters if isinstance(action, ReplaceModel) else action
    assert isinstance(proposed, Parameters)
    kept = {}
    for name in (field.name for field in fields(Parameters)):
        is_list = name == "l2_bounds"
        if is_list and isinstance(action, ReplaceModel):
            continue
        if getattr(proposed, name) == getattr(base.parameters, name):
            kept[name] = getattr(current.parameters, name)
        elif is_list:
            require_equal(base.schema, hash_schema(current.schema), f"the base schema of {name}")
    merged = replace(proposed, **kept)
    if isinstance(action, ReplaceModel):
        return replace(action, config=replace(action.config, parameters=merged))
    return merged
