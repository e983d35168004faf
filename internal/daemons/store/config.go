package store

import (
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ciderlane/fedledger/internal/daemons/store/blobfiles"
	"github.com/ciderlane/fedledger/internal/daemons/store/saturation"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/protocol"
)

// Config holds the settings and dependencies of a store.
type Config struct {
	// Network is the genesis file.
	Network *protocol.Network
	// Key is the depot's store key. While the roster lacks it, the store only serves readers.
	Key *protocol.PrivateKey
	// Name is the name of this store in the depot's endpoints.
	Name string
	// Directory is the data directory, which the store creates and locks.
	Directory string
	// Listener is a plain TCP listener, to which the store adds TLS. It serves units, readers
	// and other stores. The store also answers datagrams at its address, through Stack.
	Listener net.Listener

	// The remaining fields are optional.

	// PlainListener serves the public paths without TLS, for a cache or a browser.
	PlainListener net.Listener
	// WebCertificate is presented to clients that do not pin the store key. The default is
	// self-signed.
	WebCertificate *tls.Certificate
	// InitialModelPath is the safetensors file of the genesis model, on FS. Without it the
	// model is fetched from other stores, so one store of a new network needs it.
	InitialModelPath string
	// MirrorURLs are further sources of blocks.
	MirrorURLs []string
	// DiskReserveBytes is the free space below which blobs are refused. Zero selects
	// blobfiles.DefaultReserveBytes.
	DiskReserveBytes uint64
	// RepairBytesPerSecond limits repair downloads. Zero is no limit.
	RepairBytesPerSecond uint64
	// ProcessProbes measures the CPU, memory and descriptors of the process.
	ProcessProbes saturation.Probes
	// Version is reported in the status.
	Version string

	// FS, Stack and Now default to the filesystem, network and clock of the operating system.
	FS    vfs.FS
	Stack transport.Stack
	Now   func() time.Time
	// Logger and Registerer receive logs and metrics.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// applyDefaults fills the optional fields and checks the required ones.
func (c *Config) applyDefaults() error {
	if c.Network == nil || c.Key == nil || c.Name == "" || c.Directory == "" || c.Listener == nil {
		return errors.New("store configuration requires Network, Key, Name, Directory and Listener")
	}
	c.FS = cmp.Or(c.FS, vfs.Default)
	c.DiskReserveBytes = cmp.Or(c.DiskReserveBytes, blobfiles.DefaultReserveBytes)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Now == nil {
		c.Now = time.Now
	}
	return nil
}
