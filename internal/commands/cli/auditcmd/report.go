package auditcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/proposalcmd"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// progressPeriod is the time between progress lines.
	progressPeriod = 5 * time.Second
	// minAnnouncedBytes is the download size from which a followed batch of rounds is announced.
	minAnnouncedBytes = 100e6
)

// auditOutput is the JSON result of an audit, which is also printed after an error.
type auditOutput struct {
	NetworkID  protocol.Hash `json:"network_id"`
	IsVerified bool          `json:"verified"`
	Error      *auditError   `json:"error,omitempty"`
	*audit.Report
	Rounds []audit.RoundReport `json:"rounds"`
	Faults []audit.Fault       `json:"faults"`
	// LaterProposals is the result of listLaterProposals.
	LaterProposals []client.ProposalRecord `json:"later_proposals,omitempty"`
}

// auditError has a round and a height if it is a failed verification of a round.
type auditError struct {
	Message  string `json:"message"`
	ExitCode int    `json:"exit_code"`
	Round    uint64 `json:"round,omitzero"`
	Height   uint64 `json:"height,omitzero"`
}

type auditFunction func(context.Context, *client.Client, audit.Options) (*audit.Report, error)

// reportAudit calls runAudit and prints its plan, progress and result.
func reportAudit(command *cobra.Command, flags *cmdutil.ReaderFlags, options audit.Options, runAudit auditFunction) error {
	lightClient, err := flags.OpenClient(command, options.StateDirectory)
	if err != nil {
		return err
	}
	defer lightClient.Close()
	stdout := command.OutOrStdout()
	output := &auditOutput{NetworkID: lightClient.GetNetwork().ID, Rounds: []audit.RoundReport{}}
	progress := &progressPrinter{writer: command.ErrOrStderr(), startTime: time.Now()}
	options.OnPlan, options.OnProgress = progress.printPlan, progress.printProgress
	options.OnOutage = func(err error) { cmdutil.PrintLine(command.ErrOrStderr(), "warning: retrying after: %v", err) }
	var lastSummary protocol.Summary
	options.OnRound = func(round audit.RoundReport) {
		lastSummary = round.Summary
		progress.countRound(&round)
		if flags.IsJSON {
			output.Rounds = append(output.Rounds, round)
		} else {
			cmdutil.PrintLine(stdout, "%s%s", cmdutil.DescribeSummary(&round.Summary), contentDescriptions[round.Content])
			printRoundGovernance(stdout, &round)
		}
	}
	output.Report, err = runAudit(command.Context(), lightClient, options)
	output.IsVerified, output.Faults = err == nil, flags.Faults.ListFaults()
	if err == nil && !options.IsArchive && lastSummary.Round > 0 && command.Context().Err() == nil {
		output.LaterProposals = listLaterProposals(command, lightClient, &lastSummary)
	}
	if !flags.IsJSON {
		for _, record := range output.LaterProposals {
			cmdutil.PrintLine(stdout, "later %s", proposalcmd.DescribeProposalRecord(&record))
		}
		return cmp.Or(err, printAuditResult(stdout, output, options.IsLedgerOnly, time.Since(progress.startTime)))
	}
	if err != nil {
		output.Error = &auditError{Message: err.Error(), ExitCode: cmdutil.GetExitCode(err)}
		if failure, isFailure := errors.AsType[*audit.Failure](err); isFailure {
			output.Error.Round, output.Error.Height = failure.Round, failure.Height
		}
	}
	return cmp.Or(err, cmdutil.WriteJSON(stdout, output))
}

var contentDescriptions = map[audit.ContentStatus]string{
	audit.ContentVerified:   "; verified",
	audit.ContentExpired:    "; ledger verified, content expired",
	audit.ContentNotChecked: "; ledger verified",
}

