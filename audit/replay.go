package audit

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/internal/ledger/chain"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/ledger/governance"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/protocol"
)

// replayer applies blocks to a chain in order. It is not safe for concurrent use.
type replayer struct {
	source *source
	// chain is nil before the first step.
	chain *chain.Chain
	// frontier covers the leaves before the chain's last block.
	frontier checkpoint.Frontier
	// lastSummaries holds the summaries that the chain's last block recorded.
	lastSummaries []protocol.Summary
}

// replayedStep is the result of the replay of a step. It is verified only once
// waitForChecks has returned nil.
type replayedStep struct {
	step
	config *protocol.Config
	// manifest is the recomputed manifest, or nil if the step closed no round.
	manifest *protocol.Manifest
	// commitHeights holds the height that committed the update of each unit.
	commitHeights  map[protocol.PublicKey]uint64
	proposals      []governance.ProposalRecord
	signerNames    []string
	signatureCount uint64
	// blobAudit is nil unless the content of the round is verified.
	blobAudit *download[*blobAuditor]
	// blocks is nil unless a continuous archive is written.
	blocks    *archive.Blocks
	replayErr error

	checks   sync.WaitGroup
	mutex    sync.Mutex
	checkErr error
}

// recordCheck records the result of a check that ran beside the replay.
func (s *replayedStep) recordCheck(err error) {
	if err == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkErr = cmp.Or(s.checkErr, err)
}

func (s *replayedStep) waitForChecks() error {
	s.checks.Wait()
	if s.replayErr != nil {
		return s.replayErr
	}
	return s.checkErr
}

// getHeight returns the height of the last applied block.
func (r *replayer) getHeight() uint64 {
	if r.chain == nil {
		return 0
	}
	return r.chain.GetSnapshot().Header.Height
}

// replayStep applies the blocks of step, which it takes from ranges, and sends the checks of
// their entry signatures to signatureJobs.
func (r *replayer) replayStep(ctx context.Context, step step, ranges <-chan *blockRange, signatureJobs chan<- func()) *replayedStep {
	replayed := &replayedStep{step: step, commitHeights: map[protocol.PublicKey]uint64{}}
	err := r.restoreChain(ctx, location{step.round, step.openHeight})
	if err == nil {
		snapshot := r.chain.GetSnapshot()
		if view := snapshot.SelectTask(r.source.task.GetName()); view != nil {
			replayed.config = view.Config
		}
		if r.source.isContinuous && r.source.archive != nil {
			replayed.blocks = &archive.Blocks{Frontier: r.frontier, Leaves: []protocol.Hash{snapshot.BlockHash}}
			replayed.blocks.Headers = []protocol.HeaderProof{{Header: snapshot.Header, State: snapshot.State}}
		}
	}
	for err == nil && r.getHeight() < step.lastHeight {
		var blocks []*protocol.CommittedBlock
		blocks, err = receiveDownload(ctx, ranges)
		for index := 0; err == nil && index < len(blocks); index++ {
			err = r.applyBlock(ctx, replayed, blocks[index], signatureJobs)
		}
		if err == nil && replayed.blocks != nil {
			err = replayed.blocks.AppendRange(r.source.archive.storage, blocks, encodeBlocks(blocks),
				&r.chain.GetSnapshot().State)
		}
	}
	if err == nil {
		err = r.startFinalChecks(ctx, replayed)
	}
	replayed.replayErr = err
	return replayed
}

