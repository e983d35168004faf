package unitreports

import (
	"time"

	"github.com/ciderlane/fedledger/protocol"
)

const (
	// maxFileSize allows for one report per unit, in base64.
	maxFileSize = 2 * (protocol.MaxUnitCount + 1) * protocol.MaxUnitReportSize
	// maxPageLength bounds the memory that a hostile peer occupies.
	maxPageLength = 2048
	maxPageSize   = (maxPageLength + 1) * protocol.MaxUnitReportSize
	// maxPagesPerRound bounds the traffic that it causes, and lets an empty store learn 20,000 reports at once.
	maxPagesPerRound   = 10
	exchangeTimeout    = 30 * time.Second
	fleetCacheDuration = time.Second
	// maxReportAge is the number of rounds after which updates without a new report show a downgrade.
	maxReportAge = 2 * protocol.UnitReportInterval
)
