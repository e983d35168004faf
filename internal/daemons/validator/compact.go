package validator

import (
	"bytes"
	"math/big"
	"slices"

	"github.com/ciderlane/fedledger/internal/daemons/validator/engine"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// Stores submit each update to all validators, so a large proposal names most of them by their hashes. A peer that
// lacks some asks once, and gets the proposal again with those. The engine sees only whole proposals, whose header
// authenticates the entries. journal/burst-consensus.md has the measurements.

// Like fragmentMarker, these start no CBOR value. compactMarker precedes an encoded compactProposal.
// missingMarker precedes a block hash and a big-endian integer, whose bit i is set if entry i is missing.
const (
	compactMarker = 0xfe
	missingMarker = 0xfd
)

type compactProposal struct {
	_ struct{} `cbor:",toarray"`
	// Proposal holds only the entries whose element of Hashes is zero, in order.
	Proposal consensus.Proposal
	Hashes   []protocol.Hash
}

// hashedProposal is an immutable proposal with the hash of each entry that a peer probably has.
type hashedProposal struct {
	*consensus.Proposal
	hashes []protocol.Hash
	// first is its message to a peer that has asked for no entry.
	first *outgoingMessage
}

// hashProposal returns nil unless message is a proposal that is worth compacting.
func (v *Validator) hashProposal(message *engine.Message) *hashedProposal {
	if message.GetKind() != engine.KindProposal || len(message.Consensus.Proposal.Block.Entries) < minCompactEntries {
		return nil
	} else if hashed := v.hashedProposal.Load(); hashed != nil && hashed.Proposal == message.Consensus.Proposal {
		return hashed
	}
	entries := message.Consensus.Proposal.Block.Entries
	hashed := &hashedProposal{Proposal: message.Consensus.Proposal, hashes: make([]protocol.Hash, len(entries))}
	for index := range entries[:len(entries)-newestEntryCount] {
		if entries[index].Update != nil {
			hashed.hashes[index] = protocol.HashValue(&entries[index])
		}
	}
	hashed.first = hashed.buildMessage(new(big.Int))
	v.hashedProposal.Store(hashed)
	return hashed
}

func (p *hashedProposal) buildMessage(missing *big.Int) *outgoingMessage {
	compact := compactProposal{Proposal: *p.Proposal, Hashes: slices.Clone(p.hashes)}
	compact.Proposal.Block.Entries = nil
	for index, entry := range p.Block.Entries {
		if missing.Bit(index) == 1 || p.hashes[index] == (protocol.Hash{}) {
			compact.Proposal.Block.Entries = append(compact.Proposal.Block.Entries, entry)
			compact.Hashes[index] = protocol.Hash{}
		}
	}
	outgoing := newOutgoingData(engine.KindProposal, append([]byte{compactMarker}, protocol.Encode(&compact)...))
	outgoing.vote, outgoing.lastHeight, outgoing.proposal = p.Signed.Vote, p.Signed.Vote.Height, p
	return outgoing
}

// expandProposal returns the valid message that data stands for, or else the request for its missing entries.
func expandProposal(data []byte, findUpdate func(protocol.Hash) *protocol.AvailabilityCertificate,
) (_ *engine.Message, request []byte, _ error) {
	compact, err := protocol.Decode[compactProposal](data)
	if err != nil {
		return nil, nil, err
	} else if len(compact.Hashes) > protocol.MaxBlockEntries {
		return nil, nil, protocol.Errorf(protocol.CodeTooLarge, "compact proposal has %d hashes, limit is %d",
			len(compact.Hashes), protocol.MaxBlockEntries)
	}
	proposal, missing := &compact.Proposal, new(big.Int)
	included := proposal.Block.Entries
	proposal.Block.Entries = make([]protocol.Entry, len(compact.Hashes))
	for index, hash := range compact.Hashes {
		entry := &proposal.Block.Entries[index]
		if hash == (protocol.Hash{}) && len(included) > 0 {
			*entry, included = included[0], included[1:]
		} else if entry.Update = findUpdate(hash); entry.Update == nil {
			missing.SetBit(missing, index, 1)
		}
	}
	if missing.Sign() != 0 {
		return nil, slices.Concat([]byte{missingMarker}, proposal.Signed.Vote.Block[:], missing.Bytes()), nil
	}
	message := &engine.Message{Consensus: &consensus.Message{Proposal: proposal}}
	return message, nil, message.Validate()
}

// decodeMessage returns no message for data that needs only an answer on the link.
func (v *Validator) decodeMessage(peerLink *link, data []byte) (message *engine.Message, err error) {
	queue := peerLink.outgoing.Load()
	switch data[0] {
	case missingMarker:
		if queue != nil {
			queue.supplyEntries(data[1:])
		}
	case compactMarker:
		var request []byte
		storeKeys := v.view.Load().snapshot.StoreKeys
		message, request, err = expandProposal(data[1:], func(hash protocol.Hash) *protocol.AvailabilityCertificate {
			peerLink.inputLimiter.addCost(minFrameCost) // That is about the size of the entry.
			return v.verifier.findUpdate(storeKeys, hash)
		})
		if request != nil && queue != nil {
			queue.enqueueMessage(newOutgoingData(engine.KindBlockRequest, request))
			queue.wakeWriter()
		}
	default:
		return engine.DecodeMessage(data)
	}
	return message, err
}

// supplyEntries answers one request per transmission of a proposal. The answer has the digest of that
// transmission, so a repetition waits for the transfer time of the answer.
func (q *sendQueue) supplyEntries(request []byte) {
	defer q.wakeWriter()
	q.mutex.Lock()
	proposal := q.sentProposal
	q.mutex.Unlock()
	if proposal == nil {
		return
	}
	missing, isSameBlock := bytes.CutPrefix(request, proposal.Signed.Vote.Block[:])
	if !isSameBlock {
		return
	}
	answer := proposal.buildMessage(new(big.Int).SetBytes(missing))
	answer.digest, answer.proposal = proposal.first.digest, nil
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sentProposal == proposal {
		q.sentProposal, q.slots[engine.KindProposal] = nil, bulkSlot{message: answer}
	}
}
