package engine

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// SigningRecord tells whether the stored consensus records account for everything that
// a key has signed. The zero value describes a lost disk.
type SigningRecord struct {
	_ struct{} `cbor:",toarray"`
	// IsComplete is true if the records hold every vote above IncompleteThrough.
	IsComplete        bool
	IncompleteThrough uint64
	// AbstainThrough is the last height at which the key must not vote.
	AbstainThrough uint64
}

type restartState struct {
	record SigningRecord
	// startHeight is the height of the disk at the start, and startInstance holds the
	// votes that the disk had for the height after it. Both are unused once isFinished.
	startHeight   uint64
	startInstance *consensus.Instance
	isFinished    bool
}

func (e *Engine) getMode() Mode {
	switch {
	case e.depotIndex < 0:
		return ModeObserving
	case !e.restart.record.IsComplete:
		return ModeRecovering
	case !e.restart.isFinished:
		return ModeStarting
	case e.getHeight() < e.restart.record.AbstainThrough:
		return ModeAbstaining
	default:
		return ModeVoting
	}
}

// sendRestartRequests asks each validator until its response counts. A repeated request
// lets a peer correct a response that does not count.
func (e *Engine) sendRestartRequests() {
	if e.restart.isFinished {
		return
	}
	for depotIndex := range e.listOtherValidators().All() {
		source := e.findValidator(depotIndex)
		if source != nil && (source.restartResponse == nil || !e.restart.record.IsComplete && !source.restartResponse.HasIntactRecord) {
			e.sendMessage(source.Key, &Message{RestartRequest: &e.config.Nonce})
		}
	}
}

func (e *Engine) answerRestartRequest(source *peer, nonce Nonce) {
	record := &e.restart.record
	response := &RestartResponse{
		Nonce:           nonce,
		Commit:          e.lastCommit,
		HasIntactRecord: record.IsComplete && e.getHeight() >= record.AbstainThrough,
		Votes:           slices.Clone(source.votes),
	}
	if depotIndex, isMember := e.snapshot.Validators.Keys.FindDepot(source.Key); isMember {
		votes := e.instance.ListVotes(depotIndex)
		response.Votes = append(response.Votes, votes[max(len(votes)-maxEvidenceVotes/2, 0):]...)
	}
	e.sendMessage(source.Key, &Message{RestartResponse: response})
}

func (e *Engine) receiveRestartResponse(source *peer, response *RestartResponse) {
	if response.Nonce != e.config.Nonce || e.restart.isFinished && source.restartResponse != nil {
		return
	}
	source.restartResponse = response
	source.height = max(source.height, response.Commit.Vote.Height)
	votes := slices.Clone(response.Votes)
	for _, signed := range consensus.ExtractVotes(&response.Commit) {
		votes = append(votes, signed)
	}
	if e.restart.record.IsComplete && slices.ContainsFunc(votes, e.isUnrecordedVote) {
		e.restart.isFinished = false
		e.storeSigningRecord(SigningRecord{})
	}
}

// isUnrecordedVote reports whether signed proves that the disk is old. After voting has
// begun, a late response proves that only for heights that are not committed.
func (e *Engine) isUnrecordedVote(signed consensus.SignedVote) bool {
	height, instance := e.restart.startHeight, e.restart.startInstance
	if e.restart.isFinished {
		height, instance = e.getHeight(), e.instance
	}
	return signed.Vote.Height > max(height, e.restart.record.IncompleteThrough) && !instance.HasSigned(&signed.Vote) &&
		e.verifier.IsVoteValid(e.config.Key.GetPublicKey(), &signed)
}

// advanceRestart ends the start once enough responses count. A response counts when this
// validator has reached its height, so a false height can only delay that one response.
func (e *Engine) advanceRestart() {
	if e.restart.isFinished || e.depotIndex < 0 {
		return
	}
	responseCount, intactCount, maxHeight := 0, 0, uint64(0)
	for depotIndex := range e.listOtherValidators().All() {
		source := e.findValidator(depotIndex)
		if source == nil || source.restartResponse == nil || source.restartResponse.Commit.Vote.Height > e.getHeight() {
			continue
		}
		responseCount++
		if source.restartResponse.HasIntactRecord {
			intactCount++
			maxHeight = max(maxHeight, source.restartResponse.Commit.Vote.Height)
		}
	}
	switch {
	case e.restart.record.IsComplete && responseCount >= protocol.Quorum-1:
	case intactCount >= protocol.Quorum:
		// A vote at height H follows a commit certificate of H-1, whose signers had all
		// stored H-2. One of the five responses comes from an honest one of those signers.
		lastHeight := maxHeight + abstentionHeights
		e.storeSigningRecord(SigningRecord{IsComplete: true, IncompleteThrough: lastHeight, AbstainThrough: lastHeight})
	default:
		return
	}
	e.restart.isFinished, e.restart.startInstance = true, nil
}

func (e *Engine) storeSigningRecord(record SigningRecord) {
	e.restart.record, e.ready.SigningRecord = record, &record
}
