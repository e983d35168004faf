//go:build external

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/explorer"
	"github.com/ciderlane/fedledger/internal/daemons/store/localledger"
	"github.com/ciderlane/fedledger/internal/daemons/store/peers"
	"github.com/ciderlane/fedledger/internal/daemons/store/query"
	"github.com/ciderlane/fedledger/internal/daemons/store/server"
	"github.com/ciderlane/fedledger/internal/network/httpapi"
	"github.com/ciderlane/fedledger/internal/testing/crashfs"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testfeed"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const failingStopName = "St. Mary's Café"

// fleetExplorer serves the explorer of a ledger with 20,000 units, to which the test appends each block.
type fleetExplorer struct {
	*testfeed.Network
	ledger            *localledger.Ledger
	port              int
	url               string
	failingUnit       protocol.PublicKey
	stoppedDepotCount atomic.Int32
}

func (f *fleetExplorer) FindReport(unit protocol.PublicKey) *protocol.UnitReport {
	if unit != f.failingUnit {
		return nil
	}
	round := f.ledger.GetSnapshot().State.Round.Number
	return &protocol.UnitReport{Round: round, Software: protocol.Software{Release: "0.2.0"}, LastFailure: protocol.UnitFailure{Round: round, Cause: protocol.CauseQuota}}
}

func (f *fleetExplorer) fetchStatus(_ context.Context, store peers.Peer) ([]byte, error) {
	if store.DepotIndex >= testcommittee.DepotCount-int(f.stoppedDepotCount.Load()) {
		return nil, errors.New("connection refused")
	}
	snapshot := f.ledger.GetSnapshot()
	return json.Marshal(httpapi.Status{
		NetworkID: snapshot.NetworkID, Time: snapshot.Header.Time, BlockTime: snapshot.Header.Time, Height: snapshot.Header.Height,
		Round: snapshot.State.Round, IsValidatorReachable: true,
	})
}

// appendTrainingRound finishes a round in which 700 units report lossRatio as their score.
func (f *fleetExplorer) appendTrainingRound(lossRatio float64) {
	round := f.Chain.GetSnapshot().State.Round
	var entries []protocol.Entry
	for _, key := range f.ListSampledKeys()[:700] {
		envelope := protocol.Envelope{
			Round: round.Number, Unit: key.GetPublicKey(), BaseModel: round.BaseModel.Model,
			Blob: protocol.HashValue([]any{round.Number, len(entries)}), Loss: protocol.NewFloat32(0.2 + 2/float32(round.Number+2)),
		}
		envelope.Score = protocol.NewScore(lossRatio, 1)
		entries = append(entries, f.CertifyEnvelope(protocol.SignEnvelope(f.Fixture.Network.ID, key, envelope), []uint64{protocol.MaxSquaredNorm / 2}, testchain.FirstQuorum))
	}
	f.AppendNext(entries...)
	f.AppendCutoff()
	f.AppendNext(f.CertifyModel(testchain.DeriveModel(round.Number)))
}

// buildHistory appends releases in rounds 6 and 10, a return in round 14, a rollback in round 15,
// the skipped rounds 17 to 26, two more models, and 25 void rounds.
func (f *fleetExplorer) buildHistory() {
	key := testchain.DeriveKey("failing", 1) // One of the last 25 rounds must sample it, which depends on the genesis.
	f.AddKeys(key)
	f.failingUnit = key.GetPublicKey()
	f.AppendNext()
	f.AppendNext(f.SignProposal(protocol.Action{EnrollUnits: &protocol.EnrollUnits{Units: []protocol.Unit{{Key: f.failingUnit, Name: failingStopName}}}}))
	for round := 1; round <= 14; round++ {
		f.appendTrainingRound(0.5 + float64(round)/21)
	}
	f.AppendNext(f.SignProposal(protocol.Action{RollBackModel: &protocol.RollBack{
		Round: 6, Model: testchain.DeriveModel(6), Schema: protocol.HashValue(&f.Chain.GetSnapshot().Config.Schema),
	}}))
	f.appendTrainingRound(1)
	f.Append(f.Chain.GetSnapshot().State.Round.Deadline.Add(100_000))
	f.appendTrainingRound(1)
	f.appendTrainingRound(1)
	for range 25 {
		f.AppendCutoff()
	}
}

