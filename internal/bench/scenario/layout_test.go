package scenario

import (
	"strconv"
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/testing/testcommittee"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
	"github.com/ciderlane/fedledger/protocol"
)

func TestLayoutPutsEachStoreOnItsMachine(t *testing.T) {
	layout, err := ParseLayout(strings.Repeat("a:7000,b:7000,", testcommittee.DepotCount-1)+"c:7000, [::2]:8000", protocol.DefaultDepotCount, 2)
	if err != nil {
		t.Fatal(err)
	}
	for node, expected := range map[devnet.Node]string{
		{Role: devnet.RoleValidator, DepotIndex: 6, StoreIndex: 0}: "c:7000",
		{Role: devnet.RoleStore, DepotIndex: 6, StoreIndex: 0}:     "c:7003",
		{Role: devnet.RoleStore, DepotIndex: 6, StoreIndex: 1}:     "[::2]:8006",
	} {
		if actual := layout.GetAddress(node); actual != expected {
			t.Errorf("address of %s is %s, expected %s", node, actual, expected)
		}
	}
}

func TestParseLayoutRestoresFormattedLayout(t *testing.T) {
	expected := devnet.NewLoopbackLayout(20000, protocol.DefaultDepotCount, 3)
	testutil.RequireEqual(t, "layout", testutil.RequireValue(ParseLayout(formatLayout(expected), protocol.DefaultDepotCount, 3)), expected)
}

func FuzzParseLayout(f *testing.F) {
	f.Add(formatLayout(devnet.NewLoopbackLayout(10100, protocol.DefaultDepotCount, 2)))
	f.Add("a:65535")
	f.Fuzz(func(t *testing.T, text string) {
		layout, err := ParseLayout(text, protocol.DefaultDepotCount, 2)
		if err != nil {
			return
		}
		for _, node := range layout.ListNodes() {
			url := layout.GetPlainURL(node)
			if port, _ := strconv.Atoi(url[strings.LastIndex(url, ":")+1:]); port < 1 || port > 65535 {
				t.Errorf("%s has port %d", node, port)
			}
		}
	})
}
