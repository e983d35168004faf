package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestEvaluatorFile(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "depot[1]")
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	path := filepath.Join(directory, "evaluator.toml")
	for text, expected := range map[string]string{
		"": "task default: data_files is empty",
		"trainer_command=['a']\n[tasks.b]\ndata_files=['a']": "task default: data_files is empty",
		"data_files=['a']\nmax_loss_ratio=nan":               "max_loss_ratio is NaN",
		"data_files=['a']\nmax_loss_ratio=0.02":              "max_loss_ratio is 0.02",
		"data_files=['a']\ntimeout_seconds=0":                "timeout_seconds is 0",
		"[tasks.a]\ndata_files=['a']\nraw_data=true":         "task a: raw_data is true",
		"[tasks.default]\ndata_files=['a']":                  "belong at the top level",
		"[tasks.'../a']\ndata_files=['a']":                   "task name",
	} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		if err := Load(path, NewEvaluator()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error of %q is %v, expected %q", text, err, expected)
		}
	}
	testutil.RequireNoError(t, os.WriteFile(path, []byte("[tasks.a]\ndata_files=['*.toml']"), 0o600))
	settings := NewEvaluator()
	testutil.RequireNoError(t, Load(path, settings))
	validations := settings.ListValidations()
	testutil.RequireEqual(t, "task count", len(validations), 1)
	testutil.RequireEqual(t, "matches", strings.Join(testutil.RequireValue(filepath.Glob(validations["a"].DataFiles[0])), ","), path)
}
