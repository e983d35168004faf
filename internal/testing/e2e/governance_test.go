//go:build external

package e2e

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/fleet"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

// Indexes of the units. The daemons come first, then the simulated units of the genesis.
const (
	offlineUnit = iota
	swappedUnit
	firstSimulatedUnit
	firstEnrolledUnit = 60
	// The fleet of enrolled units runs the last of those that stay and the first that are revoked.
	onlineEnrolledCount = 60
	firstRevokedUnit    = firstEnrolledUnit + 40
)

// replacedDepot gets new keys, and movedDepot new addresses.
const replacedDepot, movedDepot = 6, 1

type governanceTest struct {
	*operatedNetwork
	nextPort int
	// abandonedRound is the only round that may be void.
	abandonedRound uint64
}

func (g *governanceTest) allocateAddress() string {
	g.nextPort++
	return fmt.Sprint("localhost:", g.nextPort-1)
}

func TestExternalGovernanceUnderLoad(t *testing.T) {
	const sparePortCount = 16
	ports, err := devnet.ReservePorts(sparePortCount)
	testutil.RequireNoError(t, err)
	t.Cleanup(ports.Unreserve)
	// Every active unit is sampled.
	options := networkOptions{unitCount: firstEnrolledUnit, sampleSize: 2000, minUpdates: 30, period: 6 * time.Second}
	g := &governanceTest{operatedNetwork: startOperatedNetwork(t, options), nextPort: ports.First}
	g.startFleet(firstSimulatedUnit, firstEnrolledUnit-firstSimulatedUnit)
	offlineName := g.writeUnitFiles(offlineUnit)
	offlineProcess := g.startDaemon("unit", offlineName)
	g.waitForLog(offlineName, `msg="update saved"`)
	offlineProcess.Stop()
	g.runCommand("status --wait 1m")
	g.runCommand("sync --state offline-reader")
	firstRound := g.syncView().GetRound().Number

	for _, step := range []struct {
		name string
		run  func()
	}{
		{"refused proposals", g.checkRefusedProposals},
		{"rolling restart", g.restartDepots},
		{"enrollment and revocation", g.enrollAndRevokeUnits},
		{"delegate", g.swapUnit},
		{"addresses", g.moveDepot},
		{"stores", g.replaceStore},
		{"depot replacement", g.replaceDepot},
		{"key rotation", g.rotateServerKeys},
		{"corrupt ledgers", g.recoverCorruptLedgers},
		{"parameters", g.changeParameters},
		{"rollback", g.rollBackModel},
		{"abandonment", g.abandonRound},
		{"architecture", func() { g.replaceArchitecture(offlineName) }},
		{"offline reader", func() { g.requireFailure(0, "extends the stored checkpoint", "sync --state offline-reader") }},
		{"outcomes", func() { g.checkOutcomes(firstRound) }},
		{"audit", func() { g.runCommand("audit") }},
		{"retention", func() { g.expireContent(firstRound) }},
		{"retired key", g.checkRetiredValidatorKey},
		{"ledger audit", func() { g.runCommand("audit --ledger-only") }},
	} {
		t.Logf("round %d: %s", g.syncView().GetRound().Number, step.name)
		step.run()
	}
	isExpected := regexp.MustCompile(`ledger database is damaged.*depot-0`).MatchString
	if lines := slices.DeleteFunc(g.searchLogs(`level=ERROR|misbehaved|panic`), isExpected); len(lines) > 0 {
		t.Errorf("honest daemons logged %q", lines)
	}
}

func (g *governanceTest) checkRefusedProposals() {
	const action = "parameters --replay-window 100"
	g.requireFailure(1, "has 4 signatures, expected at least 5", "proposal submit %s", g.signProposal(action, g.operatorKeys[:4]...))
	expiring := g.signProposal(action+" --expires-after 3s", g.operatorKeys...)
	g.finishRound()
	g.finishRound()
	g.requireFailure(1, "proposal expired at ledger time", "proposal submit %s", expiring)
	valid := g.signProposal(action, g.operatorKeys...)
	g.requireFailure(1, "hold different proposals", "proposal submit %s %s", valid, expiring)
	g.requireFailure(0, "5 of 5 required signatures", "proposal show %s", valid)
	g.runCommand("proposal submit %s", valid)
	g.requireFailure(1, "sequence number 1 is already used", "proposal submit %s", valid)
}

func (g *governanceTest) restartDepots() {
	for _, depotIndex := range allDepots {
		g.stopDepot(depotIndex)
		g.startDepots(depotIndex)
		g.waitForDepot(depotIndex)
	}
}

