// Package cli implements the commands of the fedledger binary.
//
// Each group of commands has a subpackage, and newRootCommand lists them. A command writes its
// result to standard output, and diagnostics and progress to standard error. It stops
// when its context is cancelled, and reports a failure by returning an error, which
// cmdutil.GetExitCode maps to the exit code.
package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/internal/commands/cli/auditcmd"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/cli/proposalcmd"
	"github.com/ciderlane/fedledger/internal/commands/cli/readcmd"
	"github.com/ciderlane/fedledger/internal/commands/cli/runcmd"
	"github.com/ciderlane/fedledger/internal/commands/cli/sensorcmd"
	"github.com/ciderlane/fedledger/internal/commands/cli/setupcmd"
	"github.com/ciderlane/fedledger/internal/commands/cli/statuscmd"
	"github.com/ciderlane/fedledger/internal/commands/flagcheck"
	"github.com/ciderlane/fedledger/internal/platform/version"
)

const rootDescription = `fedledger trains a shared model across many devices and records every round on a
Byzantine fault tolerant ledger that anyone can audit.

Exit codes:
  0  success, or verified
  1  failure, or verification failed
  2  usage error
  3  unreachable, interrupted or not yet available
  4  content expired`

func newRootCommand() *cobra.Command {
	root := cmdutil.NewGroupCommand("fedledger", "Auditable federated learning without a coordinator", newVersionCommand())
	addSection(root, "Run:", runcmd.NewDevnetCommand(), runcmd.NewValidatorCommand(), runcmd.NewStoreCommand(), runcmd.NewEvaluatorCommand(), runcmd.NewUnitCommand())
	addSection(root, "Read and verify:",
		statuscmd.NewCommand(), readcmd.NewMetricsCommand(), readcmd.NewSyncCommand(), auditcmd.NewAuditCommand(), auditcmd.NewArchiveCommand(),
		readcmd.NewModelCommand(), readcmd.NewBlockCommand(), readcmd.NewReceiptCommand(), readcmd.NewEvidenceCommand())
	addSection(root, "Set up and govern:", setupcmd.NewKeyCommand(), setupcmd.NewDepotCommand(), setupcmd.NewGenesisCommand(), proposalcmd.NewCommand())
	addSection(root, "Work with sensor data:",
		sensorcmd.NewSensorCommand(), sensorcmd.NewPredictCommand(), sensorcmd.NewEvaluateCommand(), sensorcmd.NewSimulateCommand(), sensorcmd.NewCalibrateCommand())
	root.Long = rootDescription
	root.Version = version.Get()
	root.SilenceErrors = true
	root.SilenceUsage = true
	root.SetFlagErrorFunc(explainFlagError)
	return root
}

// addSection adds commands to root, whose help lists them under title.
func addSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// explainFlagError prefers the error for an unknown subcommand, whose flags its parent cannot know.
func explainFlagError(command *cobra.Command, flagErr error) error {
	if !command.HasSubCommands() {
		return flagErr
	}
	return cmp.Or(command.ValidateArgs(command.Flags().Args()), flagErr)
}

// Main runs the command in os.Args and returns its exit code. The first SIGINT or
// SIGTERM cancels the command's context, and the second one terminates the process.
func Main() int {
	ctx, stopNotifications := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stopNotifications()
	context.AfterFunc(ctx, stopNotifications)
	return Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
}

// Run runs the command in arguments and returns its exit code. stderr must be safe for
// concurrent use.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	flagcheck.SetArguments(root, arguments)
	output := &cmdutil.TrackingWriter{Writer: stdout}
	root.SetOut(output)
	root.SetErr(stderr)
	hasStarted := false
	notifyOnStart(root, func() { hasStarted = true })

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return cmdutil.ExitSuccess
	}
	exitCode := cmdutil.ExitUsage
	if hasStarted {
		exitCode = cmdutil.GetExitCode(err)
	}
	for line := range strings.SplitSeq("error: "+err.Error(), "\n") {
		cmdutil.PrintLine(stderr, "%s", line)
	}
	if isJSON, _ := command.Flags().GetBool("json"); isJSON && !output.HasWritten.Load() {
		_ = cmdutil.WriteJSON(stdout, map[string]any{"error": map[string]any{"message": err.Error(), "exit_code": exitCode}})
	}
	readcmd.SaveEvidence(stderr, err)
	if exitCode == cmdutil.ExitUsage {
		cmdutil.PrintLine(stderr, "Run '%s --help' for usage.", command.CommandPath())
	}
	return exitCode
}

// notifyOnStart makes command and its descendants call onStart before RunE. cobra has
// no type for its flag and argument errors, but returns all of them before that call.
func notifyOnStart(command *cobra.Command, onStart func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onStart()
			return run(command, arguments)
		}
	}
	for _, subcommand := range command.Commands() {
		notifyOnStart(subcommand, onStart)
	}
}
