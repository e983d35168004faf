package client

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

// EventKind is the type of an Event.
type EventKind string

// Kinds of events.
const (
	// EventHead reports a Head that was verified and stored.
	EventHead EventKind = "head"
	// EventCatchUp reports a signed Head that extends the stored one, before the client verifies more than one
	// page of summaries in between. It proves the time, and is not stored yet.
	EventCatchUp EventKind = "catch_up"
	// EventNotice reports a signed Head that extends the stored one and the logs of three depots, before the client
	// verifies the summaries in between. It is not stored yet.
	EventNotice EventKind = "notice"
	// EventSubmit reports the start of the submission of Envelope. It has no source.
	EventSubmit EventKind = "submit"
	// EventLastByte reports that the last byte of an upload for Round was sent.
	EventLastByte EventKind = "last_byte"
	// EventReceipt reports a verified Receipt for Round.
	EventReceipt EventKind = "receipt"
	// EventClosed reports the proof that Round closed without the update of Envelope.
	EventClosed EventKind = "closed"
	// EventModel reports that the model file with Hash was downloaded and verified.
	EventModel EventKind = "model"
	// EventFailure reports the Err of a source, after which the client fails over.
	EventFailure EventKind = "failure"
	// EventOutage reports the Err of an attempt to follow the ledger in which too few sources answered.
	// The client tries again. It has no source.
	EventOutage EventKind = "outage"
	// EventRepair reports, during Open, the Err of damaged state files. It has no source.
	EventRepair EventKind = "repair"
)

// Event is an observation for timing and history recording. Kind determines which of the
// fields after DepotIndex are set.
type Event struct {
	Kind EventKind
	Time time.Time
	// StoreKey is the pinned key of the source, or zero if none was pinned.
	StoreKey protocol.PublicKey
	// Source is the URL of the store or mirror, and DepotIndex is -1 for a mirror.
	Source     string
	DepotIndex int
	Round      uint64
	Head       *protocol.Head
	Envelope   *protocol.Envelope
	Receipt    *protocol.Receipt
	Hash       protocol.Hash
	Err        error
}

func (c *Client) emitEvent(source source, event Event) {
	if c.observer != nil {
		event.Time, event.StoreKey, event.Source, event.DepotIndex = time.Now(), source.target.Key, source.target.URL, source.depotIndex
		c.observer(event)
	}
}
