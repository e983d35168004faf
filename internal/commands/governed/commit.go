package governed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/notify"
	"github.com/ciderlane/fedledger/protocol"
)

// CommitProposal submits signed and returns the height of the block that holds it.
func (l *Ledger) CommitProposal(ctx context.Context, file *ProposalFile, modelFile []byte) (uint64, error) {
	signed := &file.SignedProposal
	if err := l.State.CheckSignatures(l.GetContext(), signed, l.State.GetCommittee().GetQuorum()); err != nil {
		return 0, err
	}
	if err := l.CheckProposal(ctx, file); modelFile != nil &&
		protocol.GetErrorCode(err) == protocol.CodeProposalReplayed {
		return l.restageModel(ctx, signed, modelFile, err)
	} else if err != nil {
		return 0, err
	}
	if err := l.CheckPredecessor(&signed.Proposal); err != nil {
		return 0, err
	}
	if modelFile != nil {
		if err := l.stageModel(ctx, signed, modelFile); err != nil {
			return 0, err
		}
	}
	if err := l.Client.SubmitProposal(ctx, signed); protocol.GetErrorCode(err) == protocol.CodeProposalReplayed || errors.Is(err, client.ErrNotSubmitted) {
		return l.findEarlyCommit(ctx, signed, err)
	} else if errors.Is(err, client.ErrRefused) && !isAwaitingReplacement(signed, err) {
		return 0, err
	} else if err != nil && !isAwaitingReplacement(signed, err) { // One depot that received it suffices for its commit.
		return l.findEarlyCommit(ctx, signed, fmt.Errorf("%w; if a depot has received the proposal, it may still commit, which `proposal list` shows", err))
	}
	height, err := l.waitForProposal(ctx, signed)
	if errors.Is(err, client.ErrRefused) {
		return 0, err
	} else if err != nil {
		return 0, fmt.Errorf("the proposal was accepted and may still commit, but its commit was not observed: %w", err)
	}
	return height, nil
}

// findEarlyCommit returns refusal unless the ledger holds proposal. A proposal that commits
// through the first depot, or another submission, is a replay by the time that it reaches the others.
func (l *Ledger) findEarlyCommit(ctx context.Context, signed *protocol.SignedProposal, refusal error) (uint64, error) {
	const checkpointTimeout = 10 * time.Second
	ctx, cancel := notify.WithActiveTimeout(ctx, checkpointTimeout)
	defer cancel()
	if height, err := l.waitForProposal(ctx, signed); err == nil {
		return height, nil
	}
	return 0, refusal
}

// restageModel uploads the model of a replacement that has committed, possibly without its file,
// and returns its height. It returns refusal if another proposal has used the sequence number.
func (l *Ledger) restageModel(
	ctx context.Context, signed *protocol.SignedProposal, modelFile []byte, refusal error,
) (uint64, error) {
	records, err := l.Client.ListProposals(ctx, 0, l.View.GetHeight())
	if err != nil {
		return 0, err
	}
	for _, record := range records {
		if record.Hash == protocol.HashValue(&signed.Proposal) {
			return record.Height, l.stageModel(ctx, signed, modelFile)
		}
	}
	return 0, refusal
}

// stageModel uploads the model to a quorum, so that it survives as a saved update does.
func (l *Ledger) stageModel(ctx context.Context, signed *protocol.SignedProposal, modelFile []byte) error {
	depotCount, err := l.Client.StageModel(ctx, signed, modelFile)
	if err == nil && depotCount < l.State.GetCommittee().GetQuorum() {
		return protocol.Errorf(protocol.CodeNotYetAvailable, "%d depots stored the model, expected at least %d", depotCount, l.State.GetCommittee().GetQuorum())
	}
	return err
}

