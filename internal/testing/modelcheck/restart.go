package modelcheck

import (
	"bytes"
	"iter"
	"slices"
)

// Rule selects the restart rule. All but RuleCurrent are seeded bugs.
type Rule int

// Rules.
const (
	RuleCurrent Rule = iota
	// RuleFixedAbstention is the rule of release 0.1: abstain through the responses' height plus 2.
	RuleFixedAbstention
	// RuleSnapshotQuorum counts the responses of the validator set with which the process started.
	RuleSnapshotQuorum
	// RuleShortAbstention counts responses at the height of the parent block too.
	RuleShortAbstention
	// RuleNoConfirmation omits the second round of responses.
	RuleNoConfirmation
	// RuleRebuiltResponds lets a validator respond as intact while its ledger is below its votes.
	RuleRebuiltResponds
	// RuleSmallQuorum counts 2f + 1 validators as a quorum.
	RuleSmallQuorum
)

// RestartModel is a chain with ValidatorCount validators. A height has one vote per key,
// which stands for all its votes in ViewModel. Byzantine validators sign both blocks of each height
// and respond with height 0.
//
// Below a first fork or double vote, a vote for a block that is never certified only restricts its
// signer. The second block therefore exists only at LastHeight, and a test tries each LastHeight.
type RestartModel struct {
	Rule           Rule
	ValidatorCount int
	LastHeight     uint8
	// Changes is in ascending order of height, and has at most 2 elements.
	Changes []KeyChange
	// LostDiskCount is at most maxLostDiskCount.
	LostDiskCount uint8
	// CanRestoreBackup lets one key start from an older disk whose vote log looks complete. It votes at once,
	// and uses the steps of a recovery to decide from when it ignores evidence of forgotten votes. Such a key
	// is a fault to the recoveries of others, so LostDiskCount must be 0.
	CanRestoreBackup bool
	// LedgerReplacementCount limits how often a ledger is replaced, as by a rebuild or a snapshot,
	// with one that ends at any certified height.
	LedgerReplacementCount uint8
	// CanLeakKey lets the first retired key send false responses, once every honest key has recorded
	// its retirement.
	CanLeakKey bool
}

// KeyChange replaces the key of an honest depot with the block at Height.
type KeyChange struct {
	Height     uint8
	DepotIndex int
}

const (
	maxLostDiskCount = 3
	maxKeyCount      = maxHonestCount + 1
)

// key is the state of an honest key, indexed by the constants below. Booleans are 0 or 1.
type key [keyResponses + maxLostDiskCount]uint8

const (
	// The key signs the heights from keyFirstHeight through keyLastHeight.
	keyFirstHeight = iota
	keyLastHeight
	keyLedgerHeight
	// keyAbstainThrough and keyHasVoted, for the height after it, are the vote log.
	keyAbstainThrough
	keyHasVoted
	// keyRecovery is the number, from 1, of the disk loss from which the key recovers, or 0.
	keyRecovery
	keyFreshHeight
	// keyStartHeight is the height of the last snapshot. Only RuleSnapshotQuorum sets it.
	keyStartHeight
	// The remaining fields describe the past, so no disk loss clears them. keyHasPendingVote is a
	// vote at the lowest height without a certificate, and keyLastVotes has one bit for each
	// block of RestartModel.LastHeight.
	keyHasPendingVote
	keyLastVotes
	keyHasRecordedChange
	keyIsLeaked
	// keyEvidence is one of the constants below, and keyForgottenHeight the last height of the vote log
	// that a restore has replaced.
	keyEvidence
	keyForgottenHeight
	// keyResponses holds, for each disk loss, 1 + the lowest height that the key can have stated
	// in the current round of requests, or 0. Each step that reads a response may also lack it.
	keyResponses
)

// What a restored key does about a peer's evidence of a vote that its log lacks.
const (
	evidenceHeeded = iota + 1
	evidenceIgnored
	// evidenceIgnoredEarly means that the key may still vote at the height of a forgotten vote.
	evidenceIgnoredEarly
)

