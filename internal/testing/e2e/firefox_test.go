//go:build external

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// firefoxPreferences makes a loopback port the proxy of every request, so none leaves the machine.
const firefoxPreferences = `user_pref("network.proxy.type", 1);
user_pref("network.proxy.http", "127.0.0.1");
user_pref("network.proxy.http_port", %[1]d);
user_pref("network.proxy.ssl", "127.0.0.1");
user_pref("network.proxy.ssl_port", %[1]d);
user_pref("network.proxy.allow_bypass", false);
user_pref("network.proxy.failover_direct", false);
user_pref("network.dns.disabled", true);
user_pref("dom.security.https_first", false);
`

type jsonObject = map[string]any

// firefoxDriver controls one tab through WebDriver BiDi.
type firefoxDriver struct {
	t          *testing.T
	ctx        context.Context
	connection *websocket.Conn
	tabID      string
	loadCount  int
}

// startFirefox starts firefox-esr from PATH, with all hosts at proxyPort.
func startFirefox(t *testing.T, proxyPort int) *browser {
	d, profile := &firefoxDriver{t: t, ctx: newTestContext(t)}, t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(profile, "user.js"), fmt.Appendf(nil, firefoxPreferences, proxyPort), 0o600))
	command := exec.CommandContext(d.ctx, "firefox-esr", "--headless", "--no-remote", "--profile", profile, "--remote-debugging-port", "0")
	command.Env = append(os.Environ(), "HOME="+profile)
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(syscall.SIGTERM) }, testTimeout
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // It reports the signal.
	var server struct {
		Port int `json:"ws_port"`
	}
	testutil.WaitUntil(t, "Firefox listens", func() bool {
		data, err := os.ReadFile(filepath.Join(profile, "WebDriverBiDiServer.json"))
		return err == nil && json.Unmarshal(data, &server) == nil
	})
	var err error
	d.connection, _, err = websocket.Dial(d.ctx, fmt.Sprintf("ws://127.0.0.1:%d/session", server.Port), nil) //nolint:bodyclose // The connection owns the body.
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = d.connection.CloseNow() }) // Firefox may have closed it.
	d.connection.SetReadLimit(-1)
	d.callMethod("session.new", jsonObject{"capabilities": jsonObject{}}, nil)
	d.callMethod("session.subscribe", jsonObject{"events": []string{"log.entryAdded"}}, nil)
	var tab struct{ Context string }
	d.callMethod("browsingContext.create", jsonObject{"type": "tab"}, &tab)
	d.tabID = tab.Context
	return &browser{t: t, ctx: d.ctx, browserDriver: d}
}

// callMethod decodes the response into result, unless that is nil. The test fails on an uncaught exception.
func (d *firefoxDriver) callMethod(method string, parameters jsonObject, result any) {
	d.t.Helper()
	testutil.RequireNoError(d.t, d.tryMethod(method, parameters, result))
}

// tryMethod is callMethod that returns an error response.
func (d *firefoxDriver) tryMethod(method string, parameters jsonObject, result any) error {
	d.t.Helper()
	testutil.RequireNoError(d.t, wsjson.Write(d.ctx, d.connection, jsonObject{"id": 1, "method": method, "params": parameters}))
	for {
		message := struct {
			Type, Message string
			Params        struct{ Type, Level, Text string }
			Result        any
		}{Result: result}
		testutil.RequireNoError(d.t, wsjson.Read(d.ctx, d.connection, &message))
		switch {
		case message.Type == "success":
			return nil
		case message.Type == "error":
			return fmt.Errorf("%s failed: %s", method, message.Message)
		case message.Params.Type == "javascript" && message.Params.Level == "error":
			d.t.Errorf("browser console: %s", message.Params.Text)
		}
	}
}

// loadDocument forces a new document with a new query. It polls that document, because Firefox
// reports the completion too early, or never, if the old one calls history.replaceState meanwhile.
func (d *firefoxDriver) loadDocument(url string) {
	d.t.Helper()
	d.loadCount++
	url = strings.Replace(url, "#", fmt.Sprintf("?load=%d#", d.loadCount), 1)
	d.callMethod("browsingContext.navigate", jsonObject{"context": d.tabID, "url": url, "wait": "none"}, nil)
	expression := fmt.Sprintf(`location.search === "?load=%d" && document.readyState === "complete"`, d.loadCount)
	testutil.WaitUntil(d.t, "Firefox has loaded "+url, func() bool {
		var evaluation struct{ Result struct{ Value bool } }
		// The evaluation fails if its document is replaced meanwhile.
		return d.tryMethod("script.evaluate", d.buildEvaluation(expression), &evaluation) == nil && evaluation.Result.Value
	})
}

func (d *firefoxDriver) buildEvaluation(expression string) jsonObject {
	return jsonObject{"expression": expression, "target": jsonObject{"context": d.tabID}, "awaitPromise": false}
}

func (d *firefoxDriver) evaluateExpression(expression string) []byte {
	d.t.Helper()
	var evaluation struct {
		Result           struct{ Value json.RawMessage }
		ExceptionDetails struct{ Text string }
	}
	d.callMethod("script.evaluate", d.buildEvaluation(expression), &evaluation)
	testutil.RequireEqual(d.t, "exception of "+expression, evaluation.ExceptionDetails.Text, "")
	return evaluation.Result.Value
}

func (d *firefoxDriver) setViewport(width, height int64) {
	d.callMethod("browsingContext.setViewport", jsonObject{"context": d.tabID, "viewport": jsonObject{"width": width, "height": height}}, nil)
}

func (d *firefoxDriver) performMouseActions(actions ...jsonObject) {
	d.callMethod("input.performActions", jsonObject{"context": d.tabID, "actions": []jsonObject{{"type": "pointer", "id": "mouse", "actions": actions}}}, nil)
}

func (d *firefoxDriver) pressMouse(x, y float64) (release func()) {
	d.performMouseActions(jsonObject{"type": "pointerMove", "x": int(x), "y": int(y)}, jsonObject{"type": "pointerDown", "button": 0})
	return func() { d.performMouseActions(jsonObject{"type": "pointerUp", "button": 0}) }
}
