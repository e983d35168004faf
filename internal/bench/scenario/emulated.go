package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ciderlane/fedledger/internal/bench/emulator"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// Emulation describes the network of a local run with one namespace per store, per load process
// and for the observer, in that order.
type Emulation struct {
	emulator.Settings
	// LinkMbits is the line rate of a store's machine: one value, or one per depot.
	LinkMbits []float64
	// RoundTrip is between two stores, and UnitRoundTrip between a store and a client.
	RoundTrip, UnitRoundTrip time.Duration
	QueueDuration            time.Duration
}

func (e *Emulation) validate(depotCount int) error {
	errs := []error{
		checkRange("round trip in seconds", e.RoundTrip.Seconds(), 0, 10),
		checkRange("unit round trip in seconds", e.UnitRoundTrip.Seconds(), e.RoundTrip.Seconds()/2, 10),
		checkRange("queue duration in seconds", e.QueueDuration.Seconds(), 0.001, 10),
		checkRange("loss fraction", e.LossFraction, 0, 0.05),
	}
	if count := len(e.LinkMbits); count != 1 && count != depotCount {
		errs = append(errs, fmt.Errorf("link rate has %d values, expected 1 or %d", count, depotCount))
	}
	for _, megabits := range e.LinkMbits {
		errs = append(errs, checkRange("link rate in Mbit/s", megabits, 1, 1e6))
	}
	return errors.Join(errs...)
}

func (s *Scenario) countStores() int { return s.Depots.Count * s.Depots.StoreCount }

// startEmulator creates the hosts, and sets the layout and the emulator of d.
func (d *Deployment) startEmulator(emulation *Emulation) (err error) {
	var links []emulator.Link
	var addresses []string
	for hostIndex := range d.countStores() {
		megabits := emulation.LinkMbits[hostIndex/d.Depots.StoreCount%len(emulation.LinkMbits)]
		links = append(links, emulator.Link{Megabits: megabits, Delay: emulation.RoundTrip / 4, QueueDuration: emulation.QueueDuration})
		addresses = append(addresses, fmt.Sprintf("%s:%d", emulator.GetAddress(hostIndex), emulatedFirstPort))
	}
	for range d.Fleet.ProcessCount + 1 {
		links = append(links, emulator.Link{Delay: emulation.UnitRoundTrip/2 - emulation.RoundTrip/4})
	}
	if d.Layout, err = ParseLayout(strings.Join(addresses, ","), d.Depots.Count, d.Depots.StoreCount); err != nil {
		return err
	}
	d.emulator, err = emulator.Start(emulation.Settings, links)
	return err
}

// emulatedFirstPort is free, because every host has its own namespace.
const emulatedFirstPort = 7000

// buildClientArguments is buildArguments for a load process, or for the observer that follows them.
func (d *Deployment) buildClientArguments(clientIndex int, commandName string, flags ...string) []string {
	arguments := pinCommand(d.cores.remainingCores, d.buildArguments(commandName, flags...))
	if d.emulator == nil {
		return arguments
	}
	return d.emulator.WrapCommand(d.countStores()+clientIndex, arguments...)
}

// runEmulated runs the commands for several machines on the hosts of an emulator.
func (d *Deployment) runEmulated(ctx context.Context, emulation *Emulation, progress io.Writer) (err error) {
	if err := errors.Join(emulation.validate(d.Depots.Count), d.checkFreeDisk(devnet.FilterNodes(d.Layout.ListNodes(), devnet.RoleStore))); err != nil {
		return err
	}
	if err := d.startEmulator(emulation); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	supervisor := &devnet.Supervisor{Directory: d.Directory}
	var background errgroup.Group
	defer func() {
		cancel(nil)
		supervisor.StopAll()
		err = errors.Join(err, background.Wait(), d.emulator.Close())
		for _, node := range d.Layout.ListNodes() {
			directory := d.getMachineDirectory(d.Layout.GetMachineIndex(node))
			err = errors.Join(err, os.RemoveAll(devnet.GetDataDirectory(directory, node)),
				os.RemoveAll(filepath.Join(directory, pastCopyDirectoryName)))
		}
	}()
	background.Go(func() error { return d.recordLinkTraffic(ctx) })
	for hostIndex := range d.countStores() {
		if d.isDepotStopped(hostIndex / d.Depots.StoreCount) {
			continue
		}
		machine := *d
		machine.Directory = d.getMachineDirectory(hostIndex)
		arguments := d.emulator.WrapCommand(hostIndex, machine.buildArguments("depot", "--index", strconv.Itoa(hostIndex))...)
		depot, err := supervisor.Start(devnet.ProcessSpec{Name: filepath.Base(machine.Directory), Arguments: arguments})
		if err != nil {
			return err
		}
		background.Go(func() error {
			cancel(depot.Wait(ctx))
			return nil
		})
	}
	return d.runClients(ctx, supervisor, progress)
}

func (d *Deployment) getMachineDirectory(hostIndex int) string {
	return filepath.Join(d.Directory, fmt.Sprintf("machine-%d", hostIndex))
}

// recordLinkTraffic writes the totals of each store's link to links.csv once per second.
func (d *Deployment) recordLinkTraffic(ctx context.Context) error {
	table := []byte("time_ms,machine,sent_bytes,send_dropped_bytes,received_bytes,receive_dropped_bytes\n")
	for ticks := time.Tick(time.Second); notify.WaitForChannel(ctx, ticks) == nil; {
		for hostIndex := range d.countStores() {
			outgoing, incoming := d.emulator.GetTraffic(hostIndex)
			table = fmt.Appendf(table, "%d,%d,%d,%d,%d,%d\n", time.Now().UnixMilli(), hostIndex,
				outgoing.AcceptedBytes, outgoing.DroppedBytes, incoming.AcceptedBytes, incoming.DroppedBytes)
		}
	}
	return os.WriteFile(filepath.Join(d.Directory, "links.csv"), table, 0o644)
}
