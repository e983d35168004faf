//go:build external

package e2e

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

const phoneWidth = 320

// hostileNames are valid stop names that are also markup, a shell command, a change of text
// direction and the longest possible word.
var hostileNames = []string{
	`<img src=x onerror="document.title='injected'"></bdi><script>throw 1</script>`,
	`'; echo $(id) #&offset=9?%zz`,
	"\u2069\u202eevil",
	strings.Repeat("W", protocol.MaxNameSize),
}

// explorerFixture is a network in which all units but the last reported in round, and the
// first of them exceeded the bound.
type explorerFixture struct {
	*testNetwork
	url      string
	round    uint64
	model    protocol.Hash
	receipts []*protocol.Receipt
}

func startExplorerNetwork(t *testing.T) *explorerFixture {
	n := startNetwork(t, networkOptions{unitCount: 30, sampleSize: 30, minUpdates: 10, period: 3 * time.Second, stopNames: hostileNames})
	f := &explorerFixture{testNetwork: n, url: n.plan.Layout.GetPlainURL(devnet.Node{Role: devnet.RoleStore}) + "/#"}
	for len(f.receipts) < len(n.unitKeys)-2 {
		round := n.waitForNewRound()
		blob := n.buildBlob(round, n.unitKeys[0])
		blob[0], blob[1] = 0xff, 0xff // The multiplier of the first chunk.
		if _, err := n.client.Submit(n.ctx, n.unitKeys[0], client.NewUpdate(n.genesis.ID, n.unitKeys[0], round, blob, 1)); !errors.Is(err, client.ErrRoundClosed) {
			testutil.RequireNoError(t, err)
			f.round, f.receipts = round.Number, n.submitUpdates(round, n.unitKeys[1:len(n.unitKeys)-1])
		}
	}
	n.waitForNewRound()
	summary, err := n.client.GetSummary(n.ctx, f.round)
	testutil.RequireNoError(t, err)
	f.model = summary.Model.Model
	return f
}

func TestExternalExplorer(t *testing.T) {
	f := startExplorerNetwork(t)
	for _, test := range []struct {
		name string
		run  func(*browser)
	}{
		{"commands succeed", f.checkCommands},
		{"pages fit a phone", f.checkPhoneLayout},
		{"round is navigable by keyboard", f.checkRoundNavigation},
		{"stop names stay text", f.checkHostileNames},
		{"private names stay in the browser", f.checkPrivateNames},
		{"errors are explained", f.checkErrorPages},
		{"overview is live", f.checkLiveOverview}, // It stops depots, so it is the last.
	} {
		t.Run(test.name, func(t *testing.T) { test.run(startBrowser(t)) })
	}
}

func (f *explorerFixture) formatKey(unitIndex int) string {
	return f.unitKeys[unitIndex].GetPublicKey().String()
}

// listPages returns the path of each page with a text that both it and its command show.
func (f *explorerFixture) listPages() map[string]string {
	header := &f.receipts[0].Header
	return map[string]string{
		"/":                                   "depot-6",
		"/depots":                             "depot-6",
		"/governance":                         f.genesis.ID.String(),
		"/faults":                             f.genesis.ID.String(),
		"/rounds":                             f.genesis.ID.String(),
		"/search":                             f.genesis.ID.String(),
		fmt.Sprint("/rounds/", f.round):       f.model.String()[:16],
		"/blocks/0":                           f.genesis.ID.String(),
		fmt.Sprint("/blocks/", header.Height): header.ComputeHash().String(),
		"/units/" + f.formatKey(0):            f.genesis.ID.String(),
		"/units/" + f.formatKey(0) + "?filter=saved": "l2_bound",
	}
}

func (f *explorerFixture) checkCommands(b *browser) {
	for path, expected := range f.listPages() {
		b.openPage(f.url + path)
		b.waitForText("main", expected)
		if actual := b.runShownCommand(f.cluster.Directory); !strings.Contains(actual, expected) {
			b.t.Errorf("command of %s printed %q, expected it to contain %q", path, actual, expected)
		}
	}
	// No unit reports in this round. Its command waits while it is open, and changes when it is void.
	result, err := f.client.Sync(f.ctx)
	testutil.RequireNoError(b.t, err)
	b.openPage(fmt.Sprint(f.url, "/"))
	b.waitUntil(`document.querySelector(".progress a").hash !== "#/rounds/%d"`, result.View.GetRound().Number)
	b.followLink("Round ")
	b.waitForText("h1", "Round ")
	b.runShownCommand(f.cluster.Directory)
	b.waitForText("main", "Void: too few updates", "audit --ledger-only --round")
	b.runShownCommand(f.cluster.Directory)
}

