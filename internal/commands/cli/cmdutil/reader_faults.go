package cmdutil

import (
	"errors"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/audit"
	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/protocol"
)

// readerFaultLog omits the failures of store addresses and keys that proposals have retired.
// A reader starts from an old roster, so failures are deferred until it has verified a head.
type readerFaultLog struct {
	log    audit.FaultLog
	client *client.Client

	mutex          sync.Mutex
	hasHead        bool
	deferredEvents []client.Event
}

func (l *readerFaultLog) observeEvent(event client.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case event.Kind == client.EventHead:
		l.hasHead, l.deferredEvents = true, slices.DeleteFunc(l.deferredEvents, l.isSourceRetired)
		l.flushEvents()
	case event.Kind == client.EventFailure && !l.hasHead && event.DepotIndex >= 0 && !errors.Is(event.Err, client.ErrVerification):
		l.deferredEvents = append(l.deferredEvents, event)
	default:
		l.log.ObserveEvent(event)
	}
}

// isSourceRetired reports whether a change of the roster explains failure.
func (l *readerFaultLog) isSourceRetired(failure client.Event) bool {
	depot := &l.client.GetView().Roster[failure.DepotIndex]
	if errors.Is(failure.Err, httpclient.ErrKeyMismatch) && failure.StoreKey != depot.StoreKey {
		return true
	}
	return !slices.ContainsFunc(depot.Endpoints.Stores, func(store protocol.Store) bool {
		return transport.NewPinnedTarget(store.Address, depot.StoreKey).URL == failure.Source
	})
}

// flushEvents requires mutex.
func (l *readerFaultLog) flushEvents() {
	for _, event := range l.deferredEvents {
		l.log.ObserveEvent(event)
	}
	l.deferredEvents = nil
}

// ListFaults includes the deferred failures if no head was verified.
func (l *readerFaultLog) ListFaults() []audit.Fault {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.flushEvents()
	return l.log.ListFaults()
}
