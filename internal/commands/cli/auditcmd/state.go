package auditcmd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// archiveState is the state directory of the audit of one copy.
type archiveState struct {
	// root locks the directory, reads from the depots, and has the view of "sync" or of their audit, if any.
	root                         *client.Client
	rootDirectory, copyDirectory string
	location                     string
}

func openArchiveState(command *cobra.Command, flags *cmdutil.ReaderFlags, directory, archiveName string) (*archiveState, error) {
	network, err := flags.LoadNetwork(command)
	if err != nil {
		return nil, err
	}
	root, err := client.Open(network, client.Options{StateDirectory: directory, FailoverTimeout: cmdutil.ReaderFailoverTimeout, DialContext: cmdutil.DialContext})
	name := fmt.Sprintf("%s%.16s", cmdutil.CopyDirectoryPrefix, protocol.HashBytes([]byte(archiveName)).String())
	return &archiveState{root: root, rootDirectory: directory, copyDirectory: filepath.Join(directory, name), location: archiveName}, err
}

// checkView is the client.Options.CheckView of the copy. It requires a proof for each other checkpoint.
func (s *archiveState) checkView(ctx context.Context, reader *client.Client, view *client.View) error {
	views, err := cmdutil.LoadCopyViews(s.root.GetNetwork(), s.rootDirectory, s.copyDirectory)
	if err != nil {
		return err
	}
	if storedView := reader.GetView(); storedView != nil {
		// The later of two stored checkpoints was compared with the earlier one, and view extends storedView.
		maps.DeleteFunc(views, func(_ string, other *client.View) bool {
			return min(other.GetHeight(), view.GetHeight()) <= storedView.GetHeight()
		})
	}
	rootView := s.root.GetView()
	if rootView != nil && !cmdutil.IsCompared(s.copyDirectory, view) {
		views[s.rootDirectory] = rootView
	}
	if err := s.checkEarlierProgress(view); err != nil {
		return err
	}
	var firstErr error // A conflict takes precedence, because it has evidence.
	for _, path := range slices.Sorted(maps.Keys(views)) {
		err := s.compareViews(ctx, reader, view, path, views[path])
		if err == nil {
			continue
		}
		if err = fmt.Errorf("compare the archive with the checkpoint in %s: %w", path, err); isConflict(err) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if firstErr == nil && rootView != nil && rootView.GetHeight() >= view.GetHeight() { // A shorter root may still fork.
		firstErr = cmdutil.RecordComparison(s.copyDirectory, view)
	}
	if firstErr != nil {
		return firstErr
	}
	return durable.WriteFile(durable.OS, filepath.Join(s.copyDirectory, cmdutil.LocationFileName), []byte(s.location))
}

// compareViews proves that view and other, the checkpoint in path, belong to one log. Only the longer log has the
// hashes of the proof, so it comes from the archive of reader or from that of path, or else from the depots.
func (s *archiveState) compareViews(ctx context.Context, reader *client.Client, view *client.View, path string, other *client.View) error {
	err := reader.CompareViews(ctx, other, view)
	isInvalid := errors.Is(err, client.ErrVerification)
	if err != nil && !isInvalid && !isConflict(err) && path != s.rootDirectory && other.GetHeight() > view.GetHeight() {
		err = s.compareThroughCopy(ctx, view, path, other)
	}
	if err == nil || isConflict(err) {
		return err
	}
	depotErr := s.root.CompareViews(ctx, other, view)
	switch {
	case isInvalid && !isConflict(depotErr):
		return err // The depots can only add the evidence, for which the archive lacks a header.
	case depotErr == nil:
		return nil
	case isConflict(depotErr):
		return fmt.Errorf("through the depots: %w", depotErr)
	default:
		return fmt.Errorf("%w; through the depots: %w", err, depotErr)
	}
}

// compareThroughCopy makes the copy of path prove that its current head, which may have advanced, extends both views.
func (s *archiveState) compareThroughCopy(ctx context.Context, view *client.View, path string, other *client.View) error {
	location, err := durable.ReadFile(durable.OS, filepath.Join(path, cmdutil.LocationFileName), client.MaxStateSize)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	prover, err := s.openSyncedReader(ctx, string(location), nil)
	if err == nil {
		defer prover.Close()
		if height := prover.GetView().GetHeight(); height < other.GetHeight() { // A common prefix proves nothing.
			err = fmt.Errorf("its height is %d, expected at least %d", height, other.GetHeight())
		} else {
			err = prover.CompareViews(ctx, other, prover.GetView())
		}
	}
	if err != nil { // A fault of that copy says nothing about the audited one.
		return fmt.Errorf("%w: the copy at %s does not continue that checkpoint: %s", client.ErrUnavailable, location, err.Error())
	}
	if err := prover.CompareViews(ctx, view, prover.GetView()); err != nil {
		return fmt.Errorf("through the copy at %s: %w", location, err)
	}
	return nil
}

// openSyncedReader returns a client without state for the copy at location, or for the depots of roster if that is empty.
func (s *archiveState) openSyncedReader(ctx context.Context, location string, roster *protocol.Roster) (*client.Client, error) {
	options := client.Options{InitialRoster: roster, FailoverTimeout: cmdutil.ReaderFailoverTimeout, DialContext: cmdutil.DialContext, AcceptSingleHead: true}
	if location != "" {
		options.Mirrors, options.FailoverTimeout = []string{location}, archiveTimeout
		options.MirrorTransports = cmdutil.NewMirrorTransports()
	}
	reader, err := client.Open(s.root.GetNetwork(), options)
	if err != nil {
		return nil, err
	}
	if _, err := reader.Sync(ctx); err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return reader, nil
}

// addEvidenceSearch makes runAudit look for evidence if the head of the copy fails without any. An archive rarely
// has the header that proves a conflict, and the depots have only one of two conflicting logs.
func (s *archiveState) addEvidenceSearch(runAudit auditFunction) auditFunction {
	return func(ctx context.Context, reader *client.Client, options audit.Options) (*audit.Report, error) {
		report, err := runAudit(ctx, reader, options)
		if report.Checkpoint.Size == 0 && !isConflict(err) && (errors.Is(err, client.ErrVerification) || errors.Is(err, client.ErrUnavailable)) {
			err = cmp.Or(s.findConflictWithDepots(ctx, reader.GetView()), err)
		}
		return report, err
	}
}

// findConflictWithDepots returns the conflict between the depots' head and that of the copy or a stored checkpoint, or nil.
func (s *archiveState) findConflictWithDepots(ctx context.Context, storedView *client.View) error {
	copyReader, err := s.openSyncedReader(ctx, s.location, nil)
	if err != nil {
		return nil
	}
	defer copyReader.Close()
	views, err := cmdutil.LoadCopyViews(s.root.GetNetwork(), s.rootDirectory, s.copyDirectory)
	if err != nil {
		return nil
	}
	views[s.location], views[s.copyDirectory], views[s.rootDirectory] = copyReader.GetView(), storedView, s.root.GetView()
	maps.DeleteFunc(views, func(_ string, view *client.View) bool { return view == nil })
	depotView := s.fetchDepotView(ctx, slices.Collect(maps.Values(views)))
	if depotView == nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(views)) {
		if err := s.root.CompareViews(ctx, views[name], depotView); isConflict(err) {
			return fmt.Errorf("compare the depots with the checkpoint of %s: %w", name, err)
		}
	}
	return nil
}

