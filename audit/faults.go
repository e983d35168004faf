package audit

import (
	"errors"
	"slices"
	"sync"

	"github.com/ciderlane/fedledger/client"
	"github.com/ciderlane/fedledger/protocol"
)

// Fault summarizes the failed requests of one kind to one store or mirror.
type Fault struct {
	URL string `json:"url"`
	// DepotIndex is -1 for a mirror.
	DepotIndex int `json:"depot_index"`
	// IsInvalid is true if the source served forged or corrupt data, and false if it was
	// unreachable or lacked the data.
	IsInvalid    bool `json:"invalid"`
	RequestCount int  `json:"request_count"`
	// Message describes the first failure. It may quote untrusted text.
	Message string `json:"message"`
}

// FaultLog collects the sources from which a client failed over. Set its ObserveEvent method
// as client.Options.Observer. The zero value is ready, and is safe for concurrent use.
type FaultLog struct {
	// OnFault, if set, receives the first failure of each kind at each source.
	OnFault func(Fault)

	mutex  sync.Mutex
	faults []Fault
}

// ObserveEvent records event if it is a failure that an honest and healthy store does not cause.
func (l *FaultLog) ObserveEvent(event client.Event) {
	if event.Kind != client.EventFailure {
		return
	}
	isInvalid := errors.Is(event.Err, client.ErrVerification)
	switch protocol.GetErrorCode(event.Err) {
	case protocol.CodeNotYetAvailable, protocol.CodeOverloaded, protocol.CodeRateLimited, protocol.CodeExpired:
		if !isInvalid {
			return
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.faults, func(f Fault) bool { return f.URL == event.Source && f.IsInvalid == isInvalid }); index >= 0 {
		l.faults[index].RequestCount++
		return
	}
	fault := Fault{URL: event.Source, DepotIndex: event.DepotIndex, IsInvalid: isInvalid, RequestCount: 1, Message: event.Err.Error()}
	l.faults = append(l.faults, fault)
	if l.OnFault != nil {
		l.OnFault(fault)
	}
}

// ListFaults returns the faults in the order of their first occurrence.
func (l *FaultLog) ListFaults() []Fault {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return append([]Fault{}, l.faults...)
}
