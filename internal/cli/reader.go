package cli

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/ciderlane/fedledger/protocol"
)

// readerFlags holds the flags of every command that reads a network.
type readerFlags struct {
	genesisPath string
	storeURLs   []string
	isJSON      bool
}

func (f *readerFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.genesisPath, "genesis", "genesis.json", "genesis `FILE` of the network, the only trusted input")
	flags.StringArrayVar(&f.storeURLs, "store", nil, "read only from the store or mirror at `URL` (repeatable; default: all depots)")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON")
}

// loadNetwork reads the genesis file and prints its fingerprint on standard error.
func (f *readerFlags) loadNetwork(command *cobra.Command) (*protocol.Network, error) {
	network, err := readNetworkFile(f.genesisPath)
	if err != nil {
		return nil, err
	}
	printLine(command.ErrOrStderr(), "network %s, fingerprint %s", network.Genesis.Name, network.ID)
	return network, nil
}

// readNetworkFile parses the signed genesis file at path. An unreadable file is a usage
// error, and invalid content is a verification failure.
func readNetworkFile(path string) (*protocol.Network, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, newUsageError("read the genesis file: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, protocol.MaxGenesisSize+1))
	if err != nil {
		return nil, newUsageError("read the genesis file: %w", err)
	}
	return protocol.ParseNetwork(data)
}
