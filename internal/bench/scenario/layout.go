package scenario

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
)

// ParseLayout parses comma-separated host:port addresses: one per depot, or one per store
// in depot order. The nodes of a machine use consecutive ports from its port.
func ParseLayout(text string, depotCount, storesPerDepot int) (*devnet.Layout, error) {
	layout := &devnet.Layout{DepotCount: depotCount, StoresPerDepot: storesPerDepot}
	maxFirstPort := 1<<16 - devnet.CountPorts(1, storesPerDepot)
	for address := range strings.SplitSeq(text, ",") {
		host, portText, splitError := net.SplitHostPort(strings.TrimSpace(address))
		port, portError := strconv.Atoi(portText)
		if splitError != nil || portError != nil || host == "" || port < 1 || port > maxFirstPort {
			return nil, fmt.Errorf("address is %q, expected host:port with a port from 1 to %d", address, maxFirstPort)
		}
		layout.Machines = append(layout.Machines, devnet.Machine{Host: host, FirstPort: port})
	}
	if count := len(layout.Machines); count != depotCount && count != depotCount*storesPerDepot {
		return nil, fmt.Errorf("address list has %d elements, expected one per depot (%d) or one per store (%d)",
			count, depotCount, depotCount*storesPerDepot)
	}
	return layout, nil
}

// formatLayout returns the text that ParseLayout accepts.
func formatLayout(layout *devnet.Layout) string {
	addresses := make([]string, len(layout.Machines))
	for index, machine := range layout.Machines {
		addresses[index] = net.JoinHostPort(machine.Host, strconv.Itoa(machine.FirstPort))
	}
	return strings.Join(addresses, ",")
}