func (g *governanceTest) stopDepot(depotIndex int) {
	for _, node := range g.listNodes([]int{depotIndex}) {
		process := g.cluster.FindProcess(node.String())
		process.Stop()
		testutil.RequireNoError(g.t, process.Wait(g.ctx))
	}
}

func (g *governanceTest) waitForDepot(depotIndex int) {
	for _, node := range g.listNodes([]int{depotIndex}) {
		g.waitUntilReady(node.String(), g.plan.Layout.GetMonitoringAddress(node))
	}
}

func (g *governanceTest) enrollAndRevokeUnits() {
	g.writeUnitList("enroll.csv", firstEnrolledUnit, 1000)
	g.writeUnitList("revoke.csv", firstRevokedUnit, 100)
	g.startFleet(firstEnrolledUnit, onlineEnrolledCount)
	g.applyProposal("enroll enroll.csv")
	g.finishRound() // Its sample was announced before the enrollment.
	requireEqual(g.t, "sampled units", firstEnrolledUnit+1000, g.syncView().GetRound().SampledCount)
	enrolledKey := devnet.DeriveUnitKey(fleetSeed, firstRevokedUnit).GetPublicKey()
	g.requireFailure(0, "counted", "unit explain --round %d --key %s", g.finishRound(), enrolledKey)
	requireEqual(g.t, "sampled units", firstEnrolledUnit+900, g.applyProposal("revoke revoke.csv").GetRound().SampledCount)

	name := g.writeUnitFiles(firstRevokedUnit + 99)
	process := g.startDaemon("unit", name)
	g.waitForLog(name, "is revoked")
	process.Stop()
	g.requireFailure(1, "is revoked", "unit check --config %s.toml", name)
}

func requireEqual[T comparable](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: %v, expected %v", name, actual, expected)
	}
}

func (g *governanceTest) swapUnit() {
	delegate := g.runCommand("key generate delegate.key")
	g.applyProposal("delegate " + delegate + " 1")
	name := g.writeUnitFiles(5000)
	oldKey, newKey := devnet.DeriveUnitKey(fleetSeed, swappedUnit).GetPublicKey(), devnet.DeriveUnitKey(fleetSeed, 5000).GetPublicKey()
	process := g.startDaemon("unit", name)
	g.applyProposal(fmt.Sprint("swap ", delegate, " ", oldKey, " ", newKey), "delegate.key")
	g.waitForLog(name, `msg="update saved"`)
	process.Stop()
	g.requireFailure(0, `enrolled as "stop-1"`, "unit check --config %s.toml", name)
}

// moveDepot restarts both daemons of a depot on other ports, and then announces them.
func (g *governanceTest) moveDepot() {
	validatorAddress, storeAddress := g.allocateAddress(), g.allocateAddress()
	editConfig(g.t, config.NewValidator(), "depot-1/validator.toml", "depot-1/validator.toml", func(s *config.Validator) { s.ListenAddress = validatorAddress })
	editConfig(g.t, config.NewStore(), "depot-1/store-0.toml", "depot-1/store-0.toml", func(s *config.Store) { s.ListenAddress = storeAddress })
	g.stopDepot(movedDepot)
	g.startDepots(movedDepot)
	action := fmt.Sprintf("endpoints depot-1 --validator-address %s --set-store store-0=%s", validatorAddress, storeAddress)
	g.requireFailure(1, "is not authorized", "proposal submit %s", g.signProposal(action, getOperatorKeyPath(0)))
	g.applyProposal(action, getOperatorKeyPath(movedDepot))
	g.waitForDepot(movedDepot)
	requireText(g.t, g.runCommand("status --wait 1m"), storeAddress)
}

// replaceStore adds a second store to depot 2, and removes the first.
func (g *governanceTest) replaceStore() {
	address, monitoringAddress := g.allocateAddress(), g.allocateAddress()
	editConfig(g.t, config.NewStore(), "depot-2/store-0.toml", "depot-2/store-1.toml", func(s *config.Store) {
		s.Name, s.DataDirectory, s.ListenAddress, s.MonitoringAddress, s.PlainListenAddress = "store-1", "store-1-data", address, monitoringAddress, ""
	})
	g.startDaemon("store", "depot-2/store-1")
	g.waitUntilReady("depot-2/store-1", monitoringAddress)
	g.applyProposal("endpoints depot-2 --set-store store-1="+address, getOperatorKeyPath(2))
	g.finishRound()
	requireText(g.t, g.runCommand("status --wait 1m"), address)
	g.applyProposal("endpoints depot-2 --remove-store store-0", getOperatorKeyPath(2))
	g.cluster.FindProcess("depot-2/store-0").Stop()
	g.runCommand("status --wait 1m")
}

