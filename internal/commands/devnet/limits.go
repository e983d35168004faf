package devnet

import "time"

const (
	// proposalPollInterval is the pause between the submission of a task and the check for its commit.
	proposalPollInterval = 100 * time.Millisecond
	// minPort and maxPort bound the reserved ports. An outgoing connection can take an ephemeral
	// port while its daemon restarts, and some hosts start those at 16384. Browsers refuse 10080.
	minPort = 10100
	maxPort = 16384
	// maxPortRangeAttempts limits the random ranges that ReservePorts tries.
	maxPortRangeAttempts = 100
	// acquireTimeout is how long a resumed devnet waits for the directory lock and the ports
	// of processes that were just killed.
	acquireTimeout = 3 * time.Second

	// startTimeout limits the time until a started process is ready.
	startTimeout = 2 * time.Minute
	// stopTimeout is the time from SIGTERM to SIGKILL.
	stopTimeout = 10 * time.Second
	// probeInterval separates two probes of a starting process or an unreachable network.
	probeInterval = 25 * time.Millisecond
	// timerSlack merges the wakeups of the Go runtime's monitor thread, which sleeps for 20 us
	// at a time. They cost a tenth of a devnet's CPU time (journal/benchmark-harness.md).
	timerSlack = time.Millisecond
	// logTailSize limits the part of a log that an error quotes.
	logTailSize = 1000

	// maxUnitProcessCount and maxSimulatedUnitCount limit the fleet of a devnet.
	maxUnitProcessCount   = 1000
	maxSimulatedUnitCount = 50000
	// maxUnitsPerSimulator keeps the connections of a simulator within a descriptor limit
	// of 4096.
	maxUnitsPerSimulator = 500
	// maxVoidRoundCount is the number of rounds without any model after which a short run fails. A
	// stall of the machine explains fewer.
	maxVoidRoundCount = 8
	// maxNamedExclusions limits the exclusions that the line of a round names.
	maxNamedExclusions = 5
)
