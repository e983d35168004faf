package e2e

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/learning/privacy"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer/crowding"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	fleetSeed = 7
	// testTimeout only ends a test that hangs.
	testTimeout = 5 * time.Minute
	// maxConcurrentUploads keeps a small machine from spending its time on failovers.
	maxConcurrentUploads = 96
)

const repositoryRoot = "../../.."

// executable is the fedledger binary that TestMain builds.
var executable string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "fedledger-e2e-")
	if err != nil {
		log.Fatal(err)
	}
	executable = filepath.Join(directory, "fedledger")
	output, err := exec.Command("go", "build", "-o", executable, "github.com/ciderlane/fedledger/cmd/fedledger").CombinedOutput()
	if err = errors.Join(err, os.Setenv(privacy.DeviceDirectoryVariable, filepath.Join(directory, "noise"))); err == nil {
		m.Run()
	}
	if err = errors.Join(err, os.RemoveAll(directory)); err != nil {
		log.Fatalf("%v\n%s", err, output)
	}
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

type networkOptions struct {
	unitCount, sampleSize, minUpdates int
	period                            time.Duration
	// stopNames replaces the names of the first units.
	stopNames []string
	// l2Bound replaces the default bound, unless it is zero.
	l2Bound float32
	// version is the protocol version, by default the latest.
	version uint64
	// model replaces the built-in one, and has l2Bound in each group.
	model *tensor.Model
}

// smallNetwork makes a round cheap.
var smallNetwork = networkOptions{unitCount: 20, sampleSize: 20, minUpdates: 10, period: 2 * time.Second}

// testNetwork is a cluster of real processes with one client that acts for all units.
type testNetwork struct {
	t        *testing.T
	ctx      context.Context
	plan     *devnet.Plan
	genesis  *protocol.Network
	cluster  *devnet.Cluster
	client   *client.Client
	unitKeys []*protocol.PrivateKey
	// lastRound is the number that waitForNewRound returned last.
	lastRound uint64
}

// newNetwork writes the files of a network, and starts no process.
func newNetwork(t *testing.T, options networkOptions) *testNetwork {
	t.Helper()
	ports, err := devnet.ReservePorts(devnet.CountPorts(protocol.DefaultDepotCount, 1))
	testutil.RequireNoError(t, err)
	t.Cleanup(ports.Unreserve)
	parameters := devnet.NewShortRoundParameters(options.period, []protocol.Float32{protocol.NewFloat32(cmp.Or(options.l2Bound, crowding.DefaultL2Bound))})
	parameters.SampleSize, parameters.MinUpdates = uint32(options.sampleSize), uint32(options.minUpdates)
	if options.version == protocol.Version1 {
		parameters.ParametersExtension = protocol.ParametersExtension{}
	}
	n := &testNetwork{t: t, ctx: newTestContext(t), plan: &devnet.Plan{
		Name:    "test",
		Version: options.version,
		KeySeed: protocol.HashBytes([]byte(t.Name())),
		Layout:  devnet.NewLoopbackLayout(ports.First, protocol.DefaultDepotCount, 1),
		Config:  protocol.Config{Parameters: parameters, Schema: *crowding.NewSchema()},
		Model:   crowding.NewInitialModel(fleetSeed).Encode(),
		Units:   devnet.ListUnits(fleetSeed, options.unitCount),
	}}
	if options.model != nil {
		schema := testutil.RequireValue(tensor.InferSchema(options.model, tensor.SchemaOptions{}))
		n.plan.Model, n.plan.Config.Schema = options.model.Encode(), *schema
		n.plan.Config.Parameters.L2Bounds = slices.Repeat(parameters.L2Bounds, len(schema.Groups))
	}
	for unitIndex := range options.unitCount {
		n.unitKeys = append(n.unitKeys, devnet.DeriveUnitKey(fleetSeed, unitIndex))
	}
	for index, name := range options.stopNames {
		position, _ := slices.BinarySearchFunc(n.plan.Units, protocol.Unit{Key: n.unitKeys[index].GetPublicKey()}, protocol.CompareUnits)
		n.plan.Units[position].Name = name
	}
	n.genesis, err = n.plan.BuildNetwork()
	testutil.RequireNoError(t, err)
	n.cluster = devnet.NewCluster(t.TempDir(), n.plan.Layout, executable)
	n.cluster.OnExit = func(process *devnet.Process) { log.Print(process.DescribeExit()) }
	t.Cleanup(n.cluster.StopAll)
	testutil.RequireNoError(t, n.plan.WriteFiles(n.cluster.Directory, n.genesis, n.plan.Layout.ListNodes()))
	n.client, err = client.Open(n.genesis, client.Options{SignatureCache: &client.SignatureCache{}})
	testutil.RequireNoError(t, err)
	t.Cleanup(n.client.CloseIdleConnections)
	return n
}

var allDepots = []int{0, 1, 2, 3, 4, 5, 6}

func startNetwork(t *testing.T, options networkOptions) *testNetwork {
	t.Helper()
	n := newNetwork(t, options)
	n.startAndWaitForRound()
	return n
}

