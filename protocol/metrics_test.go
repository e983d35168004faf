package protocol_test

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestInvalidMetricDeclarationsAreRefused(t *testing.T) {
	newSpecs := func(name string, low, high float64) []protocol.MetricSpec {
		return []protocol.MetricSpec{{Name: name, Min: protocol.NewFloat32(float32(low)), Max: protocol.NewFloat32(float32(high))}}
	}
	config := testchain.NewConfig(8)
	for _, config.Parameters.Metrics = range [][]protocol.MetricSpec{
		testchain.NewMetricSpecs(protocol.MaxMetricCount), newSpecs("val/F1.macro-avg", -1, 1),
	} {
		testutil.RequireNoError(t, config.Validate(protocol.DefaultCommittee))
	}
	for _, config.Parameters.Metrics = range [][]protocol.MetricSpec{
		testchain.NewMetricSpecs(protocol.MaxMetricCount + 1), append(newSpecs("a", 0, 1), newSpecs("a", 0, 2)...),
		newSpecs("", 0, 1), newSpecs("=a", 0, 1), newSpecs("a\n", 0, 1), newSpecs(strings.Repeat("a", 33), 0, 1),
		newSpecs("loss", 0, 1), newSpecs("example_count", 0, 1), newSpecs("a", 1, 1), newSpecs("a", 1, 0),
		newSpecs("a", 0, math.Inf(1)), newSpecs("a", math.NaN(), 1),
	} {
		testchain.RequireCode(t, config.Validate(protocol.DefaultCommittee), protocol.CodeInvalidValue)
	}
}

func TestMetricValuesHaveOneEncodingInCBORAndJSON(t *testing.T) {
	var envelope protocol.Envelope
	plainSize := len(protocol.Encode(&envelope))
	envelope.Metrics = protocol.NewMetricValues([]protocol.Float32{protocol.AbsentMetricValue})
	testutil.RequireEqual(t, "size without a value", len(protocol.Encode(&envelope)), plainSize)

	envelope.Metrics = protocol.NewMetricValues([]protocol.Float32{protocol.NewFloat32(0.1), protocol.AbsentMetricValue, 1 << 31})
	encoded := protocol.Encode(&envelope)
	testutil.RequireEqual(t, "extension", string(encoded[plainSize:]), "\xa1\x04\x4c\x3d\xcc\xcc\xcd\xff\xff\xff\xff\x80\x00\x00\x00")
	testutil.RequireEqual(t, "decoded envelope", *testutil.RequireValue(protocol.Decode[protocol.Envelope](encoded)), envelope)
	text := testutil.RequireValue(json.Marshal(envelope))
	testutil.RequireEqual(t, "JSON has numbers", strings.Contains(string(text), `"metrics":[0.1,null,-0]`), true)
	var parsed protocol.Envelope
	testutil.RequireNoError(t, protocol.DecodeJSON(text, &parsed))
	testutil.RequireEqual(t, "parsed envelope", parsed, envelope)

	envelope.Metrics = protocol.NewMetricValues(make([]protocol.Float32, protocol.MaxMetricCount+1))
	_, err := protocol.Decode[protocol.Envelope](protocol.Encode(&envelope))
	testchain.RequireCode(t, err, protocol.CodeMalformed)
}

func FuzzMetricValuesSurviveJSON(f *testing.F) {
	f.Add([]byte("[0.5,null,-0,1e-45]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		var values, reparsed protocol.MetricValues
		if json.Unmarshal(text, &values) == nil {
			testutil.RequireNoError(t, json.Unmarshal(testutil.RequireValue(json.Marshal(values)), &reparsed))
			testutil.RequireEqual(t, "values", reparsed, values)
		}
	})
}
