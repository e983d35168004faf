package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func loadUnitWithTasks(t *testing.T, sections string) (settings *Unit, directory string, err error) {
	settings, directory = NewUnit(), t.TempDir()
	path, text := filepath.Join(directory, "unit.toml"), "data_file = 'counts.csv'\nsensor_id = 'door'\ntrainer_command = ['top']\npinned_round = 3\n"
	testutil.RequireNoError(t, os.WriteFile(path, []byte(text+sections), 0o600))
	return settings, directory, Load(path, settings)
}

func TestTaskInheritsTrainerAndDataButNoOutput(t *testing.T) {
	settings, directory, err := loadUnitWithTasks(t, `
[tasks.empty]
[tasks.builtin]
trainer_command = []
data_file = 'other.csv'
sensor.interval_label = 'end'
[tasks.raw]
raw_data = true
model_file = 'out/raw.safetensors'
`)
	testutil.RequireNoError(t, err)
	empty, builtin, raw := settings.SelectTask("empty"), settings.SelectTask("builtin"), settings.SelectTask("raw")
	testutil.RequireEqual(t, "names", len(settings.ListTaskNames()), 3)
	testutil.RequireEqual(t, "inherited keys", []any{empty.TrainerCommand, empty.DataFile, empty.SensorID, empty.NoiseDirectory},
		[]any{[]string{"top"}, settings.DataFile, "door", ""})
	testutil.RequireEqual(t, "outputs", []any{empty.ModelFile, empty.ForecastFile, empty.PinnedRound},
		[]any{filepath.Join(directory, "unit-data/model-empty.safetensors"), "", int64(UnpinnedRound)})
	testutil.RequireEqual(t, "own sensor", []any{len(builtin.TrainerCommand), builtin.DataFile, builtin.SensorID, builtin.NoiseDirectory != ""},
		[]any{0, filepath.Join(directory, "other.csv"), "", true})
	testutil.RequireEqual(t, "raw data", []any{raw.DataFile, raw.ModelFile}, []any{"", filepath.Join(directory, "out/raw.safetensors")})
}

func TestUnsafeTaskSectionIsRefused(t *testing.T) {
	for sections, expected := range map[string]string{
		"[tasks.default]":    "belong at the top level",
		"[tasks.'../a']":     "task name is",
		"[tasks.a]\nkey = 1": "unknown key",
		"[tasks.a]\nmodel_file = 'unit-data/model.safetensors'":                           "model_file would overwrite model_file",
		"[tasks.a]\nforecast_file = './unit-data/forecast.json'":                          "forecast_file would overwrite forecast_file",
		"[tasks.a]\nmodel_file = 'unit-data/model-b.safetensors'\n[tasks.b]":              "would overwrite tasks.a.model_file",
		"[tasks.a]\nmodel_file = 'b.csv'\n[tasks.b]\ndata_file = 'b.csv'":                 "data_file has the path of tasks.a.model_file",
		"[tasks.a]\ndata_file = 'counts.csv'\nraw_data = true":                            "opposite raw_data",
		"[tasks.a]\ndata_file = 'b.csv'\nraw_data = true\n[tasks.b]\ndata_file = 'b.csv'": "opposite raw_data",
		"[tasks.a]\nsensor_id = 'other'":                                                  "require a sensor file",
		"[tasks.a]\npinned_round = -2":                                                    "[tasks.a]: pinned_round is -2",
	} {
		if _, _, err := loadUnitWithTasks(t, sections); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives the error %v, expected %q", sections, err, expected)
		}
	}
}
