package ledgerdb

import "github.com/cockroachdb/pebble/v2"

// GetPebbleDB exposes compaction and metrics to external tests.
func (db *DB) GetPebbleDB() *pebble.DB { return db.store }
