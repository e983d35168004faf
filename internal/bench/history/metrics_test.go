package history

import (
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testhistory"
)

func TestMetricsAreRecomputed(t *testing.T) {
	honest := recordRun(t, testhistory.NewMetricsHistory(), nil, time.Minute)
	if violations := Check(honest.Record).Violations; len(violations) > 0 {
		t.Errorf("violations: %q", violations)
	}
	notANumber := append([]byte{0x7f, 0xc0, 0, 0}, make([]byte, 60)...)
	for fragment, values := range map[string][]byte{
		"differs from the one": make([]byte, 64), "undeclared metrics": make([]byte, 68), "out of range": notANumber,
	} {
		run := honest.clone()
		run.editFirstUpdate(func(update *availabilityCertificate) {
			update.Signed.Envelope.Extension = extension(encode(map[int][]byte{envelopeMetricsKey: values}))
		})
		requireViolation(t, run, RuleManifest, fragment)
	}
	run := honest.clone()
	run.editSummary(0, func(first *summary) { first.Extension = "" })
	requireViolation(t, run, RuleOutcome, "other metrics")
}