func startFleetExplorer(t *testing.T) *fleetExplorer {
	config := testchain.NewConfig(2000)
	// With this view timeout, the pauses between the test's blocks are no stall.
	config.Parameters.ReleaseInterval, config.Parameters.ViewTimeout = 4, 60_000
	f := &fleetExplorer{Network: testfeed.NewNetwork(t, testchain.Options{UnitCount: 19_999, Config: config})}
	f.buildHistory()
	f.StartValidators(testchain.FirstQuorum)
	f.ledger = f.NewLocalLedger(crashfs.New())
	testutil.RunUntilCleanup(t, f.ledger.Run)
	f.PublishTo(f.ledger)

	mux := testfeed.UnpacedMux{ServeMux: http.NewServeMux()}
	explorer.Handlers{}.RegisterRoutes(mux)
	server.QueryHandlers{
		Service: query.NewService(f.ledger, f), Health: query.NewHealthCollector(f.ledger, f.fetchStatus, f.ledger.GetLedgerTime),
	}.RegisterRoutes(mux)
	webServer := httptest.NewServer(mux.ServeMux)
	t.Cleanup(webServer.Close)
	f.port = webServer.Listener.Addr().(*net.TCPAddr).Port
	f.url = fmt.Sprintf("http://%s:%d/#", explorerHost, f.port)
	return f
}

// finishRound aggregates a round, and returns the selector of a link to it in a table.
func (f *fleetExplorer) finishRound() string {
	round := f.Chain.GetSnapshot().State.Round.Number
	f.AppendRound(2)
	f.PublishTo(f.ledger)
	return fmt.Sprintf(`td > [href="#/rounds/%d"]`, round)
}

func TestExternalExplorerAtFullSize(t *testing.T) {
	for name, start := range map[string]func(*testing.T, int) *browser{
		"chromium": func(t *testing.T, _ int) *browser { return startBrowser(t) }, "firefox": startFirefox,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleetExplorer(t)
			b := start(t, f.port)
			b.setViewport(phoneWidth, 700)
			b.openPage(f.url)
			for _, check := range []func(*browser){
				f.checkPageContents, f.checkSearch, f.checkOddAddresses, f.checkCopy, f.checkCharts, f.checkClickDuringRefresh,
				f.checkReaderPosition, f.checkVerdictOnEveryPage, f.checkPrivateExport, f.checkExportOfSwappedUnit,
			} {
				check(b)
			}
		})
	}
}

// showPath navigates within the open document, and waits for the content.
func (b *browser) showPath(path string) {
	b.t.Helper()
	b.waitUntil(`location.hash === "#" + %[1]q || (document.querySelector("main").ariaBusy = "true", location.hash = %[1]q)`, path)
	b.waitUntil(`document.querySelector("main").ariaBusy === "false"`)
}

// pressElement scrolls to the element at selector, and presses the mouse button at its center.
func (b *browser) pressElement(selector string) (release func()) {
	b.t.Helper()
	b.waitUntil(`((element) => element && (element.scrollIntoView({ block: "center" }), true))(document.querySelector(%q))`, selector)
	const script = `((box) => %s)(document.querySelector(%q).getBoundingClientRect())`
	return b.pressMouse(evaluateScript[float64](b, script, "box.x + box.width / 2", selector), evaluateScript[float64](b, script, "box.y + box.height / 2", selector))
}

func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.pressElement(selector)()
}

