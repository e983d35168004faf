// Package cli implements the commands of the fedledger binary.
//
// Each command has its own file and is listed in newRootCommand. A command writes its
// result to standard output, and diagnostics and progress to standard error. It stops
// when its context is cancelled, and reports a failure by returning an error, which
// getExitCode maps to the exit code.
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
	root := newGroupCommand("fedledger", "Auditable federated learning without a coordinator", newVersionCommand())
	addSection(root, "Run:", newDevnetCommand(), newValidatorCommand(), newStoreCommand(), newEvaluatorCommand(), newUnitCommand())
	addSection(root, "Read and verify:",
		newStatusCommand(), newMetricsCommand(), newSyncCommand(), newAuditCommand(), newArchiveCommand(),
		newModelCommand(), newBlockCommand(), newReceiptCommand(), newEvidenceCommand())
	addSection(root, "Set up and govern:", newKeyCommand(), newDepotCommand(), newGenesisCommand(), newProposalCommand())
	addSection(root, "Work with sensor data:",
		newSensorCommand(), newPredictCommand(), newEvaluateCommand(), newSimulateCommand(), newCalibrateCommand())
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

// newGroupCommand returns a command that only holds subcommands. Calling it with an
// unknown subcommand is a usage error; calling it with none prints its help.
func newGroupCommand(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  rejectUnknownSubcommand,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}

// explainFlagError prefers the error for an unknown subcommand, whose flags its parent cannot know.
func explainFlagError(command *cobra.Command, flagErr error) error {
	if !command.HasSubCommands() {
		return flagErr
	}
	return cmp.Or(command.ValidateArgs(command.Flags().Args()), flagErr)
}

func rejectUnknownSubcommand(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		return nil
	}
	command.SuggestionsMinimumDistance = 2
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return newUsageError("unknown command %q; similar commands: %s", arguments[0], strings.Join(suggestions, ", "))
	}
	return newUsageError("unknown command %q", arguments[0])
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
	output := &trackingWriter{Writer: stdout}
	root.SetOut(output)
	root.SetErr(stderr)
	hasStarted := false
	notifyOnStart(root, func() { hasStarted = true })

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	exitCode := exitUsage
	if hasStarted {
		exitCode = getExitCode(err)
	}
	for line := range strings.SplitSeq("error: "+err.Error(), "\n") {
		printLine(stderr, "%s", line)
	}
	if isJSON, _ := command.Flags().GetBool("json"); isJSON && !output.hasWritten.Load() {
		_ = writeJSON(stdout, map[string]any{"error": map[string]any{"message": err.Error(), "exit_code": exitCode}})
	}
	saveEvidence(stderr, err)
	if exitCode == exitUsage {
		printLine(stderr, "Run '%s --help' for usage.", command.CommandPath())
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
