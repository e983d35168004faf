package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// copyDirectoryPrefix starts the name of the state directory of a copy of an archive. Releases up to 0.3 used
// it for the progress file of a copy, and stored the copy's checkpoint in the root.
const copyDirectoryPrefix = "archive-"

// networkProgressFileName exists in a state directory once it has served an audit of the depots.
const networkProgressFileName = "audit-progress.json"

// archiveState is a state directory in which each copy of an archive has its own subdirectory. The head of
// a finished archive never advances, so it would be stale beside the checkpoint of a later source.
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

// addComparison makes runAudit compare the log of the archive with the other checkpoints of s. It does so
// after a failure too, because a conflict is the more important result.
func (s *archiveState) addComparison(runAudit auditFunction) auditFunction {
	return func(ctx context.Context, archiveClient *client.Client, options audit.Options) (*audit.Report, error) {
		report, err := runAudit(ctx, archiveClient, options)
		if archiveClient.GetView() == nil || isConflict(err) {
			return report, err
		}
		if comparisonErr := s.compareCheckpoints(ctx, archiveClient); err == nil || isConflict(comparisonErr) {
			err = comparisonErr
		}
		return report, err
	}
}

// compareCheckpoints requires a proof for a checkpoint of the network, from the archive or else from the depots.
// The checkpoint of another copy can only conflict, because neither copy need have the hashes of that proof.
func (s *archiveState) compareCheckpoints(ctx context.Context, archiveClient *client.Client) error {
	entries, err := os.ReadDir(s.rootDirectory)
	if err != nil {
		return err
	}
	view, isRootOfCopy := archiveClient.GetView(), false
	for _, entry := range entries {
		path := filepath.Join(s.rootDirectory, entry.Name())
		if !strings.HasPrefix(entry.Name(), copyDirectoryPrefix) || path == s.copyDirectory {
			continue
		} else if !entry.IsDir() {
			isRootOfCopy = true
			continue
		}
		other, err := client.Open(s.root.GetNetwork(), client.Options{StateDirectory: path})
		if err != nil {
			return err
		}
		if err := other.Close(); err != nil {
			return err
		}
		if otherView := other.GetView(); otherView != nil {
			if err := archiveClient.CompareViews(ctx, otherView, view); isConflict(err) {
				return err
			}
		}
	}
	rootView := s.root.GetView()
	if rootView == nil {
		return nil
	}
	switch err := archiveClient.CompareViews(ctx, rootView, view); {
	case err == nil || isConflict(err):
		return err
	case isRootOfCopy && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == networkProgressFileName }):
		return nil
	}
	if err := s.root.CompareViews(ctx, rootView, view); err != nil {
		return fmt.Errorf("compare the archive with the checkpoint in %s, through the depots: %w", s.rootDirectory, err)
	}
	return nil
}

func isConflict(err error) bool {
	_, isFound := errors.AsType[*client.ConflictError](err)
	return isFound
}
