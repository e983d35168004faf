package replication

import "time"

// Package flow has the limits of the decisions about transfers.
const (
	// roundWaitTimeout is how long a request waits for a round that the sender has seen
	// open before this store.
	roundWaitTimeout = time.Second
	// A depot may have spareOfferCount more concurrent offers than a round has sampled units.
	spareOfferCount = 128
	// maxAttestationSize limits the response to an offer.
	maxAttestationSize = 1 << 10
	// maxProofDelay limits the time for which a holder waits to sign for several segments at once.
	maxProofDelay = 40 * time.Millisecond
	// proofInterval separates two reports to a unit, so that one carries the proofs of several holders.
	proofInterval = 10 * time.Millisecond
	// drainTimeout lets the streams of an ended job deliver what has arrived, and keep their connections.
	drainTimeout = time.Second
	// maxTakeoverDelay limits how long a holder leaves a complete blob to its first entry store.
	maxTakeoverDelay = 10 * time.Second
)