func printAuditResult(writer io.Writer, output *auditOutput, isLedgerOnly bool, duration time.Duration) error {
	report := output.Report
	if report.Suspects != nil {
		if err := printSuspects(writer, report.Suspects); err != nil {
			return err
		}
	}
	if report.SampleSeed != 0 {
		cmdutil.PrintLine(writer, "repeat this sample with --seed %d", report.SampleSeed)
	}
	if !output.IsVerified {
		return nil
	}
	if len(report.OtherTasks) > 0 {
		cmdutil.PrintLine(writer, "this covers task %s; select one of %v with --task", report.Task, report.OtherTasks)
	}
	if report.ResumedCount > 0 {
		cmdutil.PrintLine(writer, "an earlier audit verified %s of the selection", cmdutil.FormatCount(report.ResumedCount, "round"))
	}
	if report.UnauditedCount > 0 {
		cmdutil.PrintLine(writer, "no audit has verified %s before the stored checkpoint; add --first-round 1 to include all", cmdutil.FormatCount(report.UnauditedCount, "round"))
	}
	if report.ExpiredCount > 0 {
		cmdutil.PrintLine(writer, "the content of %s has expired and was not verified", cmdutil.FormatCount(report.ExpiredCount, "round"))
	}
	level, blobs := "ledger audit", ""
	if !isLedgerOnly {
		level, blobs = "audit", fmt.Sprintf(", %s (%s)", cmdutil.FormatCount(report.BlobCount, "blob"), cmdutil.FormatBytes(report.BlobBytes))
	}
	rounds := cmdutil.FormatCount(report.RoundCount-report.ExpiredCount, "round")
	if report.ExpiredCount > 0 {
		rounds += fmt.Sprintf(" and the ledger of %d more", report.ExpiredCount)
	}
	cmdutil.PrintLine(writer, "%s passed in %.2f s: %s, %s, %s%s; checkpoint of size %d from %s", level, duration.Seconds(),
		rounds, cmdutil.FormatCount(report.BlockCount, "block"), cmdutil.FormatCount(report.SignatureCount, "signature"),
		blobs, report.Checkpoint.Size, cmdutil.FormatCount(report.ComparedCount, "source"))
	return nil
}

func printSuspects(writer io.Writer, suspects []audit.Suspect) error {
	cmdutil.PrintLine(writer, "found %s", cmdutil.FormatCount(len(suspects), "suspect"))
	if len(suspects) == 0 {
		return nil
	}
	rows := cmdutil.NewTable(writer, "UNIT", "UPDATES", "EXCLUDED", "AGREEMENT", "SIMILARITY", "DOMINANCE", "REVOKED", "STOP")
	for _, suspect := range suspects {
		formatScore := func(score float64) string {
			if suspect.ComparedCount == 0 {
				return "-"
			}
			return fmt.Sprintf("%.2f", score)
		}
		rows.AddRow(suspect.Unit, suspect.UpdateCount, suspect.ExclusionCount,
			formatScore(suspect.MeanAgreement), formatScore(suspect.MeanSimilarity), formatScore(suspect.MeanDominance), suspect.IsRevoked, suspect.Name)
	}
	return rows.Flush()
}

// progressPrinter prints the plan of an audit, and its progress once per progressPeriod.
type progressPrinter struct {
	writer               io.Writer
	startTime, printTime time.Time
	// total is the sum of the latest plan and the rounds that had finished before it.
	total, finished audit.Plan
	hasPrinted      bool
}

func (p *progressPrinter) countRound(round *audit.RoundReport) {
	p.finished.RoundCount++
	if round.Content == audit.ContentVerified {
		p.finished.BlobCount += uint64(round.CommittedCount)
	}
}

func (p *progressPrinter) printPlan(plan audit.Plan) {
	if !p.hasPrinted || plan.DownloadBytes >= minAnnouncedBytes {
		cmdutil.PrintLine(p.writer, "auditing %s with %s: about %s to download",
			cmdutil.FormatCount(plan.RoundCount, "round"), cmdutil.FormatCount(plan.BlobCount, "blob"), cmdutil.FormatBytes(plan.DownloadBytes))
	}
	p.total.RoundCount, p.total.BlobCount = p.finished.RoundCount+plan.RoundCount, p.finished.BlobCount+plan.BlobCount
	p.hasPrinted, p.printTime = true, time.Now()
}

func (p *progressPrinter) printProgress(counts audit.Counts) {
	if time.Since(p.printTime) < progressPeriod {
		return
	}
	p.printTime = time.Now()
	cmdutil.PrintLine(p.writer, "progress after %s: %d of %d rounds, %d of %d blobs (%s)", time.Since(p.startTime).Round(time.Second),
		counts.RoundCount, p.total.RoundCount, counts.BlobCount, p.total.BlobCount, cmdutil.FormatBytes(counts.BlobBytes))
}
