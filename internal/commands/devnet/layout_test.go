package devnet

import (
	"strings"
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestLoopbackLayoutUsesEachReservedPortOnce(t *testing.T) {
	const firstPort, storeCount = 20000, 3
	layout, err := ParseLayout(NewLoopbackLayout(firstPort, storeCount).String(), storeCount)
	if err != nil {
		t.Fatal(err)
	}
	isUsed := map[int]bool{}
	for _, node := range layout.ListNodes() {
		for portOffset := range portsPerNode {
			_, port := layout.locatePort(node, portOffset)
			if isUsed[port] || port < firstPort || port >= firstPort+CountPorts(storeCount) {
				t.Errorf("%s has port %d, which is in use or not reserved", node, port)
			}
			isUsed[port] = true
		}
	}
}

func TestLayoutPutsEachStoreOnItsMachine(t *testing.T) {
	layout, err := ParseLayout(strings.Repeat("a:7000,b:7000,", protocol.DepotCount-1)+"c:7000, [::2]:8000", 2)
	if err != nil {
		t.Fatal(err)
	}
	for node, expected := range map[Node]string{{RoleValidator, 6, 0}: "c:7000", {RoleStore, 6, 0}: "c:7003", {RoleStore, 6, 1}: "[::2]:8006"} {
		if actual := layout.GetAddress(node); actual != expected {
			t.Errorf("address of %s is %s, expected %s", node, actual, expected)
		}
	}
}

func FuzzParseLayout(f *testing.F) {
	f.Add(NewLoopbackLayout(minPort, 2).String())
	f.Add("a:65535")
	f.Fuzz(func(t *testing.T, text string) {
		layout, err := ParseLayout(text, 2)
		if err != nil {
			return
		}
		for _, node := range layout.ListNodes() {
			if _, port := layout.locatePort(node, plainPortOffset); port < 1 || port > 65535 {
				t.Errorf("%s has port %d", node, port)
			}
		}
	})
}

func FuzzShardsPartitionUnits(f *testing.F) {
	f.Add("2/7", uint16(100))
	f.Add("7/7", uint16(3))
	f.Fuzz(func(t *testing.T, text string, unitCount uint16) {
		var shard Shard
		if shard.UnmarshalText([]byte(text)) != nil {
			return
		}
		firstUnit, shardUnitCount := shard.GetUnitRange(int(unitCount))
		nextUnit, _ := Shard{Index: shard.Index + 1, Count: shard.Count}.GetUnitRange(int(unitCount))
		if firstUnit < 0 || firstUnit+shardUnitCount != nextUnit || nextUnit > int(unitCount) {
			t.Errorf("shard %s of %d units has %d units from %d, and the next starts at %d", shard, unitCount, shardUnitCount, firstUnit, nextUnit)
		}
	})
}

func TestReservedPortsAreRefusedUntilRelease(t *testing.T) {
	ports, err := ReservePorts(4)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := reservePortRange(ports.First+3, 1); err == nil {
		t.Error("a reserved port was reserved again")
	}
	ports.Release()
	if ports, err = ReclaimPorts(t.Context(), ports.First, 4); err != nil {
		t.Fatal(err)
	}
	ports.Release()
}