// replaceDepot leaves the retired validator running.
func (g *governanceTest) replaceDepot() {
	port := g.nextPort
	g.nextPort += 4
	g.runCommand("depot init --name successor --host localhost --port %d --monitoring-port %d --operator-key %s --directory successor",
		port, port+2, g.runCommand("key generate successor.key"))
	runProgram(g.t, "cp", devnet.GenesisFileName, "successor")
	g.startDaemon("validator", "successor/validator")
	g.startDaemon("store", "successor/store")
	view := g.applyProposal(fmt.Sprintf("replace-depot %s successor/depot.json", devnet.FormatDepotName(replacedDepot)))
	requireEqual(g.t, "depot name", "successor", view.Roster[replacedDepot].Name)
	g.waitUntilReady("successor/validator", fmt.Sprint("localhost:", port+2))
	g.runCommand("status --wait 1m")
	g.cluster.FindProcess("depot-6/store-0").Stop()

	g.operatorKeys[0] = getOperatorKeyPath(replacedDepot)
	g.requireFailure(1, "is not authorized", "proposal submit %s", g.signProposal("parameters --momentum 0", g.operatorKeys...))
	g.operatorKeys[0] = "successor.key"
}

// rotateServerKeys keeps the name, operator key, addresses and blobs of depot 5.
func (g *governanceTest) rotateServerKeys() {
	endpoints := g.syncView().Roster[5].Endpoints
	host, port, err := net.SplitHostPort(endpoints.ValidatorAddress)
	testutil.RequireNoError(g.t, err)
	g.runCommand("depot init --name depot-5 --host %s --port %s --operator-key %s --directory rotated", host, port, g.runCommand("key show %s", getOperatorKeyPath(5)))
	g.applyProposal("replace-depot depot-5 rotated/depot.json")
	g.stopDepot(5)
	runProgram(g.t, "mv", "depot-5/validator-data", "retired-data")
	runProgram(g.t, "mv", "rotated/validator.key", "rotated/store.key", "rotated/validator-data", "depot-5")
	g.startDepots(5)
	// The test network has no store on the port after the validator's.
	g.applyProposal("endpoints depot-5 --set-store store-0="+endpoints.Stores[0].Address, getOperatorKeyPath(5))
	g.waitForDepot(5)
	g.runCommand("status --wait 1m")
}

// recoverCorruptLedgers damages the databases of depot 0 so that they cannot be opened.
func (g *governanceTest) recoverCorruptLedgers() {
	g.stopDepot(0)
	for _, node := range g.listNodes([]int{0}) {
		ledgerPath := devnet.GetDataDirectory("", node) + "/ledger"
		runProgram(g.t, "find", ledgerPath, "-name", "MANIFEST-*", "-exec", "shred", "--exact", "{}", "+")
	}
	g.startDepots(0)
	g.waitForDepot(0)
	g.runCommand("status --wait 1m")
	for _, node := range g.listNodes([]int{0}) {
		g.waitForGauge(node, "fedledger_ledger_damaged_databases", func(count uint64) bool { return count == 1 })
	}
}

func (g *governanceTest) changeParameters() {
	view := g.applyProposal("parameters --round-period 7s --min-round-duration 4s --min-updates 40 --momentum 0.5")
	config, err := g.client.GetConfig(g.ctx, view.GetState().Config)
	testutil.RequireNoError(g.t, err)
	requireEqual(g.t, "min_updates", 40, config.Parameters.MinUpdates)
	requireEqual(g.t, "replay_window", 100, config.Parameters.ReplayWindow)
	requireEqual(g.t, "round_period_ms", 7000, config.Parameters.RoundPeriod)
}

// requireBaseModel checks the round that opened after the last proposal, which may have ended.
func (g *governanceTest) requireBaseModel(firstRound uint64, expected protocol.Hash) {
	for lastRound := g.finishRound(); firstRound <= lastRound; firstRound++ {
		manifest, err := g.client.GetManifest(g.ctx, firstRound)
		testutil.RequireNoError(g.t, err)
		if manifest.BaseModel.Model == expected {
			return
		}
	}
	g.t.Fatalf("no round after the proposal has the base model %s", expected)
}

func (g *governanceTest) rollBackModel() {
	currentRound := g.syncView().GetRound().Number
	target, err := g.client.GetSummary(g.ctx, currentRound-5)
	testutil.RequireNoError(g.t, err)
	g.applyProposal(fmt.Sprint("rollback ", target.Round))
	g.requireBaseModel(currentRound, target.Model.Model)
}

