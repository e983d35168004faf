package engine

import (
	"slices"
	"time"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/consensus"
	"github.com/ciderlane/fedledger/protocol"
)

// Peer is a validator with which messages are exchanged.
type Peer struct {
	Key     protocol.PublicKey
	Address string
	// RosterAddress, unless empty, is the roster's address of a bootstrap peer. Either may be outdated.
	RosterAddress string
}

// peer is the state kept for one Peer. Every field is bounded, and none is verified.
type peer struct {
	Peer
	lastMessageTime time.Duration
	heartbeat       Heartbeat
	// progressTime is that of the latest Transfer, and transferSize that of the largest at this height.
	progressTime time.Duration
	transferSize int
	// ignoreEndTimes holds the time until which messages of each kind are ignored.
	ignoreEndTimes [kindCount]time.Duration
	// height is the committed height that the peer claims.
	height uint64
	// votes holds the latest votes that the peer sent, as evidence for its restart.
	votes             []consensus.SignedVote
	futureMessages    []*consensus.Message
	futureCheckpoints []*protocol.SignedCheckpoint
	restartResponse   *RestartResponse

	// requestedHeight is the first height of an unanswered sync request, or 0.
	requestedHeight uint64
	// servedSize counts the block bytes sent. Each heartbeat subtracts syncBytesPerHeartbeat.
	servedSize int
	// The budgets are separate, so that a long sync does not delay the restart rule.
	blockBudget, responseBudget Budget
	// syncDuration is the time spent waiting for blocks from this peer.
	syncDuration time.Duration
	// hasFailedSync is true from an expired request until the peer supplies a new block.
	hasFailedSync bool
}

// appendBounded appends element and drops the oldest elements beyond maxLength.
func appendBounded[T any](queue []T, element T, maxLength int) []T {
	queue = append(queue, element)
	return slices.Delete(queue, 0, max(len(queue)-maxLength, 0))
}

func (p *peer) rememberVote(signed *consensus.SignedVote) {
	if !slices.Contains(p.votes, *signed) {
		p.votes = appendBounded(p.votes, *signed, maxEvidenceVotes/2)
	}
}

func (p *peer) bufferFutureMessage(message *consensus.Message) {
	if message.Block != nil || message.BlockRequest != nil {
		return
	}
	p.futureMessages = appendBounded(p.futureMessages, message, maxFutureMessages)
	proposalCount := 0
	for index, buffered := range slices.Backward(p.futureMessages) {
		if buffered.Proposal == nil {
			continue
		}
		proposalCount++
		if proposalCount > maxFutureProposals {
			p.futureMessages = slices.Delete(p.futureMessages, index, index+1)
			return
		}
	}
}

// takeFutureMessages removes the buffered messages up to height, and returns those of height.
func (p *peer) takeFutureMessages(height uint64) (messages []*consensus.Message) {
	p.futureMessages = slices.DeleteFunc(p.futureMessages, func(message *consensus.Message) bool {
		if message.GetHeight() == height {
			messages = append(messages, message)
		}
		return message.GetHeight() <= height
	})
	return messages
}

// peerTable holds the other validators of the roster, a joining one, recently retired ones and
// the bootstrap peers.
type peerTable struct {
	list  []*peer
	keys  []protocol.PublicKey
	byKey map[protocol.PublicKey]*peer
	// The fields of this group are the inputs from which the table was built.
	rosterHash        protocol.Hash
	governanceHash    protocol.Hash
	retiredHeights    []uint64
	hasBootstrapPeers bool

	lastHeartbeat Heartbeat
	// heartbeatTime is the earliest time of the next heartbeat.
	heartbeatTime time.Duration
	// hasStartingPeer is true if a peer has sent a restart request since lastHeartbeat.
	hasStartingPeer bool
}

// refreshPeers rebuilds the table if its inputs changed. A key keeps its state.
func (e *Engine) refreshPeers() {
	if e.durableHeight < e.snapshot.Validators.ChangeHeight {
		return // The retired keys come from Storage, and must not leave the table meanwhile.
	}
	table, retiredHeights := &e.peers, e.listRetiredHeights()
	hasBootstrapPeers := !e.restart.isFinished && len(e.config.BootstrapPeers) > 0
	if table.rosterHash == e.snapshot.State.Roster && table.governanceHash == e.snapshot.State.Governance &&
		slices.Equal(table.retiredHeights, retiredHeights) && table.hasBootstrapPeers == hasBootstrapPeers {
		return
	}
	table.governanceHash = e.snapshot.State.Governance
	// The first address of a key is used, and the local roster may be years old.
	var listedPeers []Peer
	if hasBootstrapPeers {
		listedPeers = slices.Clone(e.config.BootstrapPeers)
		for index := range listedPeers {
			listed := &listedPeers[index]
			if depotIndex, isMember := e.snapshot.Validators.Keys.FindDepot(listed.Key); isMember {
				if address := e.snapshot.Roster[depotIndex].Endpoints.ValidatorAddress; address != listed.Address {
					listed.RosterAddress = address
				}
			}
		}
	}
	listedPeers = appendRoster(listedPeers, e.snapshot.GetPeerRoster())
	for _, height := range retiredHeights {
		if roster, err := e.readRoster(height); err == nil {
			listedPeers = appendRoster(listedPeers, roster)
		}
	}
	previous := table.byKey
	table.rosterHash, table.retiredHeights, table.hasBootstrapPeers = e.snapshot.State.Roster, retiredHeights, hasBootstrapPeers
	table.list, table.keys, table.byKey, e.ready.Peers = nil, nil, map[protocol.PublicKey]*peer{}, nil
	for _, listed := range listedPeers {
		if listed.Key == e.config.Key.GetPublicKey() || table.byKey[listed.Key] != nil {
			continue
		}
		state := previous[listed.Key]
		if state == nil {
			state = &peer{}
		}
		state.Peer = listed
		table.list, table.keys, table.byKey[listed.Key] = append(table.list, state), append(table.keys, listed.Key), state
		e.ready.Peers = append(e.ready.Peers, listed)
	}
}

