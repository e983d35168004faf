package daemon

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/daemons/config"
	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestEachRunUsesTheCurrentTrainerDirectory(t *testing.T) {
	for _, command := range [][]string{{"sh", "train.sh"}, {"./interpreter", "train.sh"}} {
		settings := config.NewUnit()
		settings.DataDirectory, settings.TrainerDirectory, settings.TrainerCommand = t.TempDir(), filepath.Join(t.TempDir(), "trainer"), command
		if _, err := NewTrainer(settings, nil, nil); !strings.Contains(err.Error(), "trainer_directory") {
			t.Errorf("error is %q, expected one that names trainer_directory", err)
		}
		var output bytes.Buffer
		var unitTrainer trainer.Trainer
		for _, version := range []string{"first", "second"} {
			testutil.RequireNoError(t, os.RemoveAll(settings.TrainerDirectory))
			testutil.RequireNoError(t, os.Mkdir(settings.TrainerDirectory, 0o700))
			testutil.RequireNoError(t, os.Symlink("/bin/sh", filepath.Join(settings.TrainerDirectory, "interpreter")))
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(settings.TrainerDirectory, "train.sh"), []byte("echo "+version), 0o600))
			if unitTrainer == nil {
				unitTrainer = testutil.RequireValue(NewTrainer(settings, nil, &output))
			}
			// The script writes no result, so only its output matters.
			_, _ = unitTrainer.Train(t.Context(), &trainer.Request{Model: &tensor.Model{}, TimeLeft: time.Minute})
		}
		testutil.RequireEqual(t, "output of "+command[0], output.String(), "first\nsecond\n")
		testutil.RequireNoError(t, os.RemoveAll(settings.TrainerDirectory))
		_, err := unitTrainer.Train(t.Context(), &trainer.Request{Model: &tensor.Model{}, TimeLeft: time.Minute})
		if !strings.Contains(fmt.Sprint(err), settings.TrainerDirectory) {
			t.Errorf("error is %v, expected one that names the missing directory", err)
		}
	}
}
