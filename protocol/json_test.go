package protocol_test

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func formatArray(element string, count int) string {
	return "[" + strings.Repeat(element+",", count-1) + element + "]"
}

func TestJSONFilesAreRefusedPastTheirLimits(t *testing.T) {
	for expected, tensors := range map[string]string{
		"more than 32768 elements": formatArray("{}", protocol.MaxArrayLength+1),
		"more than 1048576 values": formatArray(`{"shape":`+formatArray("0", 1000)+"}", 1100),
		"levels of nesting":        strings.Repeat("[", 20) + strings.Repeat("]", 20),
		"unknown field":            `[{"` + strings.Repeat("a", 1<<16) + `":0}]`,
		"string or number of more": strings.Repeat("1", 1<<20),
	} {
		config := `{"schema":{"tensors":` + tensors + "}}"
		_, genesisErr := protocol.ParseNetwork([]byte(`{"genesis":{"config":` + config + "}}"))
		for _, err := range []error{genesisErr, protocol.DecodeJSON([]byte(config), new(protocol.Config))} {
			if err == nil || !strings.Contains(err.Error(), expected) || len(err.Error()) > 1000 {
				t.Errorf("error is %.2000v, expected a short one with %q", err, expected)
			}
		}
	}
	for _, prefix := range []string{"", `{"genesis":{"name":"`, `{"genesis":{"units":[{"name":"`} {
		_, err := protocol.ParseNetwork([]byte(prefix + strings.Repeat(" ", protocol.MaxGenesisValueSize+1)))
		if err == nil || !strings.Contains(err.Error(), "value is larger than") {
			t.Errorf("error after %s is %v, expected the limit of a value", prefix, err)
		}
	}
}

func TestJSONFilesAreAcceptedAtTheirLimitsAndWithByteOrderMark(t *testing.T) {
	var names []string
	testutil.RequireNoError(t, protocol.DecodeJSON([]byte("\uFEFF"+formatArray(`"\",[\\"`, protocol.MaxArrayLength)+"\r\n"), &names))
	testutil.RequireEqual(t, "last name", names[protocol.MaxArrayLength-1], `",[\`)

	expected := testchain.NewFixture(testchain.Options{}).Network
	actual, err := protocol.ParseNetwork(append([]byte("\uFEFF"), testutil.RequireValue(expected.FormatFile())...))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "network ID", actual.ID, expected.ID)
}

func FuzzDecodeJSON(f *testing.F) {
	f.Add([]byte(`{"a":[1,"\\",{"b":"]"}]}`))
	f.Add([]byte(`{} ]],`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if protocol.DecodeJSON(data, new(any)) == nil && !json.Valid(bytes.TrimPrefix(data, []byte("\uFEFF"))) {
			t.Errorf("invalid JSON %q was accepted", data)
		}
	})
}