func (r *replayer) applyBlock(ctx context.Context, replayed *replayedStep, committed *protocol.CommittedBlock, signatureJobs chan<- func()) error {
	parent := r.chain.GetSnapshot()
	at := location{replayed.round, parent.Header.Height + 1}
	result, err := r.chain.Verify(&committed.Block, func(networkID protocol.Hash, storeKeys *protocol.DepotKeys, entry *protocol.Entry) error {
		replayed.checks.Add(1)
		signatureJobs <- func() {
			defer replayed.checks.Done()
			if ctx.Err() != nil {
				replayed.recordCheck(context.Cause(ctx))
			} else if err := chain.VerifyEntrySignatures(networkID, storeKeys, entry); err != nil {
				replayed.recordCheck(at.newFailure("invalid entry: %w", err))
			}
		}
		return nil
	})
	if err != nil {
		return at.newFailure("invalid block: %w", err)
	}
	own := cmp.Or(result.SelectTask(r.source.task.GetName()), &chain.Result{})
	if own.HasOpenedRound != (at.height == replayed.lastHeight) && (own.HasOpenedRound || replayed.summary != nil) {
		return at.newFailure("the served summaries end the round at height %d, but its blocks do not", replayed.lastHeight)
	}
	r.chain.Commit(result)
	r.frontier = r.frontier.AppendLeaf(parent.BlockHash, parent.Header.Height)
	r.lastSummaries = own.Summaries

	for _, record := range governance.ListProposalRecords(&committed.Block, &parent.State, &result.Snapshot.State,
		parent.Roster) {
		if !record.IsPerTask || record.Task == r.source.task.GetName() {
			if view := parent.SelectTask(record.Task); view != nil {
				record.OverdueRounds = record.Round - view.State.Round.Number
			}
			replayed.proposals = append(replayed.proposals, record)
		}
	}
	if own.HasOpenedRound {
		for depotIndex := range committed.Certificate.Signatures.Signers.All() {
			replayed.signerNames = append(replayed.signerNames, parent.Roster[depotIndex].Name)
		}
	}
	replayed.signatureCount += countSignatures(committed)
	for _, update := range own.Updates {
		replayed.commitHeights[update.Certificate.Envelope.Envelope.Unit] = at.height
	}
	if own.Manifest != nil {
		replayed.manifest = own.Manifest
	}
	if err := r.checkValidators(at); err != nil {
		return err
	}
	if err := r.checkRollbacks(ctx, at, &committed.Block); err != nil {
		return err
	}
	// With these objects, an audit of the archive can start at any of its rounds.
	objects := result.Objects
	if r.source.isContinuous { // Its segments hold the states that an audit needs.
		objects = slices.DeleteFunc(slices.Clone(objects), func(object chain.Object) bool { return object.Hash == committed.Block.Header.State })
	}
	if len(objects) > 0 {
		replayed.checks.Go(func() { replayed.recordCheck(r.source.recordObjects(ctx, at, objects)) })
	}
	return nil
}

// checkValidators compares the chain's validator set with the one in the served transitions,
// which the client uses to verify commit certificates.
func (r *replayer) checkValidators(at location) error {
	validators, transitions := &r.chain.GetSnapshot().Validators, r.source.view.Transitions
	if epoch := validators.Epoch; epoch > uint64(len(transitions)) || epoch > 0 && transitions[epoch-1].Validators != *validators {
		return at.newFailure("validator set of epoch %d differs from the served transition", epoch)
	}
	return nil
}

func countSignatures(committed *protocol.CommittedBlock) uint64 {
	count := len(committed.Certificate.Signatures.Signatures)
	for _, entry := range committed.Block.Entries {
		switch {
		case entry.Update != nil:
			count += 1 + len(entry.Update.Attestations.Signatures)
		case entry.Model != nil:
			count += len(entry.Model.Attestations.Signatures)
		case entry.Evaluation != nil:
			count++
		default:
			count += len(entry.Proposal.Signatures)
		}
	}
	return uint64(count)
}

// startFinalChecks compares the result of a step with what the stores serve.
func (r *replayer) startFinalChecks(ctx context.Context, replayed *replayedStep) error {
	at, summary := location{replayed.round, replayed.lastHeight}, replayed.summary
	if summary != nil && !slices.Contains(r.lastSummaries, *summary) {
		return at.newFailure("served summary is %+v, but the block records %+v", *summary, r.lastSummaries)
	}
	if replayed.openHeight == replayed.lastHeight {
		return nil
	}
	blockHash, roots := r.chain.GetSnapshot().BlockHash, r.frontier
	replayed.checks.Go(func() { replayed.recordCheck(r.checkLog(ctx, at, blockHash, roots)) })
	if replayed.isSelected && replayed.manifest != nil {
		// The summary holds the hash of the recomputed manifest.
		manifestAt := location{replayed.round, replayed.manifest.CutoffHeight}
		replayed.checks.Go(func() {
			_, err := r.source.client.GetObject(ctx, summary.Manifest)
			replayed.recordCheck(manifestAt.wrapFetchError("manifest", err))
			path := httpapi.FormatTaskPath(summary.Task, httpapi.FormatRoundPath(summary.Round))
			replayed.recordCheck(at.wrapFetchError("summary", r.source.recordValue(ctx, path, summary)))
		})
	}
	return nil
}

// checkLog checks that the replayed blocks, up to the one with blockHash, are the leaves of
// the signed log. roots is their frontier without that block. Parent hashes do not imply this: colluding
// validators could sign a log with a foreign leaf, and prove that leaf to a light client.
func (r *replayer) checkLog(ctx context.Context, at location, blockHash protocol.Hash, roots checkpoint.Frontier) error {
	proof, err := r.source.fetchHeader(ctx, at.height)
	if err != nil {
		return at.wrapFetchError("header proof", err)
	}
	if proof.Header.ComputeHash() != blockHash || !slices.Equal(checkpoint.ExtractFrontier(proof.Proof, at.height), roots) {
		return at.newFailure("the signed log has a leaf at or before this height that is not the block of the hash chain")
	}
	return nil
}