// chainState is a state of RestartModel. No field names a key by its index, so keys is sorted.
type chainState struct {
	keys [maxKeyCount]key
	// certifiedHeight stays below RestartModel.LastHeight.
	certifiedHeight                       uint8
	lostDiskCount, ledgerReplacementCount uint8
}

func (k *key) isSigner(height uint8) bool {
	return k[keyFirstHeight] <= height && height <= k[keyLastHeight]
}

func (k *key) isIntact() bool {
	return (k[keyRecovery] == 0 || k[keyEvidence] == evidenceHeeded) && k[keyLedgerHeight] >= k[keyAbstainThrough]
}

func (m *RestartModel) getKeyCount() int { return countHonest(m.ValidatorCount) + len(m.Changes) }

// hasQuorum reports whether the selected honest keys and the Byzantine ones are a quorum.
func (m *RestartModel) hasQuorum(s *chainState, isSelected func(*key) bool) bool {
	honestCount := 0
	for index := range m.getKeyCount() {
		if isSelected(&s.keys[index]) {
			honestCount++
		}
	}
	return honestCount >= computeHonestQuorum(m.ValidatorCount, m.Rule == RuleSmallQuorum)
}

// hasResponses reports whether a quorum of the signers of height has stated at most maxHeight to k.
func (m *RestartModel) hasResponses(s *chainState, k *key, height, maxHeight uint8) bool {
	return m.hasQuorum(s, func(peer *key) bool {
		response := peer[keyResponses+k[keyRecovery]-1]
		return peer.isSigner(height) && (peer[keyIsLeaked] == 1 || response > 0 && response-1 <= maxHeight)
	})
}

func (s *chainState) clearResponses(k *key) {
	for index := 0; index < maxKeyCount && k[keyRecovery] > 0; index++ {
		s.keys[index][keyResponses+k[keyRecovery]-1] = 0
	}
}

func (s *chainState) finishRecovery(k *key, abstainThrough uint8) {
	s.clearResponses(k)
	k[keyRecovery], k[keyFreshHeight] = 0, 0
	switch {
	case k[keyEvidence] != evidenceHeeded:
		k[keyAbstainThrough] = abstainThrough
	case k[keyForgottenHeight] > abstainThrough:
		k[keyEvidence] = evidenceIgnoredEarly
	default:
		k[keyEvidence], k[keyForgottenHeight] = evidenceIgnored, 0
	}
}

// The methods below are the steps of a key k of s. One that is not enabled changes nothing.

func (m *RestartModel) castVote(s *chainState, k *key, block uint8) {
	height := k[keyLedgerHeight] + 1
	if !k.isIntact() || !k.isSigner(height) || k[keyHasVoted] == 1 && k[keyAbstainThrough] == height-1 {
		return
	}
	k[keyAbstainThrough], k[keyHasVoted] = height-1, 1
	if height == m.LastHeight {
		if k[keyLastVotes] != 0 {
			k[keyLastVotes] = bothBlocks
		}
		k[keyLastVotes] |= 1 << block
	} else if height > s.certifiedHeight {
		k[keyHasPendingVote] = 1
	}
	if m.hasQuorum(s, func(voter *key) bool { return voter[keyHasPendingVote] == 1 }) {
		s.certifiedHeight++
		for index := range s.keys {
			s.keys[index][keyHasPendingVote] = 0
		}
	}
}

