package clitest

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func RunWithBuiltInModel(t *testing.T, test func(*testing.T, *mockstore.Network)) {
	t.Chdir(t.TempDir())
	options := mockstore.Options{Model: crowding.NewInitialModel(1), ReleaseInterval: 4}
	mockstore.RunInVirtualTime(t, options, func(t *testing.T, network *mockstore.Network) {
		SetDialContext(t, network.DialContext)
		testutil.RequireNoError(t, cmdutil.ReplaceFile("genesis.json", testutil.RequireValue(network.Network.FormatFile())))
		test(t, network)
	})
}

func ServeVersion(t *testing.T, version uint64) *ReaderFixture {
	t.Chdir(t.TempDir())
	history := testhistory.New(testchain.Options{Version: version})
	history.AppendRounds(1)
	return ServeHistory(t, history)
}

// ReaderFixture is a served history of four rounds, of which the first has expired.
type ReaderFixture struct {
	*testhistory.History
	GenesisPath, URL string
}

func NewReaderFixture(t *testing.T) *ReaderFixture {
	t.Helper()
	history := testhistory.New(testchain.Options{Retention: protocol.Retention{BlobRounds: 3, ModelRounds: 4}})
	history.AppendRounds(4)
	return ServeHistory(t, history)
}

func ServeHistory(t *testing.T, history *testhistory.History) *ReaderFixture {
	t.Helper()
	fixture := &ReaderFixture{History: history, GenesisPath: filepath.Join(t.TempDir(), "genesis.json"), URL: Memory.StartHTTPServer(t, history.NewHandler(nil))}
	data, err := history.Network.FormatFile()
	if err == nil {
		err = os.WriteFile(fixture.GenesisPath, data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return fixture
}

func (f *ReaderFixture) StartMirror(t *testing.T, filter testhistory.Filter) string {
	return Memory.StartHTTPServer(t, f.NewHandler(filter))
}

// RunReader runs a reader command, with the honest server unless the arguments name a source.
func (f *ReaderFixture) RunReader(t *testing.T, expectedExitCode int, expectedText string, arguments ...string) CommandResult {
	t.Helper()
	if !slices.Contains(arguments, "--store") && !slices.Contains(arguments, "--archive") {
		arguments = append(arguments, "--store", f.URL)
	}
	actual := RunCommand(t, append(arguments, "--genesis", f.GenesisPath)...)
	if actual.ExitCode != expectedExitCode || !strings.Contains(actual.Stdout+actual.Stderr, expectedText) {
		t.Fatalf("arguments %q: result is %+v, expected exit code %d and output with %q", arguments, actual, expectedExitCode, expectedText)
	}
	return actual
}

// ServeStatuses lets commands reach network, whose stores are healthy and current apart from editStatus.
func ServeStatuses(t *testing.T, network *mockstore.Network, editStatus func(depotIndex int, status *httpapi.Status)) {
	SetDialContext(t, network.DialContext)
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, os.WriteFile("genesis.json", testutil.RequireValue(network.Network.FormatFile()), 0o600))
	var header protocol.Header
	network.Modify(func(ledger *testchain.Ledger) { header = ledger.Chain.GetSnapshot().Header })
	for depotIndex, store := range network.Stores {
		store.SetFault(mockstore.Fault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			status := httpapi.Status{NetworkID: network.Network.ID, Height: header.Height, BlockTime: header.Time, Time: header.Time, IsValidatorReachable: true}
			editStatus(depotIndex, &status)
			_ = json.NewEncoder(writer).Encode(status) // The command notices a failure.
		}).RestrictTo(httpapi.PathStatus))
	}
}

// WriteTrainingFiles changes to a directory with models and CSV files.
func WriteTrainingFiles(t *testing.T) {
	directory := t.TempDir()
	zeroModel := tensor.NewModel(crowding.NewSchema())
	for name, content := range map[string][]byte{
		"zero.safetensors":  zeroModel.Encode(),
		"other.safetensors": (&tensor.Model{Tensors: zeroModel.Tensors[:1]}).Encode(),
		"short.csv":         []byte("Count;Timestamp\r\n0;05.01.2026 07:00\r\n3,0;05.01.2026 08:00\r\n7;05.01.2026 10:00\r\n"),
		"ambiguous.csv":     []byte("timestamp,count\n05/01/2026 07:00,1\n"),
		"empty.csv":         nil,
		"utc.csv":           []byte("time,boardings\n2026-01-05T13:00Z,1\n2026-01-05T14:00Z,10\n\n2026-01-05T15:00Z,-1\n"),
		"stop1.csv":         series.GenerateSeries(1, 1).FormatCSV(),
		"stop2.csv":         series.GenerateSeries(1, 2).FormatCSV(),
	} {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(directory)
}
