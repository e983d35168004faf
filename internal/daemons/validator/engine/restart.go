package engine

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

type restartState struct {
	record SigningRecord
	// hasDurableRecord is true if a restart would find a complete record.
	hasDurableRecord bool
	// freshHeight, unless 0, is a committed height that had no commit certificate when the
	// recovery or this start began. It awaits the second round of responses.
	freshHeight uint64
	// storedRecords holds the decoded Config.Records.
	storedRecords []*consensus.Message
	// commitRecords holds the unwritten result of encodeCommitRecords.
	commitRecords [][]byte
	// hasUnwrittenVote is true if Ready.Records holds a proposal or a vote.
	hasUnwrittenVote bool
	isFinished       bool
	// isPastEarlierVotes is true once every height at which the key can have voted before this start is committed.
	isPastEarlierVotes bool
}

func (e *Engine) getMode() Mode {
	if e.depotIndex < 0 {
		return ModeObserving
	}
	return e.getRestartMode()
}

// getRestartMode returns the mode of a member. A joining validator follows the restart rule before it is one, because
// the new committee may have no quorum without it, and a recovery needs a commit.
func (e *Engine) getRestartMode() Mode {
	switch {
	case !e.restart.record.IsComplete:
		if _, intactCount := e.countResponses(e.getHeight()); intactCount < e.getCommittee().GetQuorum() && !e.hasFreshHeight() {
			return ModeRecovering
		}
		return ModeAbstaining
	case !e.restart.isFinished:
		return ModeStarting
	case e.getHeight() < e.restart.record.AbstainThrough:
		return ModeAbstaining
	default:
		return ModeVoting
	}
}

// sendRestartRequests asks each validator until its response counts. A repeated request
// lets a peer correct a response that does not count. Validators that were silent or not
// yet known when voting began are still asked, because they may prove that the disk is old.
func (e *Engine) sendRestartRequests() {
	for depotIndex := range e.listOtherValidators().All() {
		source := e.findValidator(depotIndex)
		if source != nil && (source.restartResponse == nil || !e.restart.record.IsComplete && !source.restartResponse.HasIntactRecord) {
			e.sendMessage(source.Key, &Message{RestartRequest: new(e.config.Nonce)})
		}
	}
}

func (e *Engine) answerRestartRequest(source *peer, nonce Nonce) {
	response := &RestartResponse{
		Nonce:           nonce,
		Commit:          e.lastCommit,
		HasIntactRecord: e.hasIntactRecord(),
		Votes:           slices.Clone(source.votes),
	}
	if depotIndex, isMember := e.snapshot.Validators.Keys.FindDepot(source.Key); isMember {
		votes := e.instance.ListVotes(depotIndex)
		response.Votes = append(response.Votes, votes[max(len(votes)-maxEvidenceVotes/2, 0):]...)
	}
	e.sendResponse(source, &Message{RestartResponse: response})
	e.peers.hasStartingPeer = true
}

func (e *Engine) receiveRestartResponse(source *peer, response *RestartResponse) {
	if response.Nonce != e.config.Nonce || e.restart.isFinished && source.restartResponse != nil {
		return
	}
	if previous := source.restartResponse; previous != nil && e.now.Monotonic < source.ignoreEndTimes[KindRestartResponse] {
		return // Requests are a heartbeat interval apart, and each vote of a response costs a verification.
	} else if previous != nil {
		source.ignoreEndTimes[KindRestartResponse] = e.now.Monotonic + e.heartbeatInterval/2
	}
	source.restartResponse = response
	source.height = max(source.height, response.Commit.Vote.Height)
	votes := slices.Clone(response.Votes)
	for _, signed := range consensus.ExtractVotes(&response.Commit) {
		votes = append(votes, signed)
	}
	if e.restart.record.IsComplete && !e.restart.isPastEarlierVotes && slices.ContainsFunc(votes, e.isUnrecordedVote) {
		e.restart.isFinished, e.restart.freshHeight = false, 0 // The key may have voted above that height since.
		e.storeSigningRecord(SigningRecord{})
	}
}

// isUnrecordedVote reports whether signed proves that the disk is old. After voting has
// begun, a late response proves that only for heights that are not committed.
func (e *Engine) isUnrecordedVote(signed consensus.SignedVote) bool {
	coveredHeight := max(e.config.SigningRecord.AbstainThrough, e.restart.record.IncompleteThrough)
	if e.restart.isFinished {
		coveredHeight = max(coveredHeight, e.getHeight())
	}
	return signed.Vote.Height > coveredHeight && !e.isStoredVote(&signed.Vote) && !e.instance.HasSigned(&signed.Vote) &&
		e.verifier.IsVoteValid(e.config.Key.GetPublicKey(), &signed)
}

// countResponses counts the validators of the next height whose responses state at most
// maxHeight. A false height can therefore only delay that one response.
func (e *Engine) countResponses(maxHeight uint64) (responseCount, intactCount int) {
	for depotIndex := range e.listOtherValidators().All() {
		source := e.findValidator(depotIndex)
		if source == nil || source.restartResponse == nil || source.restartResponse.Commit.Vote.Height > maxHeight {
			continue
		}
		responseCount++
		if source.restartResponse.HasIntactRecord {
			intactCount++
		}
	}
	return responseCount, intactCount
}

// hasFreshHeight reports whether the recovery has found its height in the current epoch.
func (e *Engine) hasFreshHeight() bool {
	return e.restart.freshHeight > e.snapshot.Validators.ChangeHeight
}

// advanceStart ends the start once the validator has caught up with enough peers: four, or after
// a recovery five with intact records. It also confirms the result of advanceRecovery.
func (e *Engine) advanceStart() {
	state := &e.restart
	if state.isFinished && !e.hasFreshHeight() || e.peerIndex < 0 {
		return
	}
	responseCount, intactCount := e.countResponses(e.getHeight())
	if e.hasFreshHeight() && intactCount >= e.getCommittee().GetQuorum() {
		if !state.record.IsComplete {
			e.storeSigningRecord(SigningRecord{IsComplete: true, IncompleteThrough: state.freshHeight, AbstainThrough: e.getHeight()})
		}
		state.freshHeight, state.isPastEarlierVotes = 0, true
	}
	state.isFinished = state.isFinished || state.record.IsComplete && responseCount >= e.getCommittee().GetQuorum()-1
}

// advanceRecovery runs before the block of the next height is applied. It looks for a height that
// had no commit certificate when the recovery began, because the key cannot have voted above it.
//
// The signers of a certificate had stored the parent block, and they share an honest validator
// with any five responders of the same set. So five responses below the parent's height prove
// that no certificate existed. Responses of any other set prove nothing about this height.
//
// A retired key that leaks between two of those responses would be a third false one. A second
// round of requests therefore confirms that the set was still in force after the last of them.
//
// For a validator that votes, the same height ends the search for evidence of an old disk. A later
// unrecorded vote shows that someone else has the key, against which a recovery would not protect.
func (e *Engine) advanceRecovery() {
	parentHeight := e.getHeight()
	if e.restart.isPastEarlierVotes || e.hasFreshHeight() || parentHeight == 0 || e.restart.record.IsComplete && !e.restart.isFinished {
		return
	}
	if _, intactCount := e.countResponses(parentHeight - 1); intactCount < e.getCommittee().GetQuorum() {
		return
	}
	nextNonce := protocol.HashBytes(e.config.Nonce[:])
	e.restart.freshHeight, e.config.Nonce = parentHeight+1, Nonce(nextNonce[:])
	for _, source := range e.peers.list {
		source.restartResponse = nil
	}
	e.sendRestartRequests()
}
