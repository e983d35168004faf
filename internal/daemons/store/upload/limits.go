package upload

// Limits per unit and round. Many units share an address, so none is per address.
const (
	// maxBlobsPerUnit limits the bytes received from a unit, in blob sizes. A resumed upload
	// needs one; only a write error starts again.
	maxBlobsPerUnit = 4
	// requestsPerSecond and requestBurst limit the authenticated requests of a unit.
	requestsPerSecond = 10
	requestBurst      = 30
)
