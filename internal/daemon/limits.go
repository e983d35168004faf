package daemon

const (
	// gcPercentUnderLimit lets the heap grow to four times its live size between
	// collections, because memory_limit_mib bounds it.
	gcPercentUnderLimit = 300
	// maxMonitoringConnections limits the connections of the monitoring listener.
	maxMonitoringConnections = 64
)
