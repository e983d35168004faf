package sensorcmd

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/learning/sensorfile"
	"github.com/ciderlane/fedledger/internal/learning/series"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestPredictWarnsOfAStuckSensor(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	timeSeries := series.GenerateSeries(1, 1)
	timeSeries.Counts = append(timeSeries.Counts, slices.Repeat([]float32{777}, 30)...)
	testutil.RequireNoError(t, cmdutil.ReplaceFile("stuck.csv", timeSeries.FormatCSV()))
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "the last 30 hourly counts are equal", "predict stuck.csv --model zero.safetensors")
}

// writeDoorFile writes the counts of stop.csv to doors.csv, divided among two doors and two half hours.
func writeDoorFile(t *testing.T) {
	t.Helper()
	timeSeries, file := series.GenerateSeries(1, 1), "timestamp,door,boardings\n"
	for index, count := range timeSeries.Counts {
		for part := range 4 {
			if hour := series.FormatHour(timeSeries.GetLocalHour(index)); !series.IsGap(count) {
				file += fmt.Sprintf("%s%d0,%s,%d\n", hour[:len(hour)-2], part/2*3, []string{"front", "rear"}[part%2], (int(count)+part)/4)
			}
		}
	}
	testutil.RequireNoError(t, cmdutil.ReplaceFile("doors.csv", []byte(file)))
	testutil.RequireNoError(t, cmdutil.ReplaceFile("stop.csv", timeSeries.FormatCSV()))
}

func TestProposedSectionServesEachCommand(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	writeDoorFile(t)
	clitest.RequireOutput(t, cmdutil.ExitUsage, "set --interval (interval in unit.toml)", "predict doors.csv --model zero.safetensors")
	section := clitest.RequireOutput(t, cmdutil.ExitSuccess, "interval = '30m'\nkey_columns = ['door']\n# CHECK: ", "sensor init doors.csv --hours 2")
	testutil.RequireEqual(t, "printed hours", strings.Count(section, "\n# 2026-01-25 2"), 2)
	testutil.RequireNoError(t, cmdutil.ReplaceFile("sensor.toml", []byte(section)))

	clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "unit init --directory appended")
	settings := testutil.RequireValue(os.ReadFile("appended/unit.toml"))
	testutil.RequireNoError(t, cmdutil.ReplaceFile("appended/unit.toml", append(settings, section...)))
	clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "unit init --directory created --sensor sensor.toml")
	expected := clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "predict stop.csv --model zero.safetensors")
	for _, flags := range []string{
		"--sensor sensor.toml", "--sensor appended/unit.toml", "--sensor created/unit.toml",
		"--interval 30m --key-columns door --expected-keys front,rear",
	} {
		actual := clitest.RequireOutput(t, cmdutil.ExitSuccess, "", "predict doors.csv --model zero.safetensors "+flags)
		testutil.RequireEqual(t, "predictions with "+flags, actual, expected)
	}
	clitest.RequireOutput(t, cmdutil.ExitUsage, "set --interval", "predict doors.csv --model zero.safetensors --sensor sensor.toml --interval 1h")
	for _, commandLine := range []string{"evaluate --model zero.safetensors", "simulate --rounds 1", "calibrate"} {
		clitest.RequireOutput(t, cmdutil.ExitSuccess, "sum of boardings per hour", commandLine+" doors.csv --sensor sensor.toml")
	}
}

func TestSensorSectionIsCheckedStrictly(t *testing.T) {
	clitest.WriteTrainingFiles(t)
	writeDoorFile(t)
	for text, expected := range map[string]string{
		"[sensor]\nintervall = '30m'":           "sensor.toml:2: sensor.intervall: unknown key",
		"[sensor]\ninterval = '7m'":             `interval is "7m"`,
		"stop = 'A'\n[sensor]\nstop = 'B'":      "different values for stop",
		"[sensor]\nkey_columns = ['passenger']": `no column "passenger"`,
	} {
		testutil.RequireNoError(t, cmdutil.ReplaceFile("sensor.toml", []byte(text)))
		clitest.RequireOutput(t, cmdutil.ExitUsage, expected, "predict doors.csv --model zero.safetensors --sensor sensor.toml")
	}
}

func TestExampleFilesNeedNoDeclaration(t *testing.T) {
	paths := testutil.RequireValue(filepath.Glob("../../../../examples/stops/*.csv"))
	testutil.RequireEqual(t, "there are examples", len(paths) > 0, true)
	for _, path := range paths {
		_, _, err := sensorfile.ReadFile(path, sensorfile.Declaration{})
		testutil.RequireNoError(t, err)
	}
}
