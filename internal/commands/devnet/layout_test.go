package devnet

import (
	"testing"

	"github.com/ciderlane/fedledger/protocol"
)

func TestLoopbackLayoutUsesEachReservedPortOnce(t *testing.T) {
	const firstPort, storeCount = 20000, 3
	layout := NewLoopbackLayout(firstPort, protocol.DefaultDepotCount, storeCount)
	isUsed := map[int]bool{}
	for _, node := range layout.ListNodes() {
		for portOffset := range portsPerNode {
			_, port := layout.locatePort(node, portOffset)
			if isUsed[port] || port < firstPort || port >= firstPort+CountPorts(protocol.DefaultDepotCount, storeCount) {
				t.Errorf("%s has port %d, which is in use or not reserved", node, port)
			}
			isUsed[port] = true
		}
	}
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
	ports.Unreserve()
	if ports, err = ReclaimPorts(t.Context(), ports.First, 4); err != nil {
		t.Fatal(err)
	}
	ports.Unreserve()
}
