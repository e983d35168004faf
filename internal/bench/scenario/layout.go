package scenario

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

// ParseLayout parses comma-separated host:port addresses: one per depot, or one per store
// in depot order. The nodes of a machine use consecutive ports from its port.
func ParseLayout(text string, storesPerDepot int) (*devnet.Layout, error) {
	layout := &devnet.Layout{StoresPerDepot: storesPerDepot}
	maxFirstPort := 1<<16 - devnet.CountPorts(storesPerDepot)/protocol.DefaultDepotCount
	for address := range strings.SplitSeq(text, ",") {
		host, portText, splitError := net.SplitHostPort(strings.TrimSpace(address))
		port, portError := strconv.Atoi(portText)
		if splitError != nil || portError != nil || host == "" || port < 1 || port > maxFirstPort {
			return nil, fmt.Errorf("address is %q, expected host:port with a port from 1 to %d", address, maxFirstPort)
		}
		layout.Machines = append(layout.Machines, devnet.Machine{Host: host, FirstPort: port})
	}
	if count := len(layout.Machines); count != protocol.DefaultDepotCount && count != protocol.DefaultDepotCount*storesPerDepot {
		return nil, fmt.Errorf("address list has %d elements, expected one per depot (%d) or one per store (%d)",
			count, protocol.DefaultDepotCount, protocol.DefaultDepotCount*storesPerDepot)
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
