package scenario

import "time"

const (
	// maxUnitsPerLoadProcess sets the default number of load processes, so that each stays
	// within a descriptor limit of 16,384 even if every unit connects to all depots.
	maxUnitsPerLoadProcess = 2000
	// maxLoadProcessCount keeps the shard index within one byte of a source address.
	maxLoadProcessCount = 250
	// sourceAddressesPerShard spreads the connections of a loopback shard, so that the
	// ephemeral ports of one address are not exhausted.
	sourceAddressesPerShard = 8
	// maxDrainDuration limits how long the load continues after the last measured round, so
	// that its publication competes with a following round as all others do.
	maxDrainDuration = 3 * time.Second
	// proposalRetryDelay separates two submissions of a proposal.
	proposalRetryDelay = 20 * time.Millisecond
	// usageInterval separates two usage records of a process.
	usageInterval = 2 * time.Second
	// diskMarginFactor covers hedged replicas, models and late deletion in the disk check.
	diskMarginFactor = 1.2
	// maxListedViolations limits the violations that a report lists. It counts all.
	maxListedViolations = 50
	// minSetupPeriod gives the units the timeouts of a production network during setup.
	minSetupPeriod Seconds = 300
	// maxSeconds limits the period of a scenario to one day.
	maxSeconds = 24 * 60 * 60
)
