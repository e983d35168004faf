package config

import (
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// Validator is the file of `fedledger validator`.
type Validator struct {
	Common
	KeyFile           string          `toml:"key_file" comment:"The depot's validator key. Never run two validators with one key."`
	ListenAddress     string          `toml:"listen_address" comment:"host:port of the mutual TLS listener. Only validators and stores of the roster can connect."`
	BootstrapPeers    []BootstrapPeer `toml:"bootstrap_peers" comment:"Current validators, as {address = 'host:port', key = 'hexadecimal'}. Only a new validator\nneeds them, and only if the addresses or keys of the genesis file are no longer in use."`
	TimeOffsetSeconds int64           `toml:"time_offset_seconds" comment:"Seconds added to the clock until the ledger has its own time offset. Only a network of protocol\nversion 1 needs it, after wrong clocks committed a future time. All validators need the same value."`
}

// maxTimeOffsetSeconds is the range of a time.Duration.
const maxTimeOffsetSeconds = int64(math.MaxInt64 / time.Second)

// BootstrapPeer is a validator from which a new validator can fetch the ledger.
type BootstrapPeer struct {
	Address string             `toml:"address"`
	Key     protocol.PublicKey `toml:"key"`
}

// NewValidator returns the default configuration of a validator.
func NewValidator() *Validator {
	return &Validator{
		Common:        newCommon("validator-data", "127.0.0.1:9700", defaultValidatorMemoryLimitMiB),
		KeyFile:       "validator.key",
		ListenAddress: ":7700",
	}
}

// Validate implements File.
func (v *Validator) Validate() error {
	errs := []error{
		v.validate(),
		requireValue("key_file", v.KeyFile),
		requireValue("listen_address", v.ListenAddress),
		v.validateListeners(listenerKey{"listen_address", v.ListenAddress}),
	}
	if v.TimeOffsetSeconds < 0 || v.TimeOffsetSeconds > maxTimeOffsetSeconds {
		errs = append(errs, fmt.Errorf("time_offset_seconds is %d, expected 0 to %d", v.TimeOffsetSeconds, maxTimeOffsetSeconds))
	}
	for index, peer := range v.BootstrapPeers {
		if _, _, err := net.SplitHostPort(peer.Address); err != nil || peer.Key == (protocol.PublicKey{}) {
			errs = append(errs, fmt.Errorf("bootstrap_peers[%d] needs a key and an address of the form host:port", index))
		}
	}
	return errors.Join(errs...)
}

func (v *Validator) resolvePaths(directory string) {
	ResolvePaths(directory, &v.GenesisFile, &v.DataDirectory, &v.KeyFile)
}
