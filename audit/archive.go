package audit

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/ledger/checkpoint"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/protocol"
)

// archiveIndexPath is written last, so only a complete export has it.
const archiveIndexPath = archive.PathRounds

// timedArchiveIndexVersion marks an index with a WriterTime, which earlier releases would ignore.
const timedArchiveIndexVersion = 4

// archiveIndex lists the rounds of an archive. It is unsigned: it limits what is audited,
// and an audit reports exactly the rounds that it covered.
type archiveIndex struct {
	fileHeader
	// Summaries holds indexes among those of Task.
	Task      protocol.TaskName `json:"task,omitzero"`
	Summaries indexSet          `json:"summaries"`
	// HasTail is true if the archive also holds the blocks of the unfinished round.
	HasTail bool `json:"has_unfinished_round,omitzero"`
	// IsContinuous is true for an archive of FollowExport, which has no expired round.
	IsContinuous bool `json:"continuous,omitzero"`
	// WriterTime is zero, unless the head was ahead of this time of its writer's clock.
	WriterTime protocol.Timestamp `json:"writer_time_ms,omitzero"`
	// Checksum exposes damage that would shorten the audit. Release 0.1 wrote none.
	Checksum protocol.Hash `json:"checksum,omitzero"`
}

func (i *archiveIndex) getVersion() uint64 {
	if i.WriterTime != 0 && !i.IsContinuous { // That of a continuous archive is derived, and is no file.
		return timedArchiveIndexVersion
	}
	return fileVersion
}

func (i *archiveIndex) computeChecksum() protocol.Hash {
	values := []any{i.HasTail}
	for _, summaries := range i.Summaries {
		values = append(values, summaries.Start, summaries.End)
	}
	if i.WriterTime != 0 {
		values = append(values, i.WriterTime)
	}
	if i.Task != protocol.DefaultTask {
		values = append(values, i.Task)
	}
	return protocol.HashValue(values)
}

// isWholeLedger reports whether the archive, whose head has state, was exported without a selection.
// Release 0.1 did not record that, so its expired rounds are accepted only with the unfinished round.
func (i *archiveIndex) isWholeLedger(state *protocol.State) bool {
	hasTail := i.HasTail || i.Checksum == protocol.Hash{} && state.BlobsRetainedFrom > 1
	return hasTail && !i.IsContinuous && uint64(i.Summaries.countIndexes()) == state.SummaryCount
}

// Export audits like Run, and writes everything that it verifies to directory, at the paths
// of the public HTTP API. A client with the directory, or a static web server that hosts it,
// as its mirror can then repeat the audit with Options.IsArchive, also for fewer rounds.
//
// The directory must be missing, empty, or hold an interrupted export of the same network,
// whose blobs are reused. The caller must not sync lightClient during the export.
func Export(ctx context.Context, lightClient *client.Client, directory string, options Options) (*Report, error) {
	if options.StateDirectory != "" {
		return &Report{}, fmt.Errorf("%w: an export resumes from its directory and takes no StateDirectory", ErrInvalidOptions)
	}
	a := newAuditor(lightClient, options)
	a.isExporting = true
	return a.execute(ctx, func(ctx context.Context) (err error) {
		if a.source.archive, err = a.openArchiveWriter(options.selectStorage(directory)); err != nil {
			return err
		}
		defer a.source.archive.close()
		selected, err := a.auditSelection(ctx, &a.options)
		for attemptCount := 1; errors.Is(err, errOutdatedHead) && attemptCount < maxExportAttemptCount; attemptCount++ {
			if err = a.setView(ctx, lightClient.GetView()); err == nil {
				selected, err = a.auditSelection(ctx, &a.options)
			}
		}
		if err != nil {
			return err
		}
		if err := a.checkExpiry(); err != nil { // A failed export has no index.
			return err
		}
		return finishArchive(ctx, a.source, selected, a.isWholeLedger(&a.options))
	})
}

// recordHeadFiles records the files that a new client needs for its first sync, beside the head.
func (s *source) recordHeadFiles(ctx context.Context) error {
	view := s.networkView
	state := view.GetState()
	var errs []error
	for index := range view.Transitions {
		errs = append(errs, s.recordTransition(ctx, index))
	}
	if count := state.SummaryCount; count > 0 {
		errs = append(errs, s.recordValue(ctx, httpapi.FormatSummariesPath(count-1, count), []*protocol.Summary{view.LastSummary}))
	}
	// The current config sizes the download of the current model.
	hashes := []protocol.Hash{state.Roster, s.view.GetState().Config}
	if state.HasTasks() {
		_, err := state.LoadTask(s.task.GetName(), s.newObjectSource(ctx))
		errs, hashes = append(errs, err), append(hashes, state.Tasks.Directory)
		if hash := s.view.GetState().LastSummary; hash != (protocol.Hash{}) {
			hashes = append(hashes, hash)
		}
	}
	for _, hash := range hashes {
		_, err := s.fetchObject(ctx, hash)
		errs = append(errs, err)
	}
	return cmp.Or(errs...)
}

