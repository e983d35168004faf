package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// A state directory has a subdirectory for each copy of an archive, because the head of a finished archive never
// advances, and would be stale beside the checkpoint of a later source. Every reader compares its log with the
// other checkpoints of the directory before it stores its own.
const (
	copyDirectoryPrefix = "archive-"
	// locationFileName holds the absolute path or the URL of a copy.
	locationFileName = "location"
	// comparedFileName holds the checkpoint of a copy that is known to belong to the log of the root.
	comparedFileName = "compared-checkpoint"
	// progressFileSuffix ends the name of a progress file. Releases up to 0.3 kept that of a copy in the root,
	// beside the one checkpoint of all sources.
	progressFileSuffix = "audit-progress.json"
)

var copyDirectoryPattern = regexp.MustCompile("^" + copyDirectoryPrefix + "[0-9a-f]{16}$")

// loadCopyViews returns the stored views of the copies in directory by path, except that in omittedPath.
func loadCopyViews(network *protocol.Network, directory, omittedPath string) (map[string]*client.View, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	views := map[string]*client.View{}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if !entry.IsDir() || !copyDirectoryPattern.MatchString(entry.Name()) || path == omittedPath {
			continue
		}
		other, err := client.Open(network, client.Options{StateDirectory: path})
		if err != nil {
			return nil, err
		}
		if view := other.GetView(); view != nil {
			views[path] = view
		}
		if err := other.Close(); err != nil {
			return nil, err
		}
	}
	return views, nil
}

// newNetworkCheck returns the client.Options.CheckView of a reader of the network with the state in directory.
// The network must prove that it continues each copy.
func newNetworkCheck(directory string) func(context.Context, *client.Client, *client.View) error {
	var pendingViews map[string]*client.View
	return func(ctx context.Context, reader *client.Client, view *client.View) (err error) {
		if pendingViews == nil {
			if pendingViews, err = loadCopyViews(reader.GetNetwork(), directory, ""); err != nil {
				return err
			}
		}
		for path, other := range pendingViews {
			if err := reader.CompareViews(ctx, other, view); err != nil {
				return fmt.Errorf("compare the network with the checkpoint in %s: %w", path, err)
			}
			if view.GetHeight() >= other.GetHeight() { // Every later view extends this one.
				if err := recordComparison(path, other); err != nil {
					return err
				}
				delete(pendingViews, path)
			}
		}
		return nil
	}
}

func recordComparison(copyDirectory string, view *client.View) error {
	if isCompared(copyDirectory, view) {
		return nil
	}
	return durable.WriteFile(durable.OS, filepath.Join(copyDirectory, comparedFileName), protocol.Encode(&view.Checkpoint.Checkpoint))
}

// isCompared is false for an unreadable record, so that the comparison is repeated.
func isCompared(copyDirectory string, view *client.View) bool {
	data, err := durable.ReadFile(durable.OS, filepath.Join(copyDirectory, comparedFileName), client.MaxStateSize)
	return err == nil && bytes.Equal(data, protocol.Encode(&view.Checkpoint.Checkpoint))
}

// archiveState is the state directory of the audit of one copy.
type archiveState struct {
	// root locks the directory, reads from the depots, and has the view of "sync" or of their audit, if any.
	root                         *client.Client
	rootDirectory, copyDirectory string
	location                     string
}

func openArchiveState(command *cobra.Command, flags *readerFlags, directory, archiveName string) (*archiveState, error) {
	network, err := flags.loadNetwork(command)
	if err != nil {
		return nil, err
	}
	root, err := client.Open(network, client.Options{StateDirectory: directory, FailoverTimeout: readerFailoverTimeout, DialContext: dialContext})
	name := fmt.Sprintf("%s%.16s", copyDirectoryPrefix, protocol.HashBytes([]byte(archiveName)).String())
	return &archiveState{root: root, rootDirectory: directory, copyDirectory: filepath.Join(directory, name), location: archiveName}, err
}

// checkView is the client.Options.CheckView of the copy. It requires a proof for each other checkpoint.
func (s *archiveState) checkView(ctx context.Context, reader *client.Client, view *client.View) error {
	views, err := loadCopyViews(s.root.GetNetwork(), s.rootDirectory, s.copyDirectory)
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
	if rootView != nil && !isCompared(s.copyDirectory, view) {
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
		firstErr = recordComparison(s.copyDirectory, view)
	}
	if firstErr != nil {
		return firstErr
	}
	return durable.WriteFile(durable.OS, filepath.Join(s.copyDirectory, locationFileName), []byte(s.location))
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
	location, err := durable.ReadFile(durable.OS, filepath.Join(path, locationFileName), client.MaxStateSize)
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
	options := client.Options{InitialRoster: roster, FailoverTimeout: readerFailoverTimeout, DialContext: dialContext, AcceptSingleHead: true}
	if location != "" {
		options.Mirrors, options.FailoverTimeout = []string{location}, archiveTimeout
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
	views, err := loadCopyViews(s.root.GetNetwork(), s.rootDirectory, s.copyDirectory)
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
	path, rootView := s.copyDirectory+"-"+progressFileSuffix, s.root.GetView()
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
