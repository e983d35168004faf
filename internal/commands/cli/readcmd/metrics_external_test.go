//go:build external

package readcmd

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// tensorBoardScript prints the scalars that TensorBoard's reader finds in a log directory.
const tensorBoardScript = `
import json, sys
from tensorboard.backend.event_processing.plugin_event_multiplexer import EventMultiplexer
reader = EventMultiplexer(size_guidance={"tensors": 0}).AddRunsFromDirectory(sys.argv[1]).Reload()
json.dump({f"{run} {tag}": [[e.step, e.wall_time // 1, e.tensor_proto.float_val[0]] for e in reader.Tensors(run, tag)]
    for run, tags in reader.PluginRunToTagToContent("scalars").items() for tag in tags}, sys.stdout)
`

func TestExternalTensorBoardReadsTheMetrics(t *testing.T) {
	history, directory := testhistory.NewMetricsHistory(), t.TempDir()
	clitest.RunInVirtualTime(t, func(t *testing.T) {
		f := clitest.ServeHistory(t, history)
		// A repeated export adds no second point to a step.
		for _, flags := range [][]string{{}, {"--task", "other"}, {}, {"--from", "4"}} {
			f.RunReader(t, cmdutil.ExitSuccess, "", append([]string{"metrics", "--tensorboard", directory}, flags...)...)
			time.Sleep(time.Millisecond)
		}
	})
	expected := map[string][][3]float64{}
	for _, task := range history.Chain.GetSnapshot().ListTaskNames() {
		rows := listExpectedRows(history, task, 1)
		for _, row := range rows[1:] {
			step, wallTime := testutil.RequireValue(strconv.Atoi(row[0])), testutil.RequireValue(time.Parse(time.RFC3339, row[1]))
			for column := slices.Index(rows[0], "count"); column < len(row); column++ {
				if value, err := strconv.ParseFloat(row[column], 32); err == nil {
					key := row[2] + " " + row[3] + "/" + rows[0][column]
					expected[key] = append(expected[key], [3]float64{float64(step), float64(wallTime.Unix()), value})
				}
			}
		}
	}
	program, err := exec.LookPath("tensorboard") // It may have an environment of its own.
	testutil.RequireNoError(t, err)
	python := filepath.Join(filepath.Dir(testutil.RequireValue(filepath.EvalSymlinks(program))), "python3")
	output, err := exec.CommandContext(t.Context(), python, "-c", tensorBoardScript, directory).Output()
	testutil.RequireNoError(t, err)
	var actual map[string][][3]float64
	testutil.RequireNoError(t, json.Unmarshal(output, &actual))
	testutil.RequireEqual(t, "scalars", actual, expected)
}
