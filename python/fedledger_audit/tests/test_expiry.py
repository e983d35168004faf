"""The expiry time that protocol version 4 adds to a proposal."""

from dataclasses import replace

import pytest

from conftest import GOLDEN_V4_DIRECTORY
from fedledger_audit.chain import start_chain
from fedledger_audit.codec import decode
from fedledger_audit.errors import VerificationError
from fedledger_audit.ledger_records import CommittedBlock
from fedledger_audit.proposal_records import HoldRelease, Proposal, SignedProposal
from fedledger_audit.reader import split_frames
from fedledger_audit.validation import parse_genesis_file
from fedledger_audit.versions import check_version_rules


@pytest.mark.parametrize("delay_ms", [0, 1])
def test_proposal_commits_until_its_expiry_time(delay_ms: int) -> None:
    chain = start_chain(parse_genesis_file((GOLDEN_V4_DIRECTORY / "genesis.json").read_bytes()))
    blocks = (
        decode(CommittedBlock, frame).block
        for path in GOLDEN_V4_DIRECTORY.glob("archive/v1/blocks/*/*")
        for frame in split_frames(path.read_bytes())
    )
    for block in sorted(blocks, key=lambda block: block.header.height):
        if block.entries and isinstance(signed := block.entries[0], SignedProposal):
            break
        chain.apply_block(block)
    assert isinstance(signed, SignedProposal)
    time_ms = signed.proposal.expiry_time_ms + delay_ms
    arguments = (signed, chain.network_id, chain.state.round.number, time_ms)
    if delay_ms == 0:
        chain.governor.authorize_proposal(*arguments)
    else:
        with pytest.raises(VerificationError, match="has expired"):
            chain.apply_block(replace(block, header=replace(block.header, time_ms=time_ms)))


@pytest.mark.parametrize("network_version", [3, 4])
def test_expiry_time_needs_version_4(network_version: int) -> None:
    proposal = Proposal(3, 1, 1, HoldRelease(True), expiry_time_ms=1)
    with pytest.raises(VerificationError, match="needs version 4"):
        check_version_rules(proposal, network_version)
