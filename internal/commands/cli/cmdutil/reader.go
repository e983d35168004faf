package cmdutil

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/platform/archive/bucket"
	"github.com/ciderlane/fedledger/protocol"
)

// ReaderFailoverTimeout does not shrink with the round period, as that of a unit does. A reader
// has no deadline, and a shorter timeout reports busy depots as failed.
const ReaderFailoverTimeout = 5 * time.Second

// DialContext is nil, which selects TCP, except in tests that run commands in virtual time.
var DialContext func(ctx context.Context, network, address string) (net.Conn, error)

// NewMirrorTransports returns the client.Options.MirrorTransports of a command.
func NewMirrorTransports() map[string]http.RoundTripper {
	return map[string]http.RoundTripper{bucket.Scheme: bucket.NewReader()}
}

// ReaderFlags holds the flags of every command that reads a network.
type ReaderFlags struct {
	GenesisPath string
	StoreURLs   []string
	IsJSON      bool
	Task        protocol.TaskName
	// FailoverTimeout applies if it exceeds ReaderFailoverTimeout.
	FailoverTimeout time.Duration
	// AcceptsSingleHead is client.Options.AcceptSingleHead.
	AcceptsSingleHead bool
	// CheckView is client.Options.CheckView. With a state directory, the default is newNetworkCheck.
	CheckView func(context.Context, *client.Client, *client.View) error
	// network is nil until LoadNetwork.
	network *protocol.Network
	// UnitStorage, unless nil, holds the checkpoint from which the client starts.
	UnitStorage client.Storage
	// InitialRoster is client.Options.InitialRoster.
	InitialRoster *protocol.Roster
	// Faults holds the failed sources of the client from OpenClient.
	Faults readerFaultLog
}

func (f *ReaderFlags) Register(command *cobra.Command) {
	f.registerOffline(command)
	command.Flags().StringArrayVar(&f.StoreURLs, "store", nil, "read only from the store, mirror, bucket or directory at `URL` (repeatable; default: all depots)")
}

// RegisterTask adds the flag of a command that concerns one model.
func (f *ReaderFlags) RegisterTask(command *cobra.Command) {
	AddTaskFlag(command, &f.Task, "task", TaskUsage)
}

// OpenTask is OpenClient without stored state, for the task of RegisterTask.
func (f *ReaderFlags) OpenTask(command *cobra.Command) (*client.Task, error) {
	lightClient, err := f.OpenClient(command, "")
	if err != nil {
		return nil, err
	}
	return lightClient.SelectTask(f.Task), nil
}

// registerOffline adds the flags of a command that reads no store.
func (f *ReaderFlags) registerOffline(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.GenesisPath, "genesis", "genesis.json", "genesis `FILE` of the network, the only trusted input")
	flags.BoolVar(&f.IsJSON, "json", false, "print the result as JSON")
}

// LoadNetwork reads the genesis file and prints its fingerprint on standard error, once.
func (f *ReaderFlags) LoadNetwork(command *cobra.Command) (*protocol.Network, error) {
	if f.network != nil {
		return f.network, nil
	}
	network, err := ReadNetworkFile(f.GenesisPath)
	if err != nil {
		return nil, err
	}
	f.network = network
	PrintLine(command.ErrOrStderr(), "network %s, fingerprint %s", network.Genesis.Name, network.ID)
	return network, nil
}

// OpenClient loads the network and returns its client, which keeps its state in memory if
// stateDirectory is empty. Each source that fails gets a warning on standard error.
func (f *ReaderFlags) OpenClient(command *cobra.Command, stateDirectory string) (*client.Client, error) {
	network, err := f.LoadNetwork(command)
	if err != nil {
		return nil, err
	}
	f.Faults.log.OnFault = func(fault audit.Fault) {
		if fault.DepotIndex < 0 {
			PrintLine(command.ErrOrStderr(), "warning: %s: %s", fault.URL, fault.Message)
		} else {
			PrintLine(command.ErrOrStderr(), "warning: depot %d at %s: %s", fault.DepotIndex, fault.URL, fault.Message)
		}
	}
	if f.CheckView == nil && stateDirectory != "" {
		f.CheckView = newNetworkCheck(stateDirectory)
	}
	lightClient, err := client.Open(network, client.Options{
		StateDirectory: stateDirectory, Mirrors: f.StoreURLs, Observer: f.Faults.observeEvent, CheckView: f.CheckView,
		FailoverTimeout: max(ReaderFailoverTimeout, f.FailoverTimeout), DialContext: DialContext, AcceptSingleHead: f.AcceptsSingleHead,
		Storage: f.UnitStorage, ResetDamagedState: f.UnitStorage != nil, InitialRoster: f.InitialRoster,
		MirrorTransports: NewMirrorTransports(),
	})
	if errors.Is(err, client.ErrInvalidMirror) {
		return nil, &usageError{err}
	}
	f.Faults.client = lightClient
	return lightClient, err
}

// NewVerifyCommand returns a command that checks one file against the genesis, without a store.
func NewVerifyCommand[Output any](short string, verifyFile func(*protocol.Network, string) (Output, error), printText func(io.Writer, Output) error) *cobra.Command {
	var flags ReaderFlags
	command := &cobra.Command{Use: "verify FILE", Short: short, Args: cobra.ExactArgs(1)}
	flags.registerOffline(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := flags.LoadNetwork(command)
		if err != nil {
			return err
		}
		output, err := verifyFile(network, arguments[0])
		if err != nil {
			return err
		}
		return PrintResult(command, output, printText)
	}
	return command
}

// ReadNetworkFile parses the genesis file at path, which all operators must have signed.
func ReadNetworkFile(path string) (*protocol.Network, error) {
	return ReadGenesisFile(path, true)
}

// ReadGenesisFile parses a genesis file with at least requiresAllSignatures signatures. An
// unreadable file is a usage error, and invalid content is a verification failure.
func ReadGenesisFile(path string, requiresAllSignatures bool) (*protocol.Network, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, NewUsageError("read the genesis file: %w", err)
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	if _, err := reader.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return nil, NewUsageError("read the genesis file: %w", err)
	}
	network, err := protocol.DecodeNetwork(reader, requiresAllSignatures)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return network, nil
}
