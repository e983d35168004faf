package config

const (
	// MaxFileSize limits a TOML file. The parser needs quadratic time in the number of keys.
	MaxFileSize = 32 << 10
	// maxReportedKeys limits the unknown keys that an error lists.
	maxReportedKeys = 10

	// The default soft limits of the Go heap leave a tenth or more of each daemon's memory
	// budget (256, 350 and 64 MB) to the binary, thread stacks and short peaks.
	defaultValidatorMemoryLimitMiB = 192
	defaultStoreMemoryLimitMiB     = 300
	defaultUnitMemoryLimitMiB      = 40
	// minMemoryLimitMiB is the limit below which an idle daemon collects continuously.
	minMemoryLimitMiB = 16

	// maxModelRefreshHours limits model_refresh_hours to one year.
	maxModelRefreshHours = 365 * 24
)
