package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"

	"github.com/ciderlane/fedledger/protocol"
)

// fileVersion is the format version of the configuration files.
const fileVersion = 1

// Values of log_format.
const (
	LogFormatText = "text"
	LogFormatJSON = "json"
)

// Common holds the keys that all daemons share.
type Common struct {
	Version               uint64 `toml:"version" comment:"Format version of this file. Relative paths are relative to its directory."`
	GenesisFile           string `toml:"genesis_file" comment:"The signed genesis file, which is the trust root."`
	DataDirectory         string `toml:"data_directory" comment:"Directory that this daemon creates, locks and writes to. No other daemon may share it."`
	MonitoringAddress     string `toml:"monitoring_address" comment:"host:port of the private HTTP listener for /metrics, /healthz, /readyz and /debug/pprof/.\nEmpty disables it. The host must be a loopback or private IP address."`
	AllowPublicMonitoring bool   `toml:"allow_public_monitoring" comment:"Permits any host in monitoring_address. The listener has no authentication, so a firewall\nmust protect it."`
	LogLevel              string `toml:"log_level" comment:"debug, info, warn or error. Logs go to standard error."`
	LogFormat             string `toml:"log_format" comment:"text or json."`
	MemoryLimitMiB        uint32 `toml:"memory_limit_mib" comment:"Soft limit of the Go heap: the garbage collector runs more often near it. 0 means no limit.\nRaise it for a model or fleet much larger than 2,000,000 parameters or 20,000 units."`
}

func newCommon(dataDirectory, monitoringAddress string, memoryLimitMiB uint32) Common {
	return Common{
		Version:           fileVersion,
		GenesisFile:       "genesis.json",
		DataDirectory:     dataDirectory,
		MonitoringAddress: monitoringAddress,
		LogLevel:          "info",
		LogFormat:         LogFormatText,
		MemoryLimitMiB:    memoryLimitMiB,
	}
}

// ParseLogLevel returns the level that log_level names.
func (c *Common) ParseLogLevel() (slog.Level, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(c.LogLevel)) != nil {
		return 0, fmt.Errorf("log_level is %q, expected debug, info, warn or error", c.LogLevel)
	}
	return level, nil
}

func (c *Common) validate() error {
	if err := protocol.CheckVersion("configuration file", c.Version, fileVersion); err != nil {
		return err
	}
	_, levelError := c.ParseLogLevel()
	errs := []error{
		requireValue("genesis_file", c.GenesisFile),
		requireValue("data_directory", c.DataDirectory),
		c.validateMonitoringHost(),
		levelError,
	}
	if c.LogFormat != LogFormatText && c.LogFormat != LogFormatJSON {
		errs = append(errs, fmt.Errorf("log_format is %q, expected text or json", c.LogFormat))
	}
	if c.MemoryLimitMiB != 0 && c.MemoryLimitMiB < minMemoryLimitMiB {
		errs = append(errs, fmt.Errorf("memory_limit_mib is %d, expected 0 or at least %d", c.MemoryLimitMiB, minMemoryLimitMiB))
	}
	return errors.Join(errs...)
}

func (c *Common) validateMonitoringHost() error {
	host, _, err := net.SplitHostPort(c.MonitoringAddress)
	if err != nil || c.AllowPublicMonitoring || host == "localhost" {
		return nil // validateListeners reports a malformed address.
	}
	if address, err := netip.ParseAddr(host); err == nil && (address.IsLoopback() || address.IsPrivate()) {
		return nil
	}
	return fmt.Errorf("monitoring_address %q can expose profiles and metrics publicly: "+
		"use a loopback or private IP address, or set allow_public_monitoring", c.MonitoringAddress)
}

// listenerKey is a key whose value is a listen address, or empty if it is disabled.
type listenerKey struct{ name, address string }

// validateListeners checks monitoring_address and listeners, and that no two of them
// bind the same socket.
func (c *Common) validateListeners(listeners ...listenerKey) error {
	type binding struct {
		keyName, host string
		port          uint64
	}
	var bindings []binding
	for _, listener := range append(listeners, listenerKey{"monitoring_address", c.MonitoringAddress}) {
		if listener.address == "" {
			continue
		}
		host, portText, splitError := net.SplitHostPort(listener.address)
		port, portError := strconv.ParseUint(portText, 10, 16)
		if splitError != nil || portError != nil || port == 0 {
			return fmt.Errorf("%s is %q, expected host:port or :port with a port from 1 to 65535", listener.name, listener.address)
		}
		for _, other := range bindings {
			if other.port == port && (other.host == host || isWildcardHost(other.host) || isWildcardHost(host)) {
				return fmt.Errorf("%s and %s both use port %d", other.keyName, listener.name, port)
			}
		}
		bindings = append(bindings, binding{listener.name, host, port})
	}
	return nil
}

func isWildcardHost(host string) bool { return host == "" || host == "0.0.0.0" || host == "::" }

func requireValue(keyName, value string) error {
	if value == "" {
		return fmt.Errorf("%s is empty, but it is required", keyName)
	}
	return nil
}
