"""The signed log: checkpoints, validator changes, header proofs and commit certificates."""

import base64

from fedledger_audit.codec import encode
from fedledger_audit.errors import require, require_equal
from fedledger_audit.genesis_records import MultiSignature, ValidatorSet
from fedledger_audit.ledger_records import (
    Checkpoint,
    CommittedBlock,
    Entry,
    Head,
    Header,
    HeaderProof,
    SignedCheckpoint,
    Transition,
    VoteCertificate,
)
from fedledger_audit.merkle import (
    compute_proven_root,
    compute_root,
    hash_header,
    hash_leaf,
    hash_value,
)
from fedledger_audit.signatures import build_message, compute_quorum, verify_multi_signature
from fedledger_audit.slots import count_keys
from fedledger_audit.validation import check_range

COMMIT_VOTE = 3
ZERO_CHECKPOINT = SignedCheckpoint(Checkpoint(0, bytes(32)), MultiSignature(0, ()))
MAX_LOG_SIZE = 1 << 48
MAX_ENTRY_COUNT = 2048
MAX_ENTRIES_SIZE = 2_097_152


def verify_header_proof(proof: HeaderProof, checkpoint: Checkpoint, height: int) -> None:
    require_equal(proof.header.height, height, "the height of the proven header")
    root = compute_proven_root(hash_header(proof.header), height, checkpoint.size, proof.proof)
    require_equal(root, checkpoint.root, f"the log root that the proof of block {height} gives")
    require_equal(hash_value(proof.state), proof.header.state, "the hash of the proven state")


class Log:
    """The validator sets that a reader knows, by epoch. The value is immutable."""

    def __init__(self, network_id: bytes, validator_sets: tuple[ValidatorSet, ...]) -> None:
        self.network_id = network_id
        self.validator_sets = validator_sets

    def get_validators(self, height: int) -> ValidatorSet:
        """Returns the set that certifies the block at height."""
        earlier_sets = (s for s in reversed(self.validator_sets) if s.change_height < height)
        return next(earlier_sets, self.validator_sets[0])

    def apply_transition(self, transition: Transition) -> "Log":
        last, validators = self.validator_sets[-1], transition.validators
        height = transition.head.last.header.height
        require_equal(validators.epoch, last.epoch + 1, "the epoch of the transition")
        require_equal(validators.change_height, height, "the change_height of the transition")
        require(height > last.change_height, "the transition precedes that of the previous epoch")
        log = Log(self.network_id, (*self.validator_sets, validators))
        if transition.commit is None:
            log.verify_head(transition.head)
            return log
        proof = transition.head.last
        require(
            transition.head.checkpoint == ZERO_CHECKPOINT and not proof.proof,
            "the transition has a commit certificate, and also a checkpoint or an inclusion proof",
        )
        log._verify_commit(proof.header, transition.commit)
        require_equal(hash_value(proof.state), proof.header.state, "the hash of the proven state")
        return log

    def verify_head(self, head: Head) -> None:
        checkpoint = head.checkpoint.checkpoint
        check_range(checkpoint.size, 1, MAX_LOG_SIZE, "the size of the checkpoint")
        root = base64.b64encode(checkpoint.root).decode()
        body = f"fedledger/log/{self.network_id.hex()}\n{checkpoint.size}\n{root}\n".encode()
        keys = self.get_validators(checkpoint.size - 1).keys
        quorum = compute_quorum(count_keys(keys))
        verify_multi_signature(keys, body, head.checkpoint.signatures, quorum, "the checkpoint")
        verify_header_proof(head.last, checkpoint, checkpoint.size - 1)
        self._check_validators(head.last.header)

    def _verify_commit(self, header: Header, certificate: VoteCertificate) -> None:
        vote = certificate.vote
        subject = f"the commit certificate of block {header.height}"
        message = build_message("vote", self.network_id, vote)
        keys = self.get_validators(header.height).keys
        verify_multi_signature(
            keys, message, certificate.signatures, compute_quorum(count_keys(keys)), subject
        )
        require_equal(vote.type, COMMIT_VOTE, f"the vote type of {subject}")
        require_equal(vote.height, header.height, f"the height of {subject}")
        require_equal(vote.block, hash_header(header), f"the block hash of {subject}")
        self._check_validators(header)

    def verify_block(self, committed: CommittedBlock) -> None:
        """Verifies that a quorum committed the header, and that the entries belong to it."""
        header = committed.block.header
        self._verify_commit(header, committed.certificate)
        encodings = [encode(entry, Entry) for entry in committed.block.entries]
        check_range(len(encodings), 0, MAX_ENTRY_COUNT, "the entry count")
        check_range(sum(map(len, encodings)), 0, MAX_ENTRIES_SIZE, "the size of the entries")
        require_equal(header.entry_count, len(encodings), "header.entry_count")
        root = compute_root([hash_leaf(encoding) for encoding in encodings])
        require_equal(header.entries_root, root, "header.entries_root")

    def _check_validators(self, header: Header) -> None:
        validators = self.get_validators(header.height + 1)
        require_equal(header.epoch, validators.epoch, "header.epoch")
        require_equal(header.validators, hash_value(validators), "header.validators")
