package statuscmd

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"unicode"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/commands/cli/cmdutil"
	"github.com/ciderlane/fedledger/internal/commands/storestatus"
	"github.com/ciderlane/fedledger/internal/network/diagnosis"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func FuzzStatusOfAHostileStorePrintsOnlyGraphicCharacters(f *testing.F) {
	f.Add("\u009b2J\u202e\U000e0001\x7f", []byte(`{"version":"\u001b[2J\u009b\n","validator":{"release":"\u202e"},"round":{"phase":"\u0085"}}`))
	f.Add("\xff\t", []byte(`{"depot_index":-9,"time_ms":9223372036854775807,"disk_free_bytes":18446744073709551615,"disk_days_left":-1e308,"handover":{}}`))
	f.Fuzz(func(t *testing.T, name string, body []byte) {
		stores := []storestatus.Output{
			storestatus.AssessStore(client.StoreStatus{Name: name, Body: body}, protocol.Hash{}, nil),
			storestatus.AssessStore(client.StoreStatus{DepotIndex: 1, Name: name, Err: errors.New(name)}, protocol.Hash{}, nil),
		}
		output := &statusOutput{Stores: stores, NetworkHealth: diagnosis.DescribeUnreachableNetwork(protocol.DefaultCommittee, storestatus.ListReports(stores)), Handovers: listHandovers(stores, protocol.Hash{})}
		var text, encoded bytes.Buffer
		testutil.RequireNoError(t, errors.Join(printStatus(&text, output), cmdutil.WriteJSON(&encoded, stores)))
		if printed := text.String() + encoded.String(); strings.ContainsFunc(printed, func(character rune) bool { return character != '\n' && !unicode.IsGraphic(character) }) {
			t.Errorf("output has a non-graphic character: %q", printed)
		}
		var decoded []storestatus.Output
		testutil.RequireNoError(t, json.Unmarshal(encoded.Bytes(), &decoded))
		testutil.RequireEqual(t, "decoded depot name", decoded[0].DepotName, string([]rune(name)))
	})
}
