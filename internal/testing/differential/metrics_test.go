//go:build external

package differential

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExternalAuditorsRecomputeMetrics(t *testing.T) {
	history := testhistory.NewMetricsHistory()
	url := history.StartServer(t, nil)
	for _, task := range history.Chain.GetSnapshot().ListTaskNames() {
		summaries := history.ListTaskSummaries(task)
		compareAuditors(t, history, url, url, audit.Options{Task: task})
		compareAuditors(t, history, url, url, audit.Options{Task: task, IsLedgerOnly: true})
		testutil.RequireEqual(t, "last round has metrics", summaries[len(summaries)-1].Metrics != protocol.Hash{}, true)
	}

	// Five validators commit another value than the one that the statistics cover.
	history.ForgeBlock(2, func(block *protocol.Block) {
		block.Entries[0] = history.AddMetrics(block.Entries[0], protocol.NewMetricValues(make([]protocol.Float32, 16)))
	})
	url = history.StartServer(t, nil)
	_, goErr := audit.Run(t.Context(), openReader(t, history, url), audit.Options{})
	_, pythonErr := runPythonAuditor(t, history, "--store", url)
	if goErr == nil || pythonErr == nil || !strings.Contains(goErr.Error(), "state") {
		t.Errorf("errors are %v and %v, expected a wrong state in both", goErr, pythonErr)
	}
}

func TestExternalAuditorsRefuseTheSameMetrics(t *testing.T) {
	const one, negativeZero, infinity = 0x3f800000, 0x80000000, 0x7f800000
	for _, version := range []uint64{protocol.Version4, protocol.Version5} {
		config := testchain.NewConfig(8)
		if version == protocol.Version5 {
			config.Parameters.Metrics = []protocol.MetricSpec{{Name: "a", Max: one}}
		}
		m := &blockMutator{History: testhistory.New(testchain.Options{Version: version, UnitCount: 8, Config: config})}
		entries := m.CertifyUpdates(1)
		entries[0].Update.Envelope.Envelope.ExampleCount = 1
		m.RenewSignatures(&entries[0])
		for _, values := range []protocol.MetricValues{
			"\x3f\x80\x00\x00", "\x3f\x80\x00\x01", "\x80\x00\x00\x00", "\x80\x00\x00\x01", "\xff\xff\xff\xff",
			"\xff\xff\xff\xfe", "\x00\x00\x00", "\x00\x00\x00\x00\xff\xff\xff\xff", protocol.MetricValues(make([]byte, 68)),
		} {
			entries = append(entries, m.AddMetrics(m.CertifyUpdates(1)[0], values))
		}
		for _, specs := range [][]protocol.MetricSpec{
			nil, testchain.NewMetricSpecs(16), testchain.NewMetricSpecs(17), {{Name: "loss", Max: one}},
			{{Name: "a\n", Max: one}}, {{Name: "a", Min: negativeZero}}, {{Name: "a", Max: infinity}},
			{{Name: "a", Max: one}, {Name: "a", Max: one}}, {{Name: "a", Max: 1}}, {{Name: "a", Max: infinity + 1}},
		} {
			parameters := config.Parameters
			parameters.Metrics, parameters.HasUnmaskedExampleCounts = specs, specs == nil
			entries = append(entries, m.SignProposal(protocol.Action{ChangeParameters: &parameters}))
		}
		for _, entry := range entries {
			block := *m.BuildNext(m.Chain.GetSnapshot().Header.Time+1, entry).Block
			block.Entries = []protocol.Entry{entry}
			m.addTrial(block)
		}
		output, err := runPython(m.script.Bytes(), "-c", blockVerdictScript, writeGenesis(t, m.History))
		testutil.RequireNoError(t, err)
		var acceptedCount int
		for index, line := range strings.Split(strings.TrimSpace(output), "\n") {
			if trial := m.trials[index]; !strings.HasPrefix(line, trial.verdict) {
				t.Errorf("version %d, entry %d: verdicts are %s (%v) and %s", version, index, trial.verdict, trial.err, line)
			} else if trial.verdict == verdictAccepted {
				acceptedCount++
			}
		}
		testutil.RequireEqual(t, "accepted entries", acceptedCount, map[uint64]int{protocol.Version5: 7}[version])
	}
}
