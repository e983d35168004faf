package daemon

import "time"

const (
	// gcPercentUnderLimit lets the heap grow to four times its live size between
	// collections, because memory_limit_mib bounds it.
	gcPercentUnderLimit = 300
	// The memory limit exceeds the live memory by at least 1/headroomDivisor of it.
	headroomDivisor       = 6
	headroomCheckInterval = 250 * time.Millisecond
	// maxMonitoringConnections limits the connections of the monitoring listener.
	maxMonitoringConnections = 64
)
