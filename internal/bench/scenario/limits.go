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
	// proposalPollInterval separates two checks whether the proposal of a fault has committed.
	proposalPollInterval = 200 * time.Millisecond
	// An honest evaluator has validationStopCount stops, and restarts after evaluatorRestartPeriods.
	validationStopCount     = 2
	evaluatorRestartPeriods = 2.7
	// usageInterval separates two usage records of a process.
	usageInterval = 2 * time.Second
	// sampleInterval is the resolution of the resource usage of a node or machine.
	sampleInterval = 200 * time.Millisecond
	// maxIntervalCount limits the intervals into which a report divides one round.
	maxIntervalCount = 2000
	// A link probe counts the bytes of linkProbeConnectionCount connections for linkProbeDuration. It starts
	// after linkProbeWarmup, which covers slow start and the burst of a rate limiter.
	linkProbeConnectionCount = 8
	linkProbeWarmup          = 500 * time.Millisecond
	linkProbeDuration        = time.Second
	// minSustainedDuration is the time after which socket buffers hardly raise the rate at which a store writes.
	minSustainedDuration = 10 * time.Second
	// probeBufferSize is the size of each read and write of a link probe.
	probeBufferSize = 256 << 10
	// linkProbeTimeout limits the life of a connection of a link probe.
	linkProbeTimeout = 10 * time.Second
	// faultEffectDelay is the time that a process may take to obey a signal or its conditions.
	faultEffectDelay = 500 * time.Millisecond
	// externalPartitionDelay is the time in which the operator of a run must start an external partition.
	externalPartitionDelay = 8 * time.Second
	// powerLossTimeout is the time that a process may take to drop its unsynced writes.
	powerLossTimeout = time.Minute
	// auditRetryTimeout plus three periods is how long an audit is repeated while its data is unavailable.
	auditRetryTimeout = time.Minute
	// finalProbeTimeout is how long the honest stores may take to recover after the last round.
	finalProbeTimeout = time.Minute
	// maxIdleProbeConnections keeps the connections of all concurrent probes of one store open.
	maxIdleProbeConnections = 16
	// readerRestartInterval separates two starts of the restarting reader, and readerTimeout
	// limits what it spends on one source.
	readerRestartInterval = 200 * time.Millisecond
	readerTimeout         = time.Second
	// diskMarginFactor covers hedged replicas, models and late deletion in the disk check.
	diskMarginFactor = 1.2
	// maxPatchEncoders limits the past copies that a report holds at once.
	maxPatchEncoders = 8
	// maxTableColumnCount limits the rounds whose phases a text report shows.
	maxTableColumnCount = 4
	// maxListedViolations limits the violations that a report lists. It counts all.
	maxListedViolations = 50
	// minSetupPeriod gives the units the timeouts of a production network during setup.
	minSetupPeriod Seconds = 300
	// maxSeconds limits the period of a scenario to one day.
	maxSeconds = 24 * 60 * 60
)

// Limits of the fault timeline.
const (
	// recoveryPollInterval is the resolution of a recovery time.
	recoveryPollInterval = 50 * time.Millisecond
	// agreementTimeout limits the wait for all stores and units to prove the last round.
	agreementTimeout = time.Minute
	// monitoringTimeout and maxMetricsSize limit a request to the monitoring listener of a node.
	monitoringTimeout = time.Second
	maxMetricsSize    = 1 << 20
	// maxConcurrentBlobReads limits the reads while a pair of depots is stopped.
	maxConcurrentBlobReads = 16
	// minJitterSeconds is the shortest interval between two signals of ActionJitter.
	minJitterSeconds = 0.001
	// corruptBlobCount is the number of files, and of records in each, that ActionCorruptBlobs damages in a store.
	corruptBlobCount = 10
	// packHeaderSize is the size of the header of a record in a pack.
	packHeaderSize = 68
	// maxFreeMiB limits Fault.FreeMiB, and maxListedActions RandomFaultSettings.Actions, in
	// which a repeated action is drawn more often.
	maxFreeMiB       = 1 << 30
	maxListedActions = 100
	// A random clock offset has the standard deviation randomClockDeviation, in seconds, and a
	// random slow link the rate randomLinkMbits.
	randomClockDeviation = 10
	randomLinkMbits      = 0.5
	// minQuarterSampleCount is the number of usage samples from which a median shows growth.
	minQuarterSampleCount = 30
)
