package golden

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/daemons/store"
	"github.com/ciderlane/fedledger/internal/daemons/unit"
	"github.com/ciderlane/fedledger/internal/daemons/validator"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/keyfile"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	repositoryRoot = "../../.."
	// depotIndex is the depot of the validator and the store.
	depotIndex = 0
)

// goldenDirectories maps each protocol version to its data, relative to repositoryRoot.
var goldenDirectories = map[uint64]string{
	protocol.Version1: "testdata/golden", protocol.Version2: "testdata/golden-v2", protocol.Version3: "testdata/golden-v3",
	protocol.Version4: "testdata/golden-v4", protocol.Version5: "testdata/golden-v5",
}

// runForEachVersion runs test with a fixture of each protocol version.
func runForEachVersion(t *testing.T, test func(*testing.T, *fixture)) {
	for version := uint64(protocol.Version1); version <= protocol.LatestVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, newFixture(t, version)) })
	}
}

// fixture is a private copy of a golden directory.
type fixture struct {
	t         *testing.T
	version   uint64
	directory string
	network   *protocol.Network
}

func newFixture(t *testing.T, version uint64) *fixture {
	source, isRecorded := goldenDirectories[version]
	if !isRecorded {
		t.Fatalf("protocol version %d has no golden data", version)
	}
	f := &fixture{t: t, version: version, directory: t.TempDir()}
	testutil.RequireNoError(t, os.CopyFS(f.directory, os.DirFS(filepath.Join(repositoryRoot, source))))
	for _, name := range []string{"validator.key", "store.key", "unit/unit.key"} {
		testutil.RequireNoError(t, os.Chmod(f.getPath(name), 0o600)) // Git does not keep this mode.
	}
	var err error
	f.network, err = daemon.ReadNetwork(f.getPath("genesis.json"))
	testutil.RequireNoError(t, err)
	return f
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) readKey(name string) *protocol.PrivateKey {
	key, err := keyfile.Read(f.getPath(name))
	testutil.RequireNoError(f.t, err)
	return key
}

func refuseDial(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("the test permits no outgoing connection")
}

func (f *fixture) openListener() net.Listener {
	listener, err := transport.Stack{}.OpenListener(f.t.Context(), "127.0.0.1:0")
	testutil.RequireNoError(f.t, err)
	return listener
}

// startDaemon calls run until the end of the test.
func (f *fixture) startDaemon(run func(context.Context) error) {
	result := make(chan error)
	go func() { result <- run(f.t.Context()) }()
	f.t.Cleanup(func() { testutil.RequireNoError(f.t, <-result) })
}

func (f *fixture) openValidator() (*validator.Validator, error) {
	return validator.New(validator.Config{
		Network: f.network, Key: f.readKey("validator.key"), Directory: f.getPath("validator"),
		Listener: f.openListener(), Stack: transport.Stack{Dial: refuseDial},
	})
}

func (f *fixture) openStore(listener net.Listener) (*store.Store, error) {
	return store.New(store.Config{
		Network: f.network, Key: f.readKey("store.key"), Name: "store-0", Directory: f.getPath("store"),
		Listener: listener, Stack: transport.Stack{Dial: refuseDial},
	})
}

func (f *fixture) openUnit() (*unit.Daemon, error) {
	return unit.New(unit.Config{
		Network: f.network, Directory: f.getPath("unit"), DialContext: refuseDial,
		TaskConfig: unit.TaskConfig{Trainer: crowding.NewSyntheticTrainer(1, 0)},
	})
}

// openClient returns a client that reads only from mirror, and starts from stateDirectory if set.
func (f *fixture) openClient(mirror, stateDirectory string) *client.Client {
	lightClient, err := client.Open(f.network, client.Options{Mirrors: []string{mirror}, StateDirectory: stateDirectory})
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { testutil.RequireNoError(f.t, lightClient.Close()) })
	return lightClient
}
