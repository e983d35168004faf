package command

import (
	"fmt"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestInvalidMetricsAndExampleCountsCostNoUpdate(t *testing.T) {
	for fields, expected := range map[string]string{
		`"example_count": 12, "metrics": {"a": 0.25, "b": -1e3}`:          "12 map[a:0.25 b:-1000]",
		`"example_count": 12.0, "metrics": null`:                          "12 map[]",
		`"metrics": [1]`:                                                  "0 map[(metrics is no JSON object):NaN]",
		`"example_count": 1e30`:                                           "2147483647 map[]",
		`"example_count": 1.5, "metrics": {"a": "1", "b": null, "c": []}`: "-1 map[a:NaN b:NaN c:NaN]",
		`"example_count": "12", "metrics": {"a": 1e999}`:                  "-1 map[a:NaN]",
	} {
		script := `grep -qF '"metrics":["a","b"]' "$FEDLEDGER_REQUEST" && cp "$0/output" "$trained" && ` +
			`echo '{"loss": 0.5, ` + fields + `}' > "$result"`
		scriptTrainer, _ := newScriptTrainer(t, script, newModel("weight", 3, 4))
		request := newRequest()
		request.Metrics = []protocol.MetricSpec{{Name: "a"}, {Name: "b"}}
		result, err := scriptTrainer.Train(t.Context(), request)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, fields, fmt.Sprint(result.ExampleCount, result.Metrics), expected)
	}
}