func (g *governanceTest) abandonRound() {
	g.finishRound()
	g.abandonedRound = g.lastRound
	g.applyProposal(fmt.Sprint("abandon ", g.abandonedRound))
	summary, err := g.client.GetSummary(g.ctx, g.abandonedRound)
	testutil.RequireNoError(g.t, err)
	requireEqual(g.t, "reason", protocol.ReasonAbandoned, summary.Reason)
}

// replaceArchitecture starts the offline unit under a schema that its trainer refuses, and then
// restores the built-in one.
func (g *governanceTest) replaceArchitecture(offlineName string) {
	model := tensor.NewModel(&protocol.Schema{Tensors: []protocol.TensorSpec{
		{Name: "wide.weight", DataType: protocol.DataTypeF32, Shape: []uint32{200, 200}},
	}}).Encode()
	testutil.RequireNoError(g.t, os.WriteFile("wide.safetensors", model, 0o600))
	g.runCommand("model get --output crowding.safetensors")
	replaceModel := func(path string) {
		g.runCommand("proposal submit --wait --model %s %s", path, g.signProposal("replace-model "+path+" --l2-bound 0.04", g.operatorKeys...))
	}
	currentRound := g.syncView().GetRound().Number
	replaceModel("wide.safetensors")
	g.startDaemon("unit", offlineName)
	g.waitForLog(offlineName, "trainer_failed")
	g.requireBaseModel(currentRound, protocol.HashBytes(model))
	g.requireFailure(1, "replace the model instead", "proposal create rollback %d --output refused.json", currentRound-1)
	replaceModel("crowding.safetensors")
	g.waitForLog(offlineName, `msg="update saved"`)
}

// checkOutcomes requires a model from every round, every receipt in its manifest without an
// exclusion, and no failure of an active unit.
func (g *governanceTest) checkOutcomes(firstRound uint64) {
	lastRound, manifests := g.finishRound(), map[uint64]*protocol.Manifest{}
	for round := firstRound; round <= lastRound; round++ {
		summary, err := g.client.GetSummary(g.ctx, round)
		testutil.RequireNoError(g.t, err)
		if round != g.abandonedRound {
			checkAggregation(g.t, summary)
		}
		manifests[round], err = g.client.GetManifest(g.ctx, round)
		testutil.RequireNoError(g.t, err)
	}
	counts := map[fleet.Outcome]int{}
	for _, event := range g.listEvents() {
		manifest := manifests[event.Round]
		if manifest == nil {
			continue
		}
		counts[event.Outcome]++
		update := manifest.FindUpdate(event.Unit)
		isConsistent := (update != nil && update.Blob == event.Blob) == (event.Outcome == fleet.OutcomeSaved)
		if !isConsistent || event.Outcome == fleet.OutcomeFailed || event.Outcome == fleet.OutcomeRefused && event.UnitIndex < firstEnrolledUnit {
			g.t.Errorf("round %d, unit %d: %s %s, but the manifest has %+v", event.Round, event.UnitIndex, event.Outcome, event.Error, update)
		}
	}
	g.t.Logf("rounds %d to %d: %v", firstRound, lastRound, counts)
	if counts[fleet.OutcomeSaved] == 0 || counts[fleet.OutcomeRefused] == 0 {
		g.t.Errorf("outcomes are %v, expected saved updates, and refusals of the revoked units", counts)
	}
}

func (g *governanceTest) expireContent(oldRound uint64) {
	g.applyProposal("retention --retain-blobs 5 --retain-models 8")
	recentRound := g.finishRound()
	g.requireFailure(4, "expired", "audit --round %d", oldRound)
	g.requireFailure(4, "expired", "model get --round %d --output expired.safetensors", oldRound)
	g.runCommand("audit --round %d", recentRound)
}

// checkRetiredValidatorKey leaves four current validators and the retired one, and then restores
// the quorum with the successor.
func (g *governanceTest) checkRetiredValidatorKey() {
	for _, name := range []string{"successor/validator", "depot-3/validator", "depot-4/validator"} {
		g.cluster.FindProcess(name).Kill()
	}
	killTime := protocol.NewTimestamp(time.Now())
	time.Sleep(10 * time.Second) // Longer than a round and than the interval of empty blocks.
	_, err := fetchText(g.ctx, g.plan.Layout.GetMonitoringAddress(devnet.Node{Role: devnet.RoleValidator, DepotIndex: replacedDepot}), daemon.PathHealth)
	testutil.RequireNoError(g.t, err)
	if header := g.syncView().Head.Last.Header; header.Time > killTime {
		g.t.Fatalf("block %d was proposed %d ms after only four current validators remained", header.Height, header.Time-killTime)
	}
	g.startDaemon("validator", "successor/validator")
	g.finishRound()
	g.finishRound()
}
