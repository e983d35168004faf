//go:build external

package e2e

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/protocol"
)

func TestExternalExplorerShowsAndComparesTasks(t *testing.T) {
	f, b := startFleetExplorer(t), startBrowser(t)
	b.openPage(f.url + "/")
	b.waitUntil(`document.getElementById("tasks-link").offsetParent === null`)

	config := *f.Chain.GetSnapshot().Config
	config.Parameters.SampleSize = 500
	f.AppendNext(f.SignAddTask("variant-b", protocol.AddTask{
		Config: config, Model: testchain.DeriveModel(6), Source: new(protocol.DefaultTask), BucketCount: protocol.BucketCount / 4,
	}))
	for range 6 {
		f.AppendRound(300)
	}
	f.PublishTo(f.ledger)
	b.followLink("Task: default")
	b.waitForText("main", "variant-b", "25% of the fleet", "0 of 500", "Compare default with", "Dotted: variant-b, 60% in round", "Round 54Round 59")
	b.waitUntil(`document.querySelector(".plot svg + svg polyline")`)

	b.followLink("variant-b")
	b.waitForText("h1", "variant-b")
	b.waitForText(".update-count", "0 of 500")
	round := f.Chain.GetSnapshot().State.Round.Number - 1
	b.showPath(fmt.Sprint("/rounds/", round))
	b.waitForText(".command", fmt.Sprintf("audit --round %d --task variant-b", round))
	unit := f.SelectTask("variant-b").ListSampledKeys()[0].GetPublicKey()
	f.AppendRound(2)
	f.PublishTo(f.ledger)
	b.openPage(fmt.Sprintf("%s/units/%s?filter=saved", f.url, unit))
	b.waitForText("main table", fmt.Sprintf("%d (variant-b)", round+1))

	for _, task := range f.ListTasks(protocol.PhaseOpen) {
		parameters := task.GetView().Config.Parameters
		parameters.Metrics = []protocol.MetricSpec{{Name: "accuracy", Max: protocol.NewFloat32(1), IsUnmasked: true}}
		f.AppendNext(task.SignProposal(protocol.Action{ChangeParameters: &parameters}))
	}
	f.AppendRound(2)
	var entries, models []protocol.Entry
	for taskIndex, task := range f.ListTasks(protocol.PhaseOpen) {
		for index, entry := range task.CertifyUpdates(5) {
			value := protocol.NewFloat32(float32(index*index+taskIndex) / 20)
			entries = append(entries, f.AddMetrics(entry, protocol.NewMetricValues([]protocol.Float32{value})))
		}
	}
	round = f.AppendNext(entries...).Snapshot.State.Round.Number
	f.AppendCutoff()
	for _, task := range f.ListTasks(protocol.PhaseAggregating) {
		models = append(models, task.CertifyModel(testchain.DeriveModel(round)))
	}
	f.AppendNext(models...)
	f.PublishTo(f.ledger)
	b.openPage(f.url + "/")
	b.waitForText("main", "Median accuracy", "Quartiles 0.05 and 0.45, mean 0.3, 5 values")
	b.showPath("/tasks")
	b.waitForText("main", "Median accuracy", "Dotted: variant-b, 0.25 in round")
	b.showPath(fmt.Sprint("/rounds/", round))
	b.waitForText("main", "accuracy", "Unmasked", "0.45")

	variant := f.SelectTask("variant-b")
	f.AppendNext(variant.SignTaskStatus(protocol.TaskPaused))
	f.AppendRound(2)
	f.AppendNext(variant.SignTaskStatus(protocol.TaskRemoved))
	f.AppendRound(2)
	f.PublishTo(f.ledger)
	b.openPage(strings.Replace(f.url, "#", "?task=variant-b#/", 1))
	b.waitForText("main", fmt.Sprint("This task was removed after round ", round+2), "Idle")
	b.showPath(fmt.Sprint("/rounds/", round+2))
	b.waitForText("main", "The task was paused")

	for task, message := range map[string]string{"other": "no task other", "<img src=x>": `"<img src=x>"`} {
		b.openPage(strings.Replace(f.url, "#", "?task="+url.QueryEscape(task)+"#/", 1))
		b.waitForText("main [role=alert]", message)
	}
}