func (l *Ledger) waitForProposal(ctx context.Context, signed *protocol.SignedProposal) (uint64, error) {
	const pollInterval = 200 * time.Millisecond
	encoded, hasRival, resubmissionHeight := protocol.Encode(&signed.Proposal), false, uint64(0)
	usesSequence := func(entry protocol.Entry) bool {
		return entry.Proposal != nil && haveSameSequence(&entry.Proposal.Proposal, &signed.Proposal)
	}
	isRival := func(entry protocol.Entry) bool {
		return entry.Proposal != nil && (entry.Proposal.Proposal.Action.SetEndpoints != nil || entry.Proposal.Proposal.Action.ReplaceDepot != nil)
	}
	isProposal := func(entry protocol.Entry) bool {
		return entry.Proposal != nil && bytes.Equal(protocol.Encode(&entry.Proposal.Proposal), encoded)
	}
	for height := l.View.GetHeight() + 1; ; {
		view := l.Client.GetView()
		if size := view.GetHeight() + 1; height < size {
			blocks, err := l.Client.GetBlocks(ctx, height, min(size, height+httpapi.MaxBlocksPerRequest))
			if err != nil {
				return 0, err
			}
			for _, committed := range blocks {
				if slices.ContainsFunc(committed.Block.Entries, isProposal) {
					return height, nil
				}
				if slices.ContainsFunc(committed.Block.Entries, usesSequence) {
					return 0, fmt.Errorf("%w: %w", client.ErrRefused, protocol.Errorf(protocol.CodeProposalReplayed,
						"sequence number %d is already used, by another proposal at height %d", signed.Proposal.Sequence, height))
				}
				hasRival = hasRival || slices.ContainsFunc(committed.Block.Entries, isRival)
				height++
			}
			continue
		}
		if err := checkStillValid(signed, view); err != nil {
			return 0, fmt.Errorf("%w: %w", client.ErrRefused, err)
		}
		// Another change of endpoints may have invalidated the proposal, which the stores then refuse. They drop one
		// that must await a replacement, so it is sent again after each block.
		if hasRival && signed.Proposal.BaseEndpoints != (protocol.Hash{}) && resubmissionHeight < height {
			err := l.Client.SubmitProposal(ctx, signed)
			if errors.Is(err, client.ErrRefused) && protocol.GetErrorCode(err) == protocol.CodeInvalidValue { // Its sequence number is then unused.
				return 0, err
			}
			resubmissionHeight = height
		}
		if err := notify.WaitForDuration(ctx, pollInterval); err != nil {
			return 0, err
		}
		if _, err := l.Client.Sync(ctx); err != nil {
			return 0, err
		}
	}
}

// isAwaitingReplacement reports whether refusal lasts only until a pending replace-depot takes effect.
func isAwaitingReplacement(signed *protocol.SignedProposal, refusal error) bool {
	return signed.Proposal.Action.SetEndpoints != nil && signed.Proposal.BaseEndpoints != protocol.Hash{} &&
		protocol.GetErrorCode(refusal) == protocol.CodeProposalOutOfOrder
}

// haveSameSequence reports whether two proposals use one sequence number of one authority.
func haveSameSequence(first, second *protocol.Proposal) bool {
	getAuthority := func(action *protocol.Action) any {
		switch {
		case action.SetEndpoints != nil:
			return action.SetEndpoints.DepotIndex
		case action.SwapUnit != nil:
			return action.SwapUnit.Delegate
		case action.GetSupport() != nil:
			return *action.GetSupport()
		default:
			return nil
		}
	}
	return first.Sequence == second.Sequence && getAuthority(&first.Action) == getAuthority(&second.Action)
}

// checkStillValid returns an error if the round, the time or the roster of view rules out a commit of signed.
func checkStillValid(signed *protocol.SignedProposal, view *client.View) error {
	proposal, roundNumber := &signed.Proposal, view.GetNetworkRound().Number
	if action := proposal.Action.AbandonRound; action != nil && action.Round < view.GetRound().Number {
		return protocol.Errorf(protocol.CodeProposalExpired, "round %d ended before the proposal could abandon it", action.Round)
	}
	if proposal.ExpiryRound < roundNumber || proposal.ExpiryTime != 0 && proposal.ExpiryTime <= view.Head.Last.Header.Time {
		return protocol.Errorf(protocol.CodeProposalExpired, "proposal expired before it could commit")
	}
	keys, _, err := governance.GetAuthority(&view.Roster, &proposal.Action)
	for _, signature := range signed.Signatures {
		if err == nil && !slices.Contains(keys, signature.Key) {
			err = protocol.Errorf(protocol.CodeForbidden, "a remove-depot or a replace-depot retired key %s before the proposal could commit; submit it again if enough other keys have signed it", signature.Key)
		}
	}
	return err
}