// listPageTexts returns the path of each page with texts that it shows.
func (f *fleetExplorer) listPageTexts() map[string][]string {
	const signers, rollback = "depot-0, depot-1, depot-2, depot-3, depot-4", "Roll back to the model of round 6, which discards the training of rounds 7 to 15"
	return map[string][]string{
		"/":                                {"20,000", "Candidate of round 12: clearly worse"},
		"/rounds?end=20":                   {"17–26", "Model discarded", "Rollback"},
		"/rounds/7":                        {"The training of this round was discarded", rollback + signers, "Update savedSince the opening"},
		"/rounds/14":                       {"Return to the released model of round 8", signers + "Validators"},
		"/governance":                      {"Enroll 1 unit" + signers + "Operators", "Release the model of round 4", rollback},
		"/blocks/2":                        {"enroll_units", signers + "Operators"},
		"/depots":                          {"of 7 healthy"},
		"/search":                          {"1–25 of 20,000"},
		"/faults?min_missed=1":             {failingStopName + "Failing: quota", "0.2.0", "No update in its last"},
		"/units/" + f.failingUnit.String(): {"monthly traffic limit", "Not sampled15 Jan 2027", "The depots saved no update at all"},
	}
}

func (f *fleetExplorer) checkPageContents(b *browser) {
	for path, texts := range f.listPageTexts() {
		b.showPath(path)
		b.waitForText("main", texts...)
		b.waitUntil("!isSecureContext && document.documentElement.scrollWidth <= %d", phoneWidth)
	}
}

func (f *fleetExplorer) checkSearch(b *browser) {
	for text, expected := range map[string]string{
		"round 3": "Ledger recordsRound 3", "depot 4": "The depot depot-4", "St Mary": failingStopName, "cafe": failingStopName,
		testchain.DeriveModel(3).Model.String():       "A model file of round 3",
		protocol.HashValue([]any{2, 0}).String()[:12]: "in round 2",
	} {
		b.showPath("/search?text=" + url.QueryEscape(text))
		b.waitForText("main", expected)
	}
	b.showPath("/search")
	b.waitUntil(`[...document.querySelectorAll("td a")].map((link) => link.textContent).join().includes("stop-8,stop-9,stop-10,stop-11")`)
}

func (f *fleetExplorer) checkOddAddresses(b *browser) {
	unitPath := "/units/" + f.failingUnit.String()
	for _, path := range []string{"/rounds", "/rounds/3", "/blocks/2", "/search", "/faults", "/governance", unitPath} {
		b.showPath(path + "?offset=999999")
		b.waitForText("main", "past the end of the list")
	}
	for path, expected := range map[string]string{
		"/rounds/003/?offset=-1":     "1–25 of 2,000",
		"/?length=0":                 "Candidate of round 12",
		"/search?offset=1e99":        "1–25 of 20,000",
		strings.ToUpper(unitPath):    failingStopName,
		unitPath + "?before_round=1": "no update of this unit before round 1",
		"/%zz":                       "no page at this address",
	} {
		b.showPath(path)
		b.waitForText("main", expected)
	}
}

func (f *fleetExplorer) checkCopy(b *browser) {
	b.showPath("/depots")
	// A browser refuses to copy if a stall of 5 s follows the press of the mouse button.
	testutil.WaitUntil(b.t, "a click copies the command", func() bool {
		b.clickElement(".terminal button")
		return evaluateScript[bool](b, `document.querySelector(".terminal").textContent.includes("Copied")`)
	})
	b.waitUntil(`document.execCommand = () => false`)
	b.clickElement(".terminal button")
	b.waitForText(".terminal", "The browser refused to copy")
}

func (f *fleetExplorer) checkCharts(b *browser) {
	const chart = "[aria-label=Participation]"
	b.showPath("/")
	b.waitUntil(`document.querySelectorAll("%s polyline").length === 2`, chart)
	b.waitUntil(`document.querySelector('.event-axis [title^="Round 15: roll back"][title$="depot-4"]')`)
	b.clickElement(chart)
	b.clickElement("figure h3")
	const isSelected = `document.querySelector(%q).ariaValueText === "35%% in round 27"`
	b.waitUntil(isSelected, chart)
	b.waitUntil(`document.querySelector(%q)`, f.finishRound())
	b.waitUntil(isSelected, chart)
}

