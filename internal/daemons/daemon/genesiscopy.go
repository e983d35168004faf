package daemon

import (
	"bytes"
	"io"
	"os"
	"path/filepath"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/protocol"
)

// A unit keeps a copy of the genesis file, its largest file after the model, in its data directory.
func getGenesisCopyPath(settings *config.Unit) string {
	return filepath.Join(settings.DataDirectory, "genesis.backup.json")
}

// restoreGenesisFile replaces a genesis file that does not verify with a copy that does, and
// keeps the replaced content beside the copy. damageErr is the reason for a replacement.
func restoreGenesisFile(settings *config.Unit) (damageErr, err error) {
	copyPath := getGenesisCopyPath(settings)
	if _, damageErr = ReadNetwork(settings.GenesisFile); damageErr == nil {
		return nil, nil
	}
	// A newer version is a flipped bit only in a file that still names the network of the copy.
	if network, err := ReadNetwork(copyPath); err != nil || protocol.GetNewerVersion(damageErr) > 0 && !hasNetworkID(settings.GenesisFile, network.ID) {
		return nil, damageErr
	}
	_ = copyGenesisFile(copyPath+".replaced", settings.GenesisFile) // The file may be unreadable.
	return damageErr, copyGenesisFile(settings.GenesisFile, copyPath)
}

// copyGenesisFile streams the file, which can be larger than the memory limit of a unit.
func copyGenesisFile(destinationPath, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	return durable.WriteAtomic(durable.OS, destinationPath, func(writer io.Writer) error {
		_, err := io.Copy(writer, io.LimitReader(source, protocol.MaxGenesisSize))
		return err
	})
}

func hasNetworkID(path string, networkID protocol.Hash) bool {
	data, _ := durable.ReadFile(durable.OS, path, protocol.MaxGenesisSize) // An unreadable file has none.
	return bytes.Contains(data, []byte(networkID.String()))
}