// fetchDepotView returns the view of the depots, or nil. It tries the addresses of the genesis, and then those of views from the newest.
func (s *archiveState) fetchDepotView(ctx context.Context, views []*client.View) *client.View {
	slices.SortFunc(views, func(a, b *client.View) int { return cmp.Compare(b.GetHeight(), a.GetHeight()) })
	rosters := []*protocol.Roster{&s.root.GetNetwork().Genesis.Depots}
	for _, view := range views {
		if !slices.ContainsFunc(rosters, func(roster *protocol.Roster) bool { return protocol.HashValue(roster) == view.GetState().Roster }) {
			rosters = append(rosters, &view.Roster)
		}
	}
	for _, roster := range rosters {
		if reader, err := s.openSyncedReader(ctx, "", roster); err == nil {
			view := reader.GetView()
			_ = reader.Close() // It has no state to lose.
			return view
		}
	}
	return nil
}

// checkEarlierProgress fails if view is older than what a release up to 0.3 has verified of this copy.
func (s *archiveState) checkEarlierProgress(view *client.View) error {
	path, rootView := s.copyDirectory+"-"+cmdutil.ProgressFileSuffix, s.root.GetView()
	data, err := durable.ReadFile(durable.OS, path, client.MaxStateSize)
	if errors.Is(err, os.ErrNotExist) || rootView == nil {
		return nil
	}
	var record struct {
		Ledger []struct {
			End uint64 `json:"end"`
		} `json:"ledger"`
	}
	if err == nil {
		err = json.Unmarshal(data, &record)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if count := len(record.Ledger); count > 0 && record.Ledger[count-1].End > view.GetState().SummaryCount {
		return fmt.Errorf("%w: %w: the archive has %d summaries, but %s records %d", client.ErrUnavailable, client.ErrStale,
			view.GetState().SummaryCount, path, record.Ledger[count-1].End)
	}
	return nil
}

func isConflict(err error) bool {
	_, isFound := errors.AsType[*client.ConflictError](err)
	return isFound
}
