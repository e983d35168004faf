package upload

import "time"

// Limits on admission. journal/replication.md and journal/pacer.md explain the choices.
const (
	// loadDivisor turns the replicator's transfer limit into the limit on running uploads plus
	// backlog. A blob needs four transfers, so 4 would just fill the slots; 3 also absorbs jitter.
	loadDivisor = 3
	// congestionDelay is the queueing delay from which the incoming link is congested. The load
	// limit is then divided by congestedLoadDivisor.
	congestionDelay      = 25 * time.Millisecond
	congestedLoadDivisor = 2
	// The horizon is the time in which the store replicates a full load, within these bounds.
	// initialHorizon holds until that has been measured, and suits about 60 Mbit/s.
	minHorizon     = time.Second
	maxHorizon     = 30 * time.Second
	initialHorizon = 4 * time.Second
	// maxQueueBytes and maxQueueLength bound the uploads that wait for admission, unless the
	// transfer limit is larger. Further uploads are refused at once and go to another depot.
	maxQueueBytes  = 16 << 20
	maxQueueLength = 1024
	// queueTimeout limits the wait for admission, during which another depot may become idle.
	queueTimeout = 700 * time.Millisecond
	// queuePollInterval is how often the weights of running uploads are measured again while
	// others wait.
	queuePollInterval = 50 * time.Millisecond
)

// Limits per unit and round. Many units share an address, so none is per address.
const (
	// maxBlobsPerUnit limits the bytes received from a unit, in blob sizes. A resumed upload
	// needs one; only corrupt content or a write error starts again.
	maxBlobsPerUnit = 4
	// requestsPerSecond and requestBurst limit the authenticated requests of a unit.
	requestsPerSecond = 10
	requestBurst      = 30
)
