package modelcheck

import (
	"iter"
	"slices"
)

// ViewModel is one height with n - f honest validators, two blocks and any number of views. The f
// Byzantine validators sign everything and lead every view. An honest validator may act on any
// certificate that can exist, which covers every delay and timer.
//
// A vote depends only on the existence of certificates of its own and earlier views. Every run can
// therefore be reordered view by view, and a state needs only the votes of one view.
type ViewModel struct {
	ValidatorCount int
	// The other fields are seeded bugs. HasSmallQuorum certifies with 2f + 1 votes.
	CanCommitAfterTimeout, CanIgnorePrepared, HasSmallQuorum bool
}

// maxHonestCount is n - f for 16 validators.
const maxHonestCount = 11

func countByzantine(validatorCount int) int { return (validatorCount - 1) / 3 }

func countHonest(validatorCount int) int { return validatorCount - countByzantine(validatorCount) }

// computeHonestQuorum returns the number of honest votes in a certificate that all Byzantine validators sign.
func computeHonestQuorum(validatorCount int, hasSmallQuorum bool) int {
	if hasSmallQuorum {
		return countByzantine(validatorCount) + 1
	}
	return countHonest(validatorCount) - countByzantine(validatorCount)
}

// voteSet holds one bit for each vote of a validator. The vote for block 1 follows that for block 0.
type voteSet uint8

const (
	prepareVote voteSet = 1 << 0
	commitVote  voteSet = 1 << 2
	timeoutVote voteSet = 1 << 4
	bothBlocks          = 0b11
)

var voteNames = [...]string{"prepare block 0", "prepare block 1", "commit block 0", "commit block 1", "time out"}

type viewState struct {
	// votes is sorted, because the validators are interchangeable.
	votes [maxHonestCount]voteSet
	// isJustified is true for a block if every view since its last prepare certificate, or since
	// the start, has a timeout certificate.
	isJustified, isCommitted [2]bool
}

func (m ViewModel) isCertified(s viewState, vote voteSet) bool {
	honestCount := 0
	for _, signed := range s.votes {
		if signed&vote != 0 {
			honestCount++
		}
	}
	return honestCount >= computeHonestQuorum(m.ValidatorCount, m.HasSmallQuorum)
}

func (m ViewModel) enterNextView(s viewState) (next viewState) {
	for block := range 2 {
		next.isJustified[block] = m.isCertified(s, prepareVote<<block) || s.isJustified[block] && m.isCertified(s, timeoutVote)
		next.isCommitted[block] = s.isCommitted[block] || m.isCertified(s, commitVote<<block)
	}
	return next
}

// listAllowedVotes returns the votes that a validator may add to signed.
func (m ViewModel) listAllowedVotes(state viewState, signed voteSet) (allowed voteSet) {
	if signed&(commitVote*bothBlocks) == 0 {
		allowed = timeoutVote
	}
	for block := range 2 {
		if signed&(prepareVote*bothBlocks) == 0 && (state.isJustified[block] || m.CanIgnorePrepared) {
			allowed |= prepareVote << block
		}
		if (signed&timeoutVote == 0 || m.CanCommitAfterTimeout) && m.isCertified(state, prepareVote<<block) {
			allowed |= commitVote << block
		}
	}
	return allowed
}

func (m ViewModel) listSteps(state viewState) iter.Seq2[string, viewState] {
	return func(yield func(string, viewState) bool) {
		honestCount := countHonest(m.ValidatorCount)
		for index, signed := range state.votes[:honestCount] {
			if index > 0 && signed == state.votes[index-1] {
				continue
			}
			allowed := m.listAllowedVotes(state, signed)
			for bitIndex, voteName := range voteNames {
				next := state
				next.votes[index] |= allowed & (1 << bitIndex)
				if slices.Sort(next.votes[:honestCount]); !yield(voteName, next) {
					return
				}
			}
		}
		yield("enter next view", m.enterNextView(state))
	}
}

// FindFork searches for commit certificates of both blocks.
func (m ViewModel) FindFork() Result {
	return searchStates(viewState{isJustified: [2]bool{true, true}}, m.listSteps, func(state viewState) bool {
		return state.isCommitted[0] && state.isCommitted[1]
	})
}
