package audit

import (
	"context"
	"fmt"

	"github.com/ciderlane/fedledger/internal/learning/aggregate"
	"github.com/ciderlane/fedledger/protocol"
)

// step is the replay of the blocks of one round: those after its opening block, up to and
// including the block that records its outcome and opens the next round.
type step struct {
	round uint64
	// The step covers the heights openHeight+1 to lastHeight. A skipped range has none, unless the task was idle.
	openHeight, lastHeight uint64
	// summary is the served summary, or nil for block 1 and for the unfinished round.
	summary *protocol.Summary
	// isSelected is false for a step without a round report.
	isSelected bool
}

func newStep(summary *protocol.Summary, isSelected bool) step {
	return step{summary.Round, summary.OpenHeight, summary.Height, summary, isSelected}
}

// planSteps returns the steps that audit selected, starting with a chain at height.
//
// The seed, sample and deadline of a round are set by its opening block, which is the last
// block of the previous round. After a gap, that round is therefore replayed first. The first step of an added
// task is the round that adds it, and needs no earlier one.
func planSteps(ctx context.Context, summaries *summaryLog, selected []*protocol.Summary, height uint64, hasTail bool) ([]step, error) {
	var steps []step
	addStep := func(next step, summaryIndex uint64) error {
		isAddition := summaryIndex == 0 && next.summary != nil && next.summary.Task != protocol.DefaultTask &&
			next.summary.Reason == protocol.ReasonSkipped
		if next.openHeight != height && !isAddition {
			previous, err := summaries.findPreviousRound(ctx, summaryIndex)
			if err != nil {
				return err
			}
			leading := step{round: 1, lastHeight: 1}
			if previous != nil {
				leading = newStep(previous, false)
			}
			if leading.lastHeight != next.openHeight {
				return location{next.round, next.openHeight}.newFailure(
					"the round opens at this height, but the previous round ends at height %d", leading.lastHeight)
			}
			steps = append(steps, leading)
		}
		steps, height = append(steps, next), next.lastHeight
		return nil
	}
	for _, summary := range selected {
		if err := addStep(newStep(summary, true), summary.Index); err != nil {
			return nil, err
		}
	}
	view := summaries.source.view
	if !hasTail || view.GetHeight() == 0 {
		return steps, nil
	}
	round := view.GetRound()
	if round.OpenHeight > view.GetHeight() {
		return nil, location{round.Number, view.GetHeight()}.newFailure("the round opens at the later height %d", round.OpenHeight)
	}
	err := addStep(step{round: round.Number, openHeight: round.OpenHeight, lastHeight: view.GetHeight()}, summaries.count)
	return steps, err
}

// Approximate encoded sizes in bytes, for the download estimate.
const (
	// estimatedBlockSize is a header and a commit certificate, without signatures.
	estimatedBlockSize = 210
	// estimatedCertificateSize is an availability certificate without attestations.
	estimatedCertificateSize = 190
	encodedSignatureSize     = 66
	// estimatedRecordSize and estimatedKeySize are an update and a sampled unit in a manifest.
	estimatedRecordSize = 82
	estimatedKeySize    = 34
)

func (a *auditor) estimatePlan(ctx context.Context, steps []step) (Plan, error) {
	var plan Plan
	blockSize := estimatedBlockSize + encodedSignatureSize*uint64(a.source.client.GetCommittee().GetQuorum())
	var modelHash, baseHash protocol.Hash
	for _, step := range steps {
		plan.DownloadBytes += (step.lastHeight - step.openHeight) * blockSize
		summary := step.summary
		if summary == nil {
			continue
		}
		config, err := a.source.client.GetConfig(ctx, summary.Config)
		if err != nil {
			return Plan{}, location{summary.Round, summary.OpenHeight}.wrapFetchError(fmt.Sprint("config ", summary.Config), err)
		}
		manifestSize := uint64(summary.CommittedCount)*estimatedRecordSize + uint64(summary.SampledCount)*estimatedKeySize
		certificateSize := estimatedCertificateSize + encodedSignatureSize*uint64(config.Parameters.WriteQuorum)
		plan.DownloadBytes += uint64(summary.CommittedCount) * certificateSize
		if !step.isSelected { // The chain is restored, with the manifests of the replay window.
			plan.DownloadBytes += min(summary.Index, uint64(config.Parameters.ReplayWindow)) * manifestSize
			continue
		}
		plan.RoundCount++
		plan.DownloadBytes += manifestSize
		if a.getPlannedStatus(summary) != ContentVerified {
			continue
		}
		schema := &config.Schema
		versionSize := aggregate.GetVersionSize(config)
		if modelHash == (protocol.Hash{}) && summary.Outcome == protocol.OutcomeAggregated {
			plan.DownloadBytes += versionSize // The first base model.
		}
		if summary.Model.Model != modelHash && a.content.downloadsResults() {
			plan.DownloadBytes += versionSize
		}
		if base := schema.FrozenBase; base != nil && base.Hash != baseHash {
			plan.DownloadBytes += uint64(base.Size)
		}
		modelHash, baseHash = summary.Model.Model, summary.Model.FrozenBase
		plan.BlobCount += uint64(summary.CommittedCount)
		plan.DownloadBytes += uint64(summary.CommittedCount) * uint64(schema.GetBlobSize())
	}
	return plan, nil
}
