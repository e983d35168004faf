package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// readerFailoverTimeout does not shrink with the round period, as that of a unit does. A reader
// has no deadline, and a shorter timeout reports busy depots as failed.
const readerFailoverTimeout = 5 * time.Second

// dialContext is nil, which selects TCP, except in tests that run commands in virtual time.
var dialContext func(ctx context.Context, network, address string) (net.Conn, error)

// readerFlags holds the flags of every command that reads a network.
type readerFlags struct {
	genesisPath string
	storeURLs   []string
	isJSON      bool
	task        protocol.TaskName
	// failoverTimeout applies if it exceeds readerFailoverTimeout.
	failoverTimeout time.Duration
	// acceptsSingleHead is client.Options.AcceptSingleHead.
	acceptsSingleHead bool
	// checkView is client.Options.CheckView. With a state directory, the default is newNetworkCheck.
	checkView func(context.Context, *client.Client, *client.View) error
	// network is nil until loadNetwork.
	network *protocol.Network
	// unitStorage, unless nil, holds the checkpoint from which the client starts.
	unitStorage client.Storage
	// initialRoster is client.Options.InitialRoster.
	initialRoster *protocol.Roster
	// faults holds the failed sources of the client from openClient.
	faults readerFaultLog
}

func (f *readerFlags) register(command *cobra.Command) {
	f.registerOffline(command)
	command.Flags().StringArrayVar(&f.storeURLs, "store", nil, "read only from the store, mirror or directory at `URL` (repeatable; default: all depots)")
}

// registerTask adds the flag of a command that concerns one model.
func (f *readerFlags) registerTask(command *cobra.Command) {
	command.Flags().TextVar(&f.task, "task", protocol.DefaultTask, "`NAME` of the task")
}

// openTask is openClient without stored state, for the task of registerTask.
func (f *readerFlags) openTask(command *cobra.Command) (*client.Task, error) {
	lightClient, err := f.openClient(command, "")
	if err != nil {
		return nil, err
	}
	return lightClient.SelectTask(f.task), nil
}

// registerOffline adds the flags of a command that reads no store.
func (f *readerFlags) registerOffline(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.genesisPath, "genesis", "genesis.json", "genesis `FILE` of the network, the only trusted input")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
}

// loadNetwork reads the genesis file and prints its fingerprint on standard error, once.
func (f *readerFlags) loadNetwork(command *cobra.Command) (*protocol.Network, error) {
	if f.network != nil {
		return f.network, nil
	}
	network, err := readNetworkFile(f.genesisPath)
	if err != nil {
		return nil, err
	}
	f.network = network
	printLine(command.ErrOrStderr(), "network %s, fingerprint %s", network.Genesis.Name, network.ID)
	return network, nil
}

// openClient loads the network and returns its client, which keeps its state in memory if
// stateDirectory is empty. Each source that fails gets a warning on standard error.
func (f *readerFlags) openClient(command *cobra.Command, stateDirectory string) (*client.Client, error) {
	network, err := f.loadNetwork(command)
	if err != nil {
		return nil, err
	}
	f.faults.log.OnFault = func(fault audit.Fault) {
		if fault.DepotIndex < 0 {
			printLine(command.ErrOrStderr(), "warning: %s: %s", fault.URL, fault.Message)
		} else {
			printLine(command.ErrOrStderr(), "warning: depot %d at %s: %s", fault.DepotIndex, fault.URL, fault.Message)
		}
	}
	if f.checkView == nil && stateDirectory != "" {
		f.checkView = newNetworkCheck(stateDirectory)
	}
	lightClient, err := client.Open(network, client.Options{
		StateDirectory: stateDirectory, Mirrors: f.storeURLs, Observer: f.faults.observeEvent, CheckView: f.checkView,
		FailoverTimeout: max(readerFailoverTimeout, f.failoverTimeout), DialContext: dialContext, AcceptSingleHead: f.acceptsSingleHead,
		Storage: f.unitStorage, ResetDamagedState: f.unitStorage != nil, InitialRoster: f.initialRoster,
	})
	if errors.Is(err, client.ErrInvalidMirror) {
		return nil, &usageError{err}
	}
	f.faults.client = lightClient
	return lightClient, err
}

// newVerifyCommand returns a command that checks one file against the genesis, without a store.
func newVerifyCommand[Output any](short string, verifyFile func(*protocol.Network, string) (Output, error), printText func(io.Writer, Output) error) *cobra.Command {
	var flags readerFlags
	command := &cobra.Command{Use: "verify FILE", Short: short, Args: cobra.ExactArgs(1)}
	flags.registerOffline(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := flags.loadNetwork(command)
		if err != nil {
			return err
		}
		output, err := verifyFile(network, arguments[0])
		if err != nil {
			return err
		}
		return printResult(command, output, printText)
	}
	return command
}

// readNetworkFile parses the genesis file at path, which all operators must have signed.
func readNetworkFile(path string) (*protocol.Network, error) {
	return readGenesisFile(path, true)
}

// readGenesisFile parses a genesis file with at least requiresAllSignatures signatures. An
// unreadable file is a usage error, and invalid content is a verification failure.
func readGenesisFile(path string, requiresAllSignatures bool) (*protocol.Network, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, newUsageError("read the genesis file: %w", err)
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	if _, err := reader.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return nil, newUsageError("read the genesis file: %w", err)
	}
	network, err := protocol.DecodeNetwork(reader, requiresAllSignatures)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}
