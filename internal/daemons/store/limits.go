package store

import "time"

// maxPlainConnections limits the plain listener, so that it cannot take the descriptors of
// the TLS listener.
const maxPlainConnections = 2048

// A forwarded request is answered from the stored ledger if it exceeds these limits. The size covers a full page of summaries.
const (
	forwardingTimeout = 2 * time.Second
	maxForwardedSize  = 1 << 20
)

// The key exchanges for the next sample start after 1/tokenDelayDivisor of a round: behind the transfers of its
// opening, and before the first check-ins.
const tokenDelayDivisor = 10

// successorCheckInterval also separates the attempts to save the successors after a failure.
const successorCheckInterval = time.Second

// ledgerFloorRatio divides the disk reserve to give the free space below which the local ledger stores
// no block. The default of 32 MiB covers the logs and flushes of the memtables, also at a restart.
const ledgerFloorRatio = 16

const (
	// ballastRatio divides the disk reserve to give the size of the ballast file: the floor of both daemons.
	ballastRatio = ledgerFloorRatio / 2
	// minRemainderRatio divides it to give the least space that stays free when a deleted ballast is allocated again.
	minRemainderRatio    = 8 * ledgerFloorRatio
	ballastCheckInterval = time.Second
	// ballastFreeDuration is the time for which the ballast stays deleted after its proposal was last pending.
	// It covers the time between two resends, and the checkpoint after the commit.
	ballastFreeDuration = 6 * time.Second
)
