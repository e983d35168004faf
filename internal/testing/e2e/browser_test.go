//go:build external

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// browser is one tab of a headless browser.
type browser struct {
	t   *testing.T
	ctx context.Context
	browserDriver
}

// browserDriver holds the operations that both Chromium and Firefox have.
type browserDriver interface {
	// loadDocument replaces the document, even if only the fragment of url differs.
	loadDocument(url string)
	// evaluateExpression returns the JSON of a primitive value.
	evaluateExpression(expression string) []byte
	setViewport(width, height int64)
	pressMouse(x, y float64) (release func())
}

type chromiumDriver struct{ *browser }

func (d chromiumDriver) loadDocument(url string) {
	d.runActions(chromedp.Navigate("about:blank"))
	d.runActions(chromedp.Navigate(url))
}

func (d chromiumDriver) setViewport(width, height int64) {
	d.runActions(chromedp.EmulateViewport(width, height))
}

func (d chromiumDriver) evaluateExpression(expression string) []byte {
	d.t.Helper()
	result, err := chromedp.Run(d.ctx, chromedp.Evaluate[[]byte](expression))
	testutil.RequireNoError(d.t, err)
	return result
}

func (d chromiumDriver) pressMouse(x, y float64) (release func()) {
	d.runActions(chromedp.MouseEvent(chromedp.MouseMoved, x, y), chromedp.MouseEvent(chromedp.MousePressed, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	return func() {
		d.runActions(chromedp.MouseEvent(chromedp.MouseReleased, x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
	}
}

// explorerHost is a name that the browsers map to loopback, and still treat as an insecure origin.
const explorerHost = "explorer.test"

// startBrowser starts Chromium from PATH. The test fails on an uncaught exception and on a
// violation of the content security policy. chromedp disables the sandbox only for root.
func startBrowser(t *testing.T) *browser {
	executablePath, err := exec.LookPath("chromium")
	testutil.RequireNoError(t, err)
	allocator, stopBrowser := chromedp.NewExecAllocator(newTestContext(t), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(executablePath), chromedp.WSURLReadTimeout(testTimeout),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP "+explorerHost+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	ctx, closeTab := chromedp.NewContext(allocator)
	var consoleReader sync.WaitGroup
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		consoleReader.Wait()
	})
	b := &browser{t: t, ctx: ctx}
	b.browserDriver = chromiumDriver{b}
	b.runActions()
	messages := chromedp.Console(ctx)
	consoleReader.Go(func() {
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("browser console: %s at %s:%d", message, message.URL, message.Line)
			}
		}
	})
	return b
}

// runActions needs Chromium.
func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	testutil.RequireNoError(b.t, chromedp.Do(b.ctx, actions...))
}

func evaluateScript[T any](b *browser, format string, arguments ...any) T {
	b.t.Helper()
	var result T
	testutil.RequireNoError(b.t, json.Unmarshal(b.evaluateExpression(fmt.Sprintf(format, arguments...)), &result))
	return result
}

// waitUntil ends the test unless the JavaScript expression becomes true.
func (b *browser) waitUntil(expression string, arguments ...any) {
	b.t.Helper()
	if !testutil.PollUntil(pollInterval, func() bool { return evaluateScript[bool](b, "Boolean("+expression+")", arguments...) }) {
		b.t.Fatalf("%s is false for this page:\n%s", fmt.Sprintf(expression, arguments...), evaluateScript[string](b, "document.body.innerText"))
	}
}

// waitForText waits until the element at selector contains all of texts.
func (b *browser) waitForText(selector string, texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.waitUntil(`document.querySelector(%q)?.textContent.includes(%q)`, selector, text)
	}
}

// openPage loads url as a new document and waits for its content.
func (b *browser) openPage(url string) {
	b.t.Helper()
	b.loadDocument(url)
	b.waitUntil(`document.querySelector("main")?.ariaBusy === "false"`)
}

// followLink focuses the first link whose text starts with prefix and presses Enter.
func (b *browser) followLink(prefix string) {
	b.t.Helper()
	b.waitUntil(`[...document.links].find((link) => link.textContent.startsWith(%q) && (link.focus(), true))`, prefix)
	b.runActions(chromedp.KeyEvent("\r"))
}

// runShownCommand runs the verification command of the page in directory, and returns its output.
func (b *browser) runShownCommand(directory string) string {
	b.t.Helper()
	commandLine := evaluateScript[string](b, `document.querySelector(".command").textContent`)
	command := exec.CommandContext(b.ctx, executable, strings.Fields(strings.TrimPrefix(commandLine, "fedledger "))...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		b.t.Fatalf("%s failed with %v:\n%s", commandLine, err, output)
	}
	return string(output)
}
