package modelcheck

import "iter"

// VoteLogModel is the file of votes, with a header that holds its synced size, under kills, power losses
// and damage. A size counts frames, and each frame holds one vote.
type VoteLogModel struct {
	// The fields are seeded bugs. CanSendBeforeHeaderSync is the behavior of release 0.3.0.
	CanSendBeforeHeaderSync, CanWriteHeaderBeforeFrameSync, CanOpenWithoutRewrite bool
}

const maxFrameCount = 4

const (
	phaseRunning = iota
	phaseStopped
	// phaseLost means that the log was found damaged, which is a lost disk in RestartModel.
	phaseLost
)

// logFile is the content of the file. Bit n of validFrames is set if frame n has its checksum.
type logFile struct {
	validFrames, syncedSize uint8
	isHeaderDamaged         bool
}

type logState struct {
	cached, durable logFile
	// size counts the frames that the running process knows, and sentCount those whose vote was ever sent.
	phase, size, sentCount uint8
	// syncedCount and confirmedCount are the frames that the process knows to be durable, and covered by a durable header.
	syncedCount, confirmedCount uint8
	hasDamage                   bool
}

// openLog is the start of the process.
func (m VoteLogModel) openLog(s logState) logState {
	for s.size = 0; s.cached.validFrames&(1<<s.size) != 0; {
		s.size++
	}
	if s.cached.isHeaderDamaged || s.size < s.cached.syncedSize {
		s.phase = phaseLost
		return s
	}
	s.phase, s.syncedCount, s.confirmedCount = phaseRunning, s.size, s.size // The engine repeats the votes that it finds.
	if !m.CanOpenWithoutRewrite {
		s.cached = logFile{validFrames: 1<<s.size - 1, syncedSize: s.size}
		s.durable = s.cached
	}
	return s
}

// addProcessSteps adds the steps of a running process. They may come in any order, which covers an fsync
// that confirms earlier frames while it syncs later ones.
func (m VoteLogModel) addProcessSteps(addStep func(name string, change func(*logState))) {
	addStep("write frame", func(s *logState) {
		if s.size < maxFrameCount {
			s.cached.validFrames |= 1 << s.size
			s.size++
		}
	})
	addStep("write header", func(s *logState) {
		if s.cached.syncedSize, s.cached.isHeaderDamaged = s.syncedCount, false; m.CanWriteHeaderBeforeFrameSync {
			s.cached.syncedSize = s.size
		}
	})
	addStep("sync", func(s *logState) {
		s.durable, s.syncedCount, s.confirmedCount = s.cached, s.size, max(s.confirmedCount, s.cached.syncedSize)
	})
	addStep("send votes", func(s *logState) {
		if s.sentCount = max(s.sentCount, s.confirmedCount); m.CanSendBeforeHeaderSync {
			s.sentCount = max(s.sentCount, s.cached.syncedSize)
		}
	})
}

func (m VoteLogModel) listSteps(state logState) iter.Seq2[string, logState] {
	return func(yield func(string, logState) bool) {
		var names []string
		var results []logState
		addStep := func(name string, change func(*logState)) {
			next := state
			change(&next)
			names, results = append(names, name), append(results, next)
		}
		if state.phase == phaseLost {
			return
		}
		if state.phase == phaseRunning {
			m.addProcessSteps(addStep)
		} else {
			addStep("start", func(s *logState) { *s = m.openLog(*s) })
		}
		addStep("kill", func(s *logState) { s.phase = phaseStopped })
		addStep("lose power", func(s *logState) { s.phase, s.cached = phaseStopped, s.durable })
		// The header fits one sector, which a disk writes whole. A torn frame is not valid.
		addStep("write header back", func(s *logState) {
			s.durable.syncedSize, s.durable.isHeaderDamaged = s.cached.syncedSize, s.cached.isHeaderDamaged
		})
		addStep("damage header", func(s *logState) { s.cached.isHeaderDamaged, s.durable.isHeaderDamaged, s.hasDamage = true, true, true })
		for frameIndex := range maxFrameCount {
			frame := uint8(1) << frameIndex
			addStep("write frame back", func(s *logState) { s.durable.validFrames |= s.cached.validFrames & frame })
			addStep("damage frame", func(s *logState) {
				s.cached.validFrames, s.durable.validFrames, s.hasDamage = s.cached.validFrames&^frame, s.durable.validFrames&^frame, true
			})
		}
		for index, name := range names {
			if !yield(name, results[index]) {
				return
			}
		}
	}
}

// FindForgottenVote searches for a running process that lacks a sent vote. RestartModel assumes that there is none.
func (m VoteLogModel) FindForgottenVote() Result {
	return searchStates(logState{}, m.listSteps, func(s logState) bool { return s.phase == phaseRunning && s.size < s.sentCount })
}

// FindFalseDamage searches for a log that counts as lost after kills and power losses alone. At three
// validators, that would stall the chain.
func (m VoteLogModel) FindFalseDamage() Result {
	return searchStates(logState{}, m.listSteps, func(s logState) bool { return s.phase == phaseLost && !s.hasDamage })
}