// recordTransition is recordValue for the transition at index of the view. It accepts any valid proof in
// an archive, because a stored view may have the certificate of another depot.
func (s *source) recordTransition(ctx context.Context, index int) error {
	path, expected := httpapi.FormatTransitionPath(uint64(index+1)), &s.view.Transitions[index]
	if s.isArchive {
		network := s.client.GetNetwork()
		_, err := s.client.Fetch(ctx, path, httpapi.MaxProofSize, func(body []byte) error {
			transition, err := protocol.Decode[protocol.Transition](body)
			if err != nil {
				return err
			}
			_, err = checkpoint.NewValidatorHistory(network, s.view.Transitions[:index]...).Extend(network.ID, transition)
			return cmp.Or(err, protocol.CheckHash("header", transition.Head.Last.Header.ComputeHash(), expected.Head.Last.Header.ComputeHash()))
		})
		if err != nil {
			return err
		}
	}
	return s.archive.writeFile(path, protocol.Encode(expected))
}

// checkArchiveHead checks the files of an archive that belong to no round.
func (s *source) checkArchiveHead(ctx context.Context) error {
	_, err := s.client.Fetch(ctx, httpapi.PathGenesis, protocol.MaxGenesisSize, func(body []byte) error {
		network, err := protocol.ParseNetwork(body)
		if err != nil {
			return err
		} else if expected := s.client.GetNetwork().ID; network.ID != expected {
			return fmt.Errorf("the file belongs to network %s, expected %s", network.ID, expected)
		}
		return network.CheckUnitList()
	})
	if err != nil {
		return err
	}
	return s.recordHeadFiles(ctx)
}

// finishArchive writes the files of the head, and then the index.
func finishArchive(ctx context.Context, source *source, selected []*protocol.Summary, hasTail bool) error {
	if err := source.recordHeadFiles(ctx); err != nil {
		return err
	}
	if len(selected) > 0 { // This writes the pages that the audit of a time range needs after a time offset.
		if _, err := source.summaries.findEarliestSummary(ctx, selected[0]); err != nil {
			return err
		}
	}
	index := archiveIndex{fileHeader: newFileHeader(source.client.GetNetwork().ID), HasTail: hasTail, WriterTime: source.getWriterTime()}
	index.Version, index.Task = index.getVersion(), source.task.GetName()
	for _, summary := range selected {
		index.Summaries = index.Summaries.addIndex(summary.Index)
	}
	index.Checksum = index.computeChecksum()
	data, err := json.Marshal(&index)
	if err != nil {
		return err
	}
	return source.archive.storage.CompleteExport(protocol.Encode(&source.networkView.Head), append(data, '\n'))
}

func decodeArchiveIndex(data []byte, networkID protocol.Hash, summaryCount uint64) (*archiveIndex, error) {
	var index archiveIndex
	if err := decodeFile(data, networkID, timedArchiveIndexVersion, &index); err != nil {
		return nil, err
	}
	if expected := index.getVersion(); index.Version != expected {
		return nil, fmt.Errorf("the file has format version %d, expected %d", index.Version, expected)
	}
	if actual := index.computeChecksum(); index.Checksum != (protocol.Hash{}) && actual != index.Checksum {
		return nil, fmt.Errorf("the file has checksum %s, expected %s", actual, index.Checksum)
	}
	return &index, index.Summaries.validate(summaryCount)
}

func fetchArchiveIndex(ctx context.Context, source *source, summaryCount uint64) (index *archiveIndex, err error) {
	_, err = source.client.Fetch(ctx, archiveIndexPath, maxArchiveIndexSize, func(body []byte) (err error) {
		index, err = decodeArchiveIndex(body, source.client.GetNetwork().ID, summaryCount)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("index of the archive: %w", err)
	}
	return index, checkArchivedTask(index.Task, source.task.GetName())
}

func checkArchivedTask(archived, selected protocol.TaskName) error {
	if archived != selected {
		return fmt.Errorf("%w: the archive holds task %s, but task %s is selected", ErrInvalidOptions, archived,
			selected)
	}
	return nil
}

// FindArchivedSummary returns the summary that covers round in the archive that lightClient reads, and whether its
// content had expired for that archive. An export has no file for each number of a skipped range, which
// client.Client.GetSummary would request.
func FindArchivedSummary(ctx context.Context, lightClient *client.Client, round uint64) (summary *protocol.Summary, hasExpired bool, err error) {
	return FindArchivedTaskSummary(ctx, lightClient.SelectTask(protocol.DefaultTask), round)
}

// FindArchivedTaskSummary is FindArchivedSummary for the archive of task.
func FindArchivedTaskSummary(ctx context.Context, task *client.Task, round uint64,
) (summary *protocol.Summary, hasExpired bool, err error) {
	a := newAuditor(task.Client, Options{Task: task.GetName(), IsArchive: true, IsLedgerOnly: true, FirstRound: round,
		LastRound: round})
	_, err = a.execute(ctx, func(ctx context.Context) error {
		selected, err := a.selectRounds(ctx, a.source.summaries, &a.options)
		if err == nil {
			summary, hasExpired = selected[0], !a.mayBeKept(selected[0])
		}
		return err
	})
	return summary, hasExpired, err
}