func (f *explorerFixture) checkPhoneLayout(b *browser) {
	b.runActions(chromedp.EmulateViewport(phoneWidth, 700))
	backgrounds := map[string]bool{}
	for _, scheme := range []string{"light", "dark"} {
		_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
		})
		testutil.RequireNoError(b.t, err)
		b.openPage(f.url)
		backgrounds[evaluateScript[string](b, "getComputedStyle(document.body).backgroundColor")] = true
	}
	if len(backgrounds) != 2 {
		b.t.Errorf("backgrounds are %v, expected one for each color scheme", backgrounds)
	}
	paths := f.listPages()
	paths["/units/"+f.formatKey(3)], paths["/search?text="+hostileNames[3]] = "", ""
	for path := range paths {
		b.openPage(f.url + path)
		if actual := evaluateScript[int](b, "document.documentElement.scrollWidth"); actual > phoneWidth {
			b.t.Errorf("%s has width %d, expected at most %d", path, actual, phoneWidth)
		}
	}
}

func (f *explorerFixture) checkRoundNavigation(b *browser) {
	b.openPage(f.url)
	b.runActions(chromedp.KeyEvent(strings.Repeat(kb.Tab, 8)), chromedp.KeyEvent(fmt.Sprint(f.round, kb.Enter)))
	b.waitForText("main", "Search results")
	b.followLink(fmt.Sprint("Round ", f.round))
	b.waitForText("main", "Model published", "Within bounds (28)", "1–25 of 30", "Too loose")
	b.waitUntil(`document.activeElement.tagName === "MAIN"`)
	b.runActions(chromedp.Focus(chromedp.CSS(".pagination a[href]")), chromedp.KeyEvent(kb.Enter))
	b.waitForText("main", "26–30 of 30")
	b.followLink("Excluded (1)")
	b.waitUntil(`document.activeElement.ariaCurrent && document.activeElement.textContent === "Excluded (1)"`)
	b.waitForText("tbody", "l2_bound", "times its bound")
	b.followLink(hostileNames[0])
	b.waitForText("main", f.formatKey(0))
	b.followLink("Saved updates") // The first page of all rounds has only the latest 25.
	b.waitForText("tbody", "Excluded")
}

func (f *explorerFixture) checkHostileNames(b *browser) {
	for index, name := range hostileNames {
		b.openPage(f.url + "/search?text=" + url.QueryEscape(name))
		b.waitForText("tbody", name)
		b.followLink(name)
		b.waitForText(".command", "--key "+f.formatKey(index))
		b.waitUntil(`document.querySelector("h1").textContent === %q && !document.querySelector("main :is(img, script)")`, name)
	}
}

func (f *explorerFixture) checkErrorPages(b *browser) {
	for path, expected := range map[string]string{
		"/rounds/999999":                    "round 999999 has not opened",
		"/rounds/1?filter=other":            "expected all, included, excluded or missing",
		"/units/" + strings.Repeat("0", 64): "is not enrolled",
		"/units/../../status":               "no page at this address",
	} {
		b.openPage(f.url + path)
		b.waitForText("[role=alert]", expected)
	}
	for path, expected := range map[string]string{
		"rounds/1?filter=all": "Round 1", "index.html#/depots": "Depots", "assets/index.html": "Bus stops", "assets/": "Not found", "v1/no/such%2Fpath/": "Not found",
	} {
		b.openPage(strings.TrimSuffix(f.url, "#") + path)
		b.waitForText("h1", expected)
	}
}

func (f *explorerFixture) checkLiveOverview(b *browser) {
	b.openPage(f.url)
	b.waitForText("main", "7 of 7 healthy")
	b.runActions(chromedp.Focus(chromedp.CSS("[aria-label=Participation]")), chromedp.KeyEvent(kb.Home))
	b.waitUntil(`document.activeElement.ariaValueText.endsWith(" in round 1")`)

	f.killDepots(6)
	b.waitForText("main", "6 of 7 healthy", "Unreachable")
	f.killDepots(0)
	b.waitForText("#connection-notice", "does not answer")
	b.waitForText("#network-health", "the store of this page does not answer")
	b.waitUntil(`!document.body.innerText.toLowerCase().includes("healthy")`)
	f.startDepots(0)
	b.waitUntil(`document.getElementById("connection-notice").textContent === ""`)
	f.killDepots(4, 5)
	b.waitForText("#network-health", "Stalled: 4 of 7 validators are up, and 5 are needed", "depot-4, depot-5, depot-6")
}