func appendRoster(peers []Peer, roster *protocol.Roster) []Peer {
	for depotIndex := range roster.All() {
		peers = append(peers, Peer{Key: roster[depotIndex].ValidatorKey, Address: roster[depotIndex].Endpoints.ValidatorAddress})
	}
	return peers
}

// listRetiredHeights returns the last height of each earlier validator set that is
// still a peer.
func (e *Engine) listRetiredHeights() (heights []uint64) {
	history := e.config.Storage.GetValidatorHistory()
	for epoch := len(history) - 1; epoch >= max(1, len(history)-maxRetiredEpochs); epoch-- {
		changeHeight := history[epoch].ChangeHeight
		if e.durableHeight < changeHeight+retiredPeerHeights {
			heights = append(heights, changeHeight-1)
		}
	}
	return heights
}

func (e *Engine) readRoster(height uint64) (*protocol.Roster, error) {
	block, err := readBlock(e.config.Storage, height)
	if err != nil {
		return nil, err
	}
	state, err := chain.LoadObject[protocol.State](e.config.Storage.GetObject, block.Block.Header.State)
	if err != nil {
		return nil, err
	}
	return chain.LoadObject[protocol.Roster](e.config.Storage.GetObject, state.Roster)
}

// findValidator returns the state of the current validator with depotIndex, or nil.
func (e *Engine) findValidator(depotIndex int) *peer {
	return e.peers.byKey[e.snapshot.Validators.Keys[depotIndex]]
}

func (e *Engine) listOtherValidators() protocol.DepotSet {
	if e.depotIndex < 0 {
		return e.getCommittee().GetMembers()
	}
	return e.getCommittee().GetMembers().Remove(e.depotIndex)
}

// computeSilenceTime returns the time from which source counts as silent, unless it sends a message.
func (e *Engine) computeSilenceTime(source *peer) time.Duration {
	return source.lastMessageTime + heartbeatsUntilStale*e.heartbeatInterval
}

func (e *Engine) isSilent(source *peer) bool { return e.now.Monotonic >= e.computeSilenceTime(source) }

// listStalePeers returns the validators that are silent, far behind or not voting.
func (e *Engine) listStalePeers() (stale protocol.DepotSet) {
	for depotIndex := range e.listOtherValidators().All() {
		source := e.findValidator(depotIndex)
		if source == nil || e.isSilent(source) || !source.heartbeat.IsVoting || max(e.getHeight(), maxLeaderLag)-maxLeaderLag > source.height {
			stale = stale.Add(depotIndex)
		}
	}
	return stale
}

// listStaleLeaders returns the validators that this validator and three live peers find
// stale. With more than two stale peers it returns none: no quorum is in reach, and
// skipping every leader would pass through views without any timer.
func (e *Engine) listStaleLeaders() (leaders protocol.DepotSet) {
	stale := e.listStalePeers()
	if stale.Len() > e.getCommittee().GetMaxFaultyCount() {
		return 0
	}
	for leader := range stale.All() {
		reportCount := 0
		for depotIndex := range (e.listOtherValidators() &^ stale).All() {
			if e.findValidator(depotIndex).heartbeat.Stale.Contains(leader) {
				reportCount++
			}
		}
		if reportCount >= e.getCommittee().GetWeakQuorum() {
			leaders = leaders.Add(leader)
		}
	}
	return leaders
}

// computeHeartbeatTime returns the time at which heartbeat is due. An unchanged one is repeated less often,
// because that is the main cost of an idle network. Checkpoint signatures announce new heights.
func (e *Engine) computeHeartbeatTime(heartbeat *Heartbeat) time.Duration {
	table := &e.peers
	isServingBlocks := slices.ContainsFunc(table.list, func(source *peer) bool { return source.servedSize > 0 })
	if !heartbeat.IsVoting || heartbeat.Stale != table.lastHeartbeat.Stale || table.hasStartingPeer || isServingBlocks {
		return table.heartbeatTime
	}
	return table.heartbeatTime + (intervalsPerRepetition-1)*e.heartbeatInterval
}

// sendHeartbeats sends a heartbeat when it is due, and when voting starts or stops.
func (e *Engine) sendHeartbeats() {
	table := &e.peers
	heartbeat := Heartbeat{Height: e.durableHeight, IsVoting: e.getMode() == ModeVoting, Stale: e.listStalePeers()}
	for _, source := range table.list {
		if !e.isSilent(source) {
			e.scheduleWakeup(e.computeSilenceTime(source))
		}
	}
	if !e.hasElapsed(e.computeHeartbeatTime(&heartbeat)) && heartbeat.IsVoting == table.lastHeartbeat.IsVoting {
		return
	}
	table.lastHeartbeat, table.heartbeatTime, table.hasStartingPeer = heartbeat, e.now.Monotonic+e.heartbeatInterval, false
	e.broadcastMessage(&Message{Heartbeat: &heartbeat})
	e.sendRestartRequests()
	for _, source := range table.list {
		source.servedSize = max(source.servedSize-syncBytesPerHeartbeat, 0)
	}
	e.scheduleWakeup(e.computeHeartbeatTime(&heartbeat))
}