func (m *RestartModel) applyBlock(s *chainState, k *key, hasReceivedResponses uint8) {
	height := k[keyLedgerHeight] + 1
	if height > min(s.certifiedHeight, k[keyLastHeight]) {
		return
	}
	quorumHeight, distance := height, uint8(2)
	switch m.Rule {
	case RuleSnapshotQuorum:
		quorumHeight = k[keyStartHeight] + 1
	case RuleShortAbstention:
		distance = 1
	}
	if hasReceivedResponses == 1 && k[keyRecovery] > 0 && k[keyFreshHeight] == 0 && height >= distance && m.hasResponses(s, k, quorumHeight, height-distance) {
		k[keyFreshHeight] = height
		if s.clearResponses(k); m.Rule == RuleNoConfirmation {
			s.finishRecovery(k, height)
		}
	}
	k[keyLedgerHeight] = height
	if slices.ContainsFunc(m.Changes, func(change KeyChange) bool { return change.Height == height }) {
		if k[keyFreshHeight] = 0; k.isIntact() && k[keyAbstainThrough] < height {
			k[keyAbstainThrough], k[keyHasVoted] = height, 0
		}
	}
}

func (m *RestartModel) endRecovery(s *chainState, k *key, maxHeight uint8) {
	switch {
	case k[keyRecovery] == 0 || maxHeight > k[keyLedgerHeight] || !m.hasResponses(s, k, k[keyLedgerHeight]+1, maxHeight):
	case m.Rule == RuleFixedAbstention:
		s.finishRecovery(k, maxHeight+2)
	case k[keyFreshHeight] > 0:
		s.finishRecovery(k, k[keyFreshHeight])
	}
}

func (m *RestartModel) loseDisk(s *chainState, k *key, _ uint8) {
	if s.lostDiskCount < m.LostDiskCount {
		s.lostDiskCount++
		s.clearResponses(k)
		clear(k[keyLedgerHeight:keyHasPendingVote])
		k[keyRecovery] = s.lostDiskCount
	}
}

func (m *RestartModel) restoreBackup(s *chainState, k *key, height uint8) {
	if m.CanRestoreBackup && s.lostDiskCount == 0 && height <= k[keyLedgerHeight] {
		s.lostDiskCount++
		k[keyRecovery], k[keyEvidence], k[keyForgottenHeight] = s.lostDiskCount, evidenceHeeded, k[keyAbstainThrough]+k[keyHasVoted]
		k[keyLedgerHeight], k[keyAbstainThrough], k[keyHasVoted] = height, min(k[keyAbstainThrough], height), 0
	}
}

func (m *RestartModel) replaceLedger(s *chainState, k *key, height uint8) {
	if s.ledgerReplacementCount == m.LedgerReplacementCount || height > s.certifiedHeight {
		return
	}
	s.ledgerReplacementCount++
	s.clearResponses(k) // The engine starts again, with a new nonce.
	if k[keyLedgerHeight], k[keyFreshHeight] = height, 0; m.Rule == RuleSnapshotQuorum {
		k[keyStartHeight] = height
	}
}

func (m *RestartModel) leakKey(s *chainState, k *key, _ uint8) {
	if m.CanLeakKey && k[keyLastHeight] == m.Changes[0].Height &&
		!slices.ContainsFunc(s.keys[:m.getKeyCount()], func(peer key) bool { return peer[keyHasRecordedChange] == 0 || peer[keyIsLeaked] == 1 }) {
		k[keyIsLeaked] = 1
	}
}

// recordResponses lets every intact key respond to every current request.
func (m *RestartModel) recordResponses(s *chainState) {
	keys := s.keys[:m.getKeyCount()]
	for _, requester := range keys {
		for index := 0; index < len(keys) && requester[keyRecovery] > 0; index++ {
			k := &keys[index]
			response := &k[keyResponses+requester[keyRecovery]-1]
			if k[keyRecovery] == 0 && (k.isIntact() || m.Rule == RuleRebuiltResponds) && (*response == 0 || *response > k[keyLedgerHeight]) {
				*response = k[keyLedgerHeight] + 1
			}
		}
	}
}

