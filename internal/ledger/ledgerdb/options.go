package ledgerdb

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ciderlane/fedledger/internal/platform/vfs"
)

func newPebbleOptions(fs vfs.FS, logger *slog.Logger) *pebble.Options {
	return &pebble.Options{
		FS:                          fs,
		Logger:                      pebbleLogger{cmp.Or(logger, slog.New(slog.DiscardHandler))},
		CacheSize:                   cacheSize,
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: maxMemTableCount,
		LBaseMaxBytes:               baseLevelSize,
		L0CompactionThreshold:       level0CompactionThreshold,
		L0StopWritesThreshold:       3 * level0CompactionThreshold,
		TargetFileSizes:             [...]int64{maxTableSize / 8, maxTableSize / 4, maxTableSize / 2, maxTableSize, maxTableSize, maxTableSize, maxTableSize},
		MaxOpenFiles:                maxOpenFiles,
		// From this version the write-ahead log records what was synced, so recovery tells
		// corruption from a torn tail instead of silently dropping durable blocks.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		// A large value starts its own table block, in every level. By default it joins a block that is
		// less than 90% full, and each read of a log hash there would also load the unit registry.
		Levels: [7]pebble.LevelOptions{{BlockSizeThreshold: 1}},
	}
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("ledger database", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("ledger database", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf reports a violated invariant of Pebble, and must not return.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic("ledger database: " + fmt.Sprintf(format, arguments...))
}
