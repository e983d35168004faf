package cli

import (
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

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// A state directory has a subdirectory for each copy of an archive, because the head of a finished archive never
// advances, and would be stale beside the checkpoint of a later source. Every reader compares its log with the
// other checkpoints of the directory before it stores its own.
const (
	copyDirectoryPrefix = "archive-"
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
				delete(pendingViews, path)
			}
		}
		return nil
	}
}

// archiveState is the state directory of the audit of one copy.
type archiveState struct {
	// root locks the directory, reads from the depots, and has the view of "sync" or of their audit, if any.
	root                         *client.Client
	rootDirectory, copyDirectory string
}

func openArchiveState(command *cobra.Command, flags *readerFlags, directory, archiveName string) (*archiveState, error) {
	network, err := flags.loadNetwork(command)
	if err != nil {
		return nil, err
	}
	root, err := client.Open(network, client.Options{StateDirectory: directory, FailoverTimeout: readerFailoverTimeout, DialContext: dialContext})
	name := fmt.Sprintf("%s%.16s", copyDirectoryPrefix, protocol.HashBytes([]byte(archiveName)).String())
	return &archiveState{root: root, rootDirectory: directory, copyDirectory: filepath.Join(directory, name)}, err
}

// checkView is the client.Options.CheckView of the copy. It requires a proof for each other checkpoint, from the
// archive or else from the depots. Without the depots, that for a longer copy is left to the next audit of that copy.
func (s *archiveState) checkView(ctx context.Context, reader *client.Client, view *client.View) error {
	views, err := loadCopyViews(s.root.GetNetwork(), s.rootDirectory, s.copyDirectory)
	if err != nil {
		return err
	}
	if rootView := s.root.GetView(); rootView != nil {
		views[s.rootDirectory] = rootView
	}
	if err := s.checkEarlierProgress(view); err != nil {
		return err
	}
	var firstErr error // A conflict takes precedence, because it has evidence.
	for _, path := range slices.Sorted(maps.Keys(views)) {
		err := reader.CompareViews(ctx, views[path], view)
		isInvalid := errors.Is(err, client.ErrVerification)
		if err == nil {
			continue
		}
		// After an invalid proof, the depots can only add the evidence, for which the archive lacks a header.
		if !isConflict(err) {
			depotErr := s.root.CompareViews(ctx, views[path], view)
			isLongerCopy := path != s.rootDirectory && views[path].GetHeight() > view.GetHeight()
			if !isInvalid && (depotErr == nil || isLongerCopy && !errors.Is(depotErr, client.ErrVerification) && !isConflict(depotErr) && ctx.Err() == nil) {
				continue
			} else if isConflict(depotErr) || !isInvalid {
				err = fmt.Errorf("through the depots: %w", depotErr)
			}
		}
		if err = fmt.Errorf("compare the archive with the checkpoint in %s: %w", path, err); isConflict(err) {
			return err
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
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
