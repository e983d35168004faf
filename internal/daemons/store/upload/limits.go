package upload

import "time"

// tusQueueTimeout limits the wait of a PATCH for its turn. Its client waits at one depot only, and
// another may become idle.
const tusQueueTimeout = 2 * time.Second

// Limits per unit and round. Many units share an address, so none is per address.
const (
	// maxBlobsPerUnit limits the bytes received from a unit, in blob sizes. A resumed upload
	// needs one; only corrupt content or a write error starts again.
	maxBlobsPerUnit = 4
	// requestsPerSecond and requestBurst limit the authenticated requests of a unit.
	requestsPerSecond = 10
	requestBurst      = 30
)
