// Package auditcmd implements the commands audit and archive.
package auditcmd

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/netconfig"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/protocol"
)

// archiveTimeout is long, because an archive has no other source, and a response may need a whole segment.
const archiveTimeout = time.Minute

const auditDescription = `Verify the ledger and recompute the models from public data.

The ledger audit checks every block, signature, seed, sample, cutoff and exclusion, and detects an
invalid history even if a quorum of validators signed it. Unless --ledger-only is given, the audit also
checks the hash and norms of every blob and recomputes every model bit for bit.

Without a selection it covers the whole ledger and the content that the network still retains, and
counts the expired rounds. With --state it covers the rounds since the stored checkpoint.
An audit covers one task, and downloads no blob or model of another.
A depot that fails is reported, and the audit continues with the others.`

const auditExamples = `  fedledger audit --round 1200
  fedledger audit --ledger-only --state audit-state
  fedledger audit --since 2027-01-01 --until 2027-01-31 --sample 20 --state audit-state
  fedledger audit --task experiment-a
  fedledger audit --first-round 1000 --suspects
  fedledger audit --archive january
  fedledger audit --archive https://example.org/2027 --state audit-state`

// auditMemoryLimit is above the memory of an audit at the default size. The sums of a large model exceed it.
const auditMemoryLimit = 768 << 20

func NewAuditCommand() *cobra.Command {
	var flags cmdutil.ReaderFlags
	var selection selectionFlags
	var archiveLocation, suspectsPath, namesPath string
	var isFollowing bool
	command := &cobra.Command{
		Use:     "audit",
		Short:   "Verify the ledger and recompute the models",
		Long:    auditDescription,
		Example: auditExamples,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := selection.parseOptions(command)
			if err != nil {
				return err
			}
			options.IsArchive = archiveLocation != ""
			if options.IsArchive {
				flags.StoreURLs, flags.FailoverTimeout, options.ArchiveName = []string{archiveLocation}, archiveTimeout, archiveLocation
				if !strings.Contains(archiveLocation, "://") {
					if options.ArchiveName, err = filepath.Abs(archiveLocation); err != nil {
						return err
					}
				}
			}
			if !options.IsLedgerOnly {
				defer daemon.LimitGarbage(auditMemoryLimit)()
			}
			runAudit := auditFunction(audit.Run)
			if isFollowing {
				runAudit = audit.Follow
			}
			if options.IsArchive && options.StateDirectory != "" {
				state, err := openArchiveState(command, &flags, options.StateDirectory, options.ArchiveName)
				if err != nil {
					return err
				}
				defer state.root.Close()
				options.StateDirectory, flags.CheckView = state.copyDirectory, state.checkView
				runAudit = state.addEvidenceSearch(runAudit)
			}
			if suspectsPath != "" {
				if err := cmdutil.CheckAbsent(suspectsPath); err != nil {
					return err
				}
				options.FindsSuspects, runAudit = true, addSuspectsFile(runAudit, suspectsPath)
			}
			names, err := netconfig.ReadStopNames(namesPath)
			if err != nil {
				return err
			}
			return reportAudit(command, &flags, options, addSuspectNames(runAudit, names))
		},
	}
	flags.Register(command)
	selection.register(command)
	command.Flags().BoolVar(&selection.options.SkipsModelDownloads, "skip-model-downloads", false, "recompute the models without checking that their files are served")
	command.Flags().StringVar(&selection.options.StateDirectory, "state", "", "check the log against the checkpoint in `DIR`, and resume from the progress recorded there")
	command.Flags().StringVar(&archiveLocation, "archive", "", "audit the rounds of the archive at `LOCATION`, a directory or an http, https or s3 URL")
	command.Flags().BoolVar(&selection.options.FindsSuspects, "suspects", false, "list units that are repeatedly excluded or whose updates persistently stand out")
	command.Flags().StringVar(&suspectsPath, "suspects-file", "", "like --suspects, and write the active ones to a new CSV `FILE` for a revocation")
	command.Flags().StringVar(&namesPath, "names", "", netconfig.StopNamesUsage)
	command.Flags().BoolVar(&isFollowing, "follow", false, "keep auditing each round as it finishes, until --last-round")
	command.MarkFlagsMutuallyExclusive("archive", "store")
	for _, name := range []string{"archive", "since", "until", "sample"} {
		command.MarkFlagsMutuallyExclusive("follow", name)
	}
	return command
}

// addSuspectsFile makes runAudit write its suspects to path, unless verification stopped early.
// The file has no stop names, because a spreadsheet could take one for a formula.
func addSuspectsFile(runAudit auditFunction, path string) auditFunction {
	return func(ctx context.Context, lightClient *client.Client, options audit.Options) (*audit.Report, error) {
		report, err := runAudit(ctx, lightClient, options)
		if err != nil && !errors.Is(err, client.ErrExpired) {
			return report, err
		}
		data := []byte("key,update_count,exclusion_count,compared_count,mean_agreement,mean_similarity,mean_dominance\n")
		for _, suspect := range report.Suspects {
			if !suspect.IsRevoked {
				data = fmt.Appendf(data, "%s,%d,%d,%d,%.3f,%.3f,%.3f\n", suspect.Unit, suspect.UpdateCount, suspect.ExclusionCount,
					suspect.ComparedCount, suspect.MeanAgreement, suspect.MeanSimilarity, suspect.MeanDominance)
			}
		}
		if writeErr := cmdutil.CreateFile(path, data); writeErr != nil {
			return report, writeErr
		}
		return report, err
	}
}

// addSuspectNames makes runAudit report the private names of its suspects.
func addSuspectNames(runAudit auditFunction, names netconfig.StopNames) auditFunction {
	return func(ctx context.Context, lightClient *client.Client, options audit.Options) (*audit.Report, error) {
		report, err := runAudit(ctx, lightClient, options)
		if report != nil {
			for index, suspect := range report.Suspects {
				report.Suspects[index].Name = names.GetName(protocol.Unit{Key: suspect.Unit, Name: suspect.Name})
			}
		}
		return report, err
	}
}
