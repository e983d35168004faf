package unit

import (
	"time"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/protocol"
)

const (
	// defaultModelRefreshInterval is the default of Config.ModelRefreshInterval.
	defaultModelRefreshInterval = 24 * time.Hour
	// refreshJitterDivisor shortens each refresh interval by a random part of up to a quarter,
	// so that units that started together do not download together.
	refreshJitterDivisor = 4
	// maxInstallRetryRounds limits the wait before a model that the trainer failed on is tried again.
	maxInstallRetryRounds = 64
	// A local comparison that could not run is repeated at least every maxComparisonRetryRounds. The
	// release is installed without it after maxPostponedRounds, a day at full size, or after
	// maxInstalledFailureCount attempts in which the trainer failed only on the installed model.
	maxComparisonRetryRounds = 8
	maxPostponedRounds       = 288
	maxInstalledFailureCount = 3
	// maxOverrideFailureCount limits the rounds in which a unit keeps a model that operators may have
	// withdrawn, because the one that they chose is unavailable.
	maxOverrideFailureCount = 8
	// A unit asks for the outcomes of at most maxUnresolvedCount updates, until an attempt fails
	// maxUnresolvedRounds after the round.
	maxUnresolvedCount  = 256
	maxUnresolvedRounds = 2016
	// maxFrozenChangeCount limits frozenChanges.Rounds.
	maxFrozenChangeCount = 16
	// minReturnVisibleRounds is the least time for which the state shows a return, unless a release follows.
	minReturnVisibleRounds = 40
	// maxSavedReceipts limits the receipts directory: about a month of sampled rounds, in 4 MB and as
	// much again for each change of a validator key.
	maxSavedReceipts = 1000
	// protocolOverheadBytes is reserved from the monthly limit for the proofs and handshakes of
	// one step.
	protocolOverheadBytes = 64 << 10
	// maxHedgeBytes covers the first two round trips of a download from each other depot.
	maxHedgeBytes = 256 << 10
	// maxCatchUpBytes limits the sync after a pause at the monthly limit: the summaries of a month.
	maxCatchUpBytes = 4 << 20
	// After maxUnpacedProbeBytes of syncs at the monthly limit without a new block, further ones get
	// probeBytesPerSecond, but are at most maxProbeDelay apart.
	maxUnpacedProbeBytes = 256 << 10
	probeBytesPerSecond  = 10
	maxProbeDelay        = time.Hour
	// The saved traffic count is ahead by a fraction of the monthly limit, and at least minUsageMargin.
	usageMarginDivisor = 1000
	minUsageMargin     = 32 << 10
	// usageCheckInterval limits the time for which traffic without a client event goes unnoticed.
	usageCheckInterval = time.Minute
	// modelCheckInterval is the time between two checks of a model file that has a local copy.
	modelCheckInterval = time.Minute
	// A failed sync is repeated retriesPerPeriod times per round period, and at least every maxRetryDelay.
	retriesPerPeriod = 10
	maxRetryDelay    = time.Minute
	// maxDriftRatio is the inverse of the assumed worst drift of the monotonic clock.
	maxDriftRatio = 2000
	// suspensionCheckInterval limits the time for which a suspension prolongs the pause at the monthly limit.
	suspensionCheckInterval = time.Minute
	// maxPreciseTimeRange is the distance of the bounds on the ledger's time below which a forecast ignores
	// the unit's own clock. It exceeds the time between two check-ins.
	maxPreciseTimeRange = 15 * time.Minute
	// zoneOffsetStep divides the offset of every time zone, so each local hour starts at a multiple of it.
	zoneOffsetStep = 15 * time.Minute
	// A clock that is over maxUncheckedClockLead ahead of the first head causes up to maxClockCheckCount
	// syncs, clockCheckInterval apart.
	maxUncheckedClockLead = time.Minute
	maxClockCheckCount    = 3
	clockCheckInterval    = 10 * time.Second
	// minTrainingDivisor gives the least fraction of a round's remaining time that a trainer is offered.
	minTrainingDivisor = 10
	// maxUploadMargin limits the time before the deadline that is kept for replication and commit.
	maxUploadMargin = 10 * time.Second
	// maxEnvelopeSize limits the envelope in the file of a pending update.
	maxEnvelopeSize = 1 << 10
	// maxPendingSize limits that file. An update has about one byte per parameter.
	maxPendingSize = 2 * protocol.MaxParameterCount
	// maxStateSize limits unit.json, in which JSON escapes can make trainer_config six times as large.
	maxStateSize = 6*protocol.MaxTrainerConfigSize + 64<<10
	// minOutcomeTimeout is the least time that a unit waits after the deadline for the outcome
	// of an update. It asks again when the next round opens.
	minOutcomeTimeout = 20 * time.Second
)

// syncBackoff follows a failed sync whose cause a prompt retry cannot remove.
var syncBackoff = flow.Backoff{Min: time.Second, Max: 10 * time.Minute}
