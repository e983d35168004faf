package unit

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/learning/trainer"
	"github.com/ciderlane/fedledger/internal/platform/vfs"
	"github.com/ciderlane/fedledger/internal/testing/mockstore"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestUnitPublishesOnlyWhatTheTaskDeclares(t *testing.T) {
	runInVirtualTime(t, mockstore.Options{}, func(t *testing.T, u *testUnit) {
		u.trainer.change = func(_ uint64, result *trainer.Result) error {
			result.ExampleCount, result.Metrics = 5000, map[string]float64{"masked": 0.5, "exact": 0.5, "high": 123456}
			return nil
		}
		readEnvelope := func(round string) *protocol.Envelope {
			u.waitForLog(`"update saved" round=` + round)
			var receipt protocol.Receipt
			data := testutil.RequireValue(vfs.ReadFile(u.fs, u.readStatus().LastReceiptPath))
			testutil.RequireNoError(t, json.Unmarshal(data, &receipt))
			return &receipt.Certificate.Envelope.Envelope
		}
		u.startDaemon()
		testutil.RequireEqual(t, "undeclared values", readEnvelope("1").EnvelopeExtension, protocol.EnvelopeExtension{})
		u.waitForLog("the task does not declare 3 of the metrics")

		u.network.Modify(func(ledger *testchain.Ledger) {
			parameters, one := ledger.GetView().Config.Parameters, protocol.NewFloat32(1)
			parameters.MaxExampleCount, parameters.Metrics = 1e9, []protocol.MetricSpec{
				{Name: "exact", Max: one, IsUnmasked: true}, {Name: "high", Max: one}, {Name: "masked", Max: one},
			}
			ledger.AppendNext(ledger.SignProposal(protocol.Action{ChangeParameters: &parameters}))
		})
		u.network.FinishRounds(1)
		envelope, half := readEnvelope("2"), protocol.NewFloat32(0.5)
		values := envelope.Metrics
		if values.GetValue(0) != half || values.GetValue(1).IsFinite() || values.GetValue(2) == half ||
			!values.GetValue(2).IsFinite() || envelope.ExampleCount == 5000 || envelope.ExampleCount == 0 {
			t.Errorf("envelope has the metrics %x and the example count %d", values, envelope.ExampleCount)
		}
		u.waitForLog("metric high is not a number from 0 to 1")
		testutil.RequireEqual(t, "log has a value", strings.Contains(u.getLog(), "123456"), false)
	})
}
