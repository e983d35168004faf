package cmdutil

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// A state directory has a subdirectory for each copy of an archive, because the head of a finished archive never
// advances, and would be stale beside the checkpoint of a later source. Every reader compares its log with the
// other checkpoints of the directory before it stores its own.
const (
	CopyDirectoryPrefix = "archive-"
	// LocationFileName holds the absolute path or the URL of a copy.
	LocationFileName = "location"
	// comparedFileName holds the checkpoint of a copy that is known to belong to the log of the root.
	comparedFileName = "compared-checkpoint"
	// ProgressFileSuffix ends the name of a progress file. Releases up to 0.3 kept that of a copy in the root,
	// beside the one checkpoint of all sources.
	ProgressFileSuffix = "audit-progress.json"
)

var copyDirectoryPattern = regexp.MustCompile("^" + CopyDirectoryPrefix + "[0-9a-f]{16}$")

// LoadCopyViews returns the stored views of the copies in directory by path, except that in omittedPath.
func LoadCopyViews(network *protocol.Network, directory, omittedPath string) (map[string]*client.View, error) {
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
			if pendingViews, err = LoadCopyViews(reader.GetNetwork(), directory, ""); err != nil {
				return err
			}
		}
		for path, other := range pendingViews {
			if err := reader.CompareViews(ctx, other, view); err != nil {
				return fmt.Errorf("compare the network with the checkpoint in %s: %w", path, err)
			}
			if view.GetHeight() >= other.GetHeight() { // Every later view extends this one.
				if err := RecordComparison(path, other); err != nil {
					return err
				}
				delete(pendingViews, path)
			}
		}
		return nil
	}
}

func RecordComparison(copyDirectory string, view *client.View) error {
	if IsCompared(copyDirectory, view) {
		return nil
	}
	return durable.WriteFile(durable.OS, filepath.Join(copyDirectory, comparedFileName), protocol.Encode(&view.Checkpoint.Checkpoint))
}

// IsCompared is false for an unreadable record, so that the comparison is repeated.
func IsCompared(copyDirectory string, view *client.View) bool {
	data, err := durable.ReadFile(durable.OS, filepath.Join(copyDirectory, comparedFileName), client.MaxStateSize)
	return err == nil && bytes.Equal(data, protocol.Encode(&view.Checkpoint.Checkpoint))
}