// listSteps lets the first vote of a key at LastHeight choose among blockCount blocks.
func (m *RestartModel) listSteps(state chainState, blockCount uint8) iter.Seq2[string, chainState] {
	steps := [...]struct {
		name string
		// apply runs with each argument below argumentCount.
		apply         func(*RestartModel, *chainState, *key, uint8)
		argumentCount uint8
	}{
		{"vote", (*RestartModel).castVote, blockCount},
		{"apply block", (*RestartModel).applyBlock, 2},
		{"end recovery", (*RestartModel).endRecovery, m.LastHeight},
		{"lose disk", (*RestartModel).loseDisk, 1},
		{"restore backup", (*RestartModel).restoreBackup, m.LastHeight},
		{"replace ledger", (*RestartModel).replaceLedger, m.LastHeight},
		{"leak key", (*RestartModel).leakKey, 1},
	}
	return func(yield func(string, chainState) bool) {
		next := new(chainState)
		for index := range m.getKeyCount() {
			for _, step := range steps {
				for argument := uint8(0); argument < step.argumentCount && state.keys[index][keyIsLeaked] == 0; argument++ {
					*next = state
					k := &next.keys[index]
					if step.apply(m, next, k, argument); *next == state {
						continue
					}
					if m.CanLeakKey && k[keyAbstainThrough] >= m.Changes[0].Height {
						k[keyHasRecordedChange] = 1
					}
					m.recordResponses(next)
					slices.SortFunc(next.keys[:m.getKeyCount()], func(a, b key) int { return bytes.Compare(a[:], b[:]) })
					if !yield(step.name, *next) {
						return
					}
				}
			}
		}
	}
}

func (m *RestartModel) buildInitialState() (state chainState) {
	var keyIndexes []int // By depot.
	for index := range m.getKeyCount() {
		state.keys[index] = key{keyFirstHeight: 1, keyLastHeight: m.LastHeight}
		keyIndexes = append(keyIndexes, index)
	}
	for changeIndex, change := range m.Changes {
		successorIndex := m.getKeyCount() - len(m.Changes) + changeIndex
		state.keys[keyIndexes[change.DepotIndex]][keyLastHeight] = change.Height
		state.keys[successorIndex][keyFirstHeight], keyIndexes[change.DepotIndex] = change.Height+1, successorIndex
	}
	return state
}

// FindFork searches for certificates of both blocks of LastHeight.
func (m *RestartModel) FindFork() Result {
	listSteps := func(state chainState) iter.Seq2[string, chainState] { return m.listSteps(state, 2) }
	return searchStates(m.buildInitialState(), listSteps, func(state chainState) bool {
		return m.hasQuorum(&state, func(k *key) bool { return k[keyLastVotes]&1 != 0 }) &&
			m.hasQuorum(&state, func(k *key) bool { return k[keyLastVotes]&2 != 0 })
	})
}

// FindDoubleVote searches for an honest key that signs both blocks of LastHeight. Every fork has one,
// and no step depends on which block a key signs first.
func (m *RestartModel) FindDoubleVote() Result {
	listSteps := func(state chainState) iter.Seq2[string, chainState] { return m.listSteps(state, 1) }
	return searchStates(m.buildInitialState(), listSteps, func(state chainState) bool {
		return slices.ContainsFunc(state.keys[:], func(k key) bool { return k[keyLastVotes] == bothBlocks })
	})
}

// FindIgnoredEvidence searches for a restored key that has begun to ignore evidence of forgotten votes. With
// isEarly, it must also be able to repeat one of those votes.
func (m *RestartModel) FindIgnoredEvidence(isEarly bool) Result {
	listSteps := func(state chainState) iter.Seq2[string, chainState] { return m.listSteps(state, 1) }
	return searchStates(m.buildInitialState(), listSteps, func(state chainState) bool {
		return slices.ContainsFunc(state.keys[:], func(k key) bool {
			return k[keyEvidence] == evidenceIgnoredEarly || !isEarly && k[keyEvidence] == evidenceIgnored
		})
	})
}
