package history

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
)

func TestSampleMustFollowTheTenure(t *testing.T) {
	config := testchain.NewConfig(4)
	config.Parameters.Tenure = 3
	ledger := testhistory.New(testchain.Options{UnitCount: 12, Config: config})
	ledger.AppendRounds(4)
	honest := recordRun(t, ledger, nil, time.Minute)
	if violations := Check(honest.Record).Violations; len(violations) > 0 {
		t.Errorf("violations: %q", violations)
	}

	run := honest.clone()
	run.editState(ledger.Summaries[3].OpenHeight, func(v *state) {
		oldest := binary.BigEndian.AppendUint32(nil, getField[seedWindow](v.Extension, keyWindow).Seeds[2])
		v.Extension = extension(strings.Replace(string(v.Extension), string(oldest), "seed", 1))
	})
	requireViolation(t, run, RuleManifest, "has the window seeds")

	run = honest.clone()
	run.editManifest(3, func(v *manifest) {
		for _, key := range ledger.UnitKeys {
			if other := publicKey(key.GetPublicKey()); !bytes.Contains(encode(v.Sample), other[:]) {
				v.Sample[0] = other
				return
			}
		}
	})
	requireViolation(t, run, RuleManifest, "sampled units")
}
