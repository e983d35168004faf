package config

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

func TestManualListsEveryKey(t *testing.T) {
	manual := string(testutil.RequireValue(os.ReadFile("../../../docs/configuration.md"))) + string(testutil.RequireValue(os.ReadFile("../../../docs/sensors.md")))
	unit := NewUnit()
	unit.DataFile = "sensor.csv"
	evaluator := NewEvaluator()
	evaluator.DataFiles = []string{"*.csv"}
	for _, settings := range []File{NewValidator(), NewStore(), unit, evaluator} {
		keys := regexp.MustCompile(`(?m)^(\w+) = `).FindAllSubmatch(testutil.RequireValue(Format(settings)), -1)
		testutil.RequireEqual(t, "the file has keys", len(keys) > 0, true)
		for _, key := range keys {
			if !strings.Contains(manual, "`"+string(key[1])+"`") {
				t.Errorf("the manual lacks the key %s", key[1])
			}
		}
	}
}
