package scenario

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ciderlane/fedledger/internal/bench/shaping"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// LinkEvent records the rate at which the machine of a store sent plain TCP payload before the first round.
type LinkEvent struct {
	Store          string  `json:"store"`
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// getProbeAddress returns the third port of the machine of store, which its validator leaves unused.
func (d *Deployment) getProbeAddress(store devnet.Node) string {
	machine := d.Layout.Machines[d.Layout.GetMachineIndex(store)]
	validator := devnet.Node{Role: devnet.RoleValidator}
	return strings.TrimPrefix((&devnet.Layout{Machines: []devnet.Machine{machine}}).GetPlainURL(validator), "http://")
}

// serveLinkProbes sends random bytes to each client of the machines of nodes, until ctx ends.
func (d *Deployment) serveLinkProbes(ctx context.Context, nodes []devnet.Node) error {
	if d.Runtime.isSimulated() {
		return nil // An unlimited link would stop virtual time.
	}
	content := make([]byte, probeBufferSize)
	_, _ = rand.Read(content) // crypto/rand.Read never returns an error.
	isServed := map[string]bool{}
	for _, store := range devnet.FilterNodes(nodes, devnet.RoleStore) {
		address := d.getProbeAddress(store)
		if isServed[address] {
			continue
		}
		isServed[address] = true
		if host, port, _ := net.SplitHostPort(address); !net.ParseIP(host).IsLoopback() {
			address = ":" + port
		}
		link := shaping.NewLink(0)
		link.SetRate(d.getLinkMbits(store))
		listener, err := link.WrapStack(transport.Stack{}).OpenListener(ctx, address)
		if err != nil {
			return fmt.Errorf("link probe: %w", err)
		}
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		go sendProbeContent(listener, content)
	}
	return nil
}

func sendProbeContent(listener net.Listener, content []byte) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			for err := connection.SetDeadline(time.Now().Add(linkProbeTimeout)); err == nil; {
				_, err = connection.Write(content)
			}
		}()
	}
}

// measureLinks records the link rate of every store. It probes one link at a time, so that the observer's own
// link limits the rate as little as possible, and only once for the stores that share a host and a setting.
func (o *observer) measureLinks(ctx context.Context) {
	type linkKey struct {
		host     string
		megabits float64
	}
	rates := map[linkKey]float64{}
	for _, store := range devnet.FilterNodes(o.Layout.ListNodes(), devnet.RoleStore) {
		if o.isDepotStopped(store.DepotIndex) || o.Runtime.isSimulated() {
			continue
		}
		key := linkKey{o.Layout.Machines[o.Layout.GetMachineIndex(store)].Host, o.getLinkMbits(store)}
		if rates[key] == 0 {
			rates[key] = measureLinkRate(ctx, o.getProbeAddress(store))
		}
		o.log.record(Event{Link: &LinkEvent{Store: store.String(), BytesPerSecond: rates[key]}})
	}
}

// measureLinkRate returns the bytes per second that address sends, which is 0 if it is unreachable.
func measureLinkRate(ctx context.Context, address string) float64 {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var byteCount atomic.Int64
	for range linkProbeConnectionCount {
		readers.Go(func() {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { _ = connection.Close() })
			for size, buffer := 0, make([]byte, probeBufferSize); err == nil; byteCount.Add(int64(size)) {
				size, err = connection.Read(buffer)
			}
		})
	}
	_ = notify.WaitForDuration(ctx, linkProbeWarmup) // After the end of ctx, no report uses the result.
	startTime, startCount := time.Now(), byteCount.Load()
	_ = notify.WaitForDuration(ctx, linkProbeDuration)
	return divide(float64(byteCount.Load()-startCount), time.Since(startTime).Seconds())
}
