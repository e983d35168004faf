package sumexchange

import "time"

// Timeouts. Each only decides when a second method starts beside the first, so
// a timeout that is too short costs bandwidth and never the result.
const (
	// signatureTimeout is the wait without progress for three matching signatures on a sum of five
	// other depots, of which three are honest. Its blobs are then fetched as well.
	signatureTimeout = 3 * time.Second
	// uncertainSignatureTimeout applies to fewer or unreachable holders, whose signatures may
	// never come.
	uncertainSignatureTimeout = 400 * time.Millisecond
	// assemblyGracePeriod is the time that an assembly may lag behind three
	// matching signatures before its result is downloaded as well.
	assemblyGracePeriod = 200 * time.Millisecond
)
