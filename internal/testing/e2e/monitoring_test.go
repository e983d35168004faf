package e2e

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/daemons/daemon"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	testutil.RequireNoError(t, err)
	return string(data)
}

func fetchText(ctx context.Context, address, path string) (string, error) {
	httpClient := httpclient.New(transport.Stack{}, httpclient.Options{})
	defer httpClient.Close()
	body, err := httpClient.Fetch(ctx, transport.Target{URL: "http://" + address}, httpclient.Request{Path: path}, 1<<20)
	return string(body), err
}

// fetchMetrics returns the metrics of all validators and stores.
func (n *testNetwork) fetchMetrics() string {
	var metrics strings.Builder
	for _, node := range n.plan.Layout.ListNodes() {
		text, err := fetchText(n.ctx, n.plan.Layout.GetMonitoringAddress(node), daemon.PathMetrics)
		testutil.RequireNoError(n.t, err)
		metrics.WriteString(text)
	}
	return metrics.String()
}

func TestAlertsAndRunbooksUseExportedMetrics(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallNetwork)
	n.checkOutcome(n.waitForNewRound(), nil)
	n.saveUpdates(n.unitKeys)
	metrics, rules, runbooks := n.fetchMetrics(), readRepositoryFile(t, "deploy/alerts.yml"), readRepositoryFile(t, "docs/operations.md")
	for _, name := range regexp.MustCompile(`\bfedledger_[a-z_]+`).FindAllString(rules+runbooks, -1) {
		if !strings.HasSuffix(name, "_") { // Otherwise it is the prefix of a family.
			name += " "
		}
		if !strings.Contains(metrics, "# TYPE "+name) {
			t.Errorf("no daemon exports %s", name)
		}
	}
	if !regexp.MustCompile(`void_round_timestamp_seconds{reason="too_few_updates"} [1-9]`).MatchString(metrics) {
		t.Error("no store reports the round without updates")
	}
	ruleTests := readRepositoryFile(t, "deploy/alerts_test.yml")
	for _, match := range regexp.MustCompile(`- alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		if !strings.Contains(runbooks, "### "+match[1]+"\n") || !strings.Contains(ruleTests, "alertname: "+match[1]+"\n") {
			t.Errorf("alert %s lacks a runbook or a test in which it fires", match[1])
		}
	}
}