func (f *fleetExplorer) checkClickDuringRefresh(b *browser) {
	b.showPath("/rounds")
	round := f.Chain.GetSnapshot().State.Round.Number
	release := b.pressElement(f.finishRound())
	f.finishRound()
	// The third request starts after a whole refresh with the new round.
	b.waitUntil(`performance.clearResourceTimings() ?? true`)
	b.waitUntil(`performance.getEntriesByType("resource").filter(({ name }) => name.endsWith("overview")).length >= 3`)
	release()
	b.waitForText("h1", fmt.Sprint("Round ", round))

	b.showPath(fmt.Sprint("/rounds/", round+3))
	b.waitForText("main", "has not opened")
	f.finishRound()
	b.waitForText("main", "0 of 2,000 sampled units reported")
	f.finishRound()
	b.waitForText("main", "Model published")
}

func (f *fleetExplorer) checkReaderPosition(b *browser) {
	const nextLink, getTop = ".pagination a:last-child", `document.querySelector(%q).getBoundingClientRect().top`
	b.showPath("/rounds")
	release := b.pressElement(nextLink)
	release()
	b.waitForText(".pagination", "26–")
	b.waitUntil(`((top) => top > 0 && top < innerHeight)(`+getTop+`)`, "tbody tr")
	firstRow := evaluateScript[string](b, `document.querySelector("tbody tr").textContent`)
	f.finishRound()
	b.waitForText(".pagination", "27–")
	b.waitForText("tbody tr", firstRow)

	release = b.pressElement(`td > [href="#/rounds/3"]`)
	position := evaluateScript[float64](b, "scrollY")
	release()
	b.waitUntil(`document.querySelector("h1").textContent === "Round 3" && scrollY === 0 && (history.back(), true)`)
	b.waitUntil(`document.querySelector("h1").textContent === "Rounds" && scrollY > 1000 && Math.abs(scrollY - %f) < 2`, position)
}

func (f *fleetExplorer) checkVerdictOnEveryPage(b *browser) {
	b.waitForText("#network-health", "Healthy")
	f.stoppedDepotCount.Store(3)
	b.waitForText("#network-health", "Stalled")
	for path := range f.listPageTexts() {
		b.showPath(path)
		b.waitForText("#network-health", "Stalled: the stores of 4 of 7 depots take uploads, and 5 are needed", "Start the stores of depot-4, depot-5, depot-6")
		b.waitUntil(`(scrollTo(0, 1e6), scrollY > 0 && document.elementFromPoint(5, 5).id === "network-health")`)
	}
}

func (f *fleetExplorer) checkPrivateExport(b *browser) {
	f.checkExportOfName(b, f.failingUnit, "pseudonym")
}

// A swapped unit has a new key and its old name on the ledger.
func (f *fleetExplorer) checkExportOfSwappedUnit(b *browser) {
	b.openPage(f.url)
	f.checkExportOfName(b, protocol.PublicKey{1}, failingStopName)
}

func (f *fleetExplorer) checkExportOfName(b *browser, key protocol.PublicKey, ledgerName string) {
	b.waitUntil(`sessionStorage["stop-names"] = JSON.stringify([["%s", %q, '=Mill "Lane"']])`, key, ledgerName)
	b.openPage(f.url + "/faults")
	b.waitForText("tbody", `=Mill "Lane"`)
	b.waitUntil(`HTMLAnchorElement.prototype.click = () => {}, URL.createObjectURL = (blob) => blob.text().then((text) => (window.exported = text))`)
	b.clickElement("[download='faults.csv']")
	b.waitUntil(`window.exported?.includes(%q)`, f.failingUnit.String()+`,"'=Mill ""Lane""",failing,quota,`)
}