// startAndWaitForRound starts all depots of a new network, and waits until commands can read a checkpoint.
func (n *testNetwork) startAndWaitForRound() {
	n.t.Helper()
	n.startDepots(allDepots...)
	_, err := n.client.WaitForRound(n.ctx, 0)
	testutil.RequireNoError(n.t, err)
}

func (n *testNetwork) listNodes(depotIndexes []int) []devnet.Node {
	return slices.DeleteFunc(n.plan.Layout.ListNodes(), func(node devnet.Node) bool { return !slices.Contains(depotIndexes, node.DepotIndex) })
}

func (n *testNetwork) startDepots(depotIndexes ...int) {
	n.t.Helper()
	testutil.RequireNoError(n.t, n.cluster.StartNodes(n.ctx, n.listNodes(depotIndexes)...))
}

func (n *testNetwork) killDepots(depotIndexes ...int) {
	for _, node := range n.listNodes(depotIndexes) {
		n.cluster.FindProcess(node.String()).Kill()
	}
}

// waitForNewRound returns a round that it has not returned before.
func (n *testNetwork) waitForNewRound() *protocol.Round {
	n.t.Helper()
	result, err := n.client.WaitForRound(n.ctx, n.lastRound)
	testutil.RequireNoError(n.t, err)
	n.lastRound = result.View.GetRound().Number
	return result.View.GetRound()
}

// buildBlob returns an in-bound blob that differs for each round and unit.
func (n *testNetwork) buildBlob(round *protocol.Round, key *protocol.PrivateKey) []byte {
	blob := binary.LittleEndian.AppendUint16(nil, 1)
	values := protocol.HashValue([]any{round.Number, key.GetPublicKey()})
	blob = append(blob, values[:]...)
	return append(blob, make([]byte, n.plan.Config.Schema.GetBlobSize()-len(blob))...)
}

// submitUpdates returns the receipts of the units with keys that were not late for round.
func (n *testNetwork) submitUpdates(round *protocol.Round, keys []*protocol.PrivateKey) []*protocol.Receipt {
	n.t.Helper()
	receipts := make([]*protocol.Receipt, len(keys))
	var group errgroup.Group
	group.SetLimit(maxConcurrentUploads)
	for index, key := range keys {
		group.Go(func() (err error) {
			receipts[index], err = n.client.Submit(n.ctx, key, client.NewUpdate(n.genesis.ID, key, round, n.buildBlob(round, key), 1))
			if errors.Is(err, client.ErrRoundClosed) {
				return nil
			}
			return err
		})
	}
	testutil.RequireNoError(n.t, group.Wait())
	return slices.DeleteFunc(receipts, func(receipt *protocol.Receipt) bool { return receipt == nil })
}

// saveUpdates waits for the opening of the next round, and requires that it saves the updates of all keys.
func (n *testNetwork) saveUpdates(keys []*protocol.PrivateKey) (*protocol.Round, []*protocol.Receipt) {
	n.t.Helper()
	testutil.RequireNoError(n.t, client.RetryWhileUnavailable(n.ctx, func() error {
		_, err := n.client.Sync(n.ctx)
		return err
	}))
	n.lastRound = n.client.GetView().GetRound().Number
	round := n.waitForNewRound()
	receipts := n.submitUpdates(round, keys)
	if len(receipts) != len(keys) {
		n.t.Fatalf("round %d saved %d updates, expected %d", round.Number, len(receipts), len(keys))
	}
	return round, receipts
}

// checkOutcome waits for the end of round, and requires a manifest with exactly the updates
// of receipts, and the outcome that their number implies.
func (n *testNetwork) checkOutcome(round *protocol.Round, receipts []*protocol.Receipt) *protocol.Summary {
	n.t.Helper()
	_, err := n.client.WaitForRound(n.ctx, round.Number)
	testutil.RequireNoError(n.t, err)
	summary, err := n.client.GetSummary(n.ctx, round.Number)
	testutil.RequireNoError(n.t, err)
	manifest, err := n.client.GetManifest(n.ctx, round.Number)
	testutil.RequireNoError(n.t, err)
	if len(manifest.Updates) != len(receipts) || len(manifest.Exclusions) != 0 {
		n.t.Fatalf("round %d has %d updates and %d exclusions, expected %d and 0", round.Number, len(manifest.Updates), len(manifest.Exclusions), len(receipts))
	}
	for _, receipt := range receipts {
		envelope := &receipt.Certificate.Envelope.Envelope
		if update := manifest.FindUpdate(envelope.Unit); update == nil || update.Blob != envelope.Blob {
			n.t.Fatalf("round %d lacks the saved update of unit %s", round.Number, envelope.Unit)
		}
	}
	expected := protocol.OutcomeVoid
	if len(receipts) >= int(n.plan.Config.Parameters.MinUpdates) {
		expected = protocol.OutcomeAggregated
	}
	if summary.Outcome != expected {
		n.t.Fatalf("round %d with %d updates is %s, expected %s", round.Number, len(receipts), summary.Outcome, expected)
	}
	return summary
}

// requireAudit audits the whole ledger with all blobs and models.
func (n *testNetwork) requireAudit() {
	n.t.Helper()
	report, err := audit.Run(n.ctx, n.client, audit.Options{})
	testutil.RequireNoError(n.t, err)
	if report.BlobCount == 0 {
		n.t.Fatal("the audit verified no blob")
	}
}
