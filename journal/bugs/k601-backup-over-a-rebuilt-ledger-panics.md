# K601: a backup that was unpacked over a rebuilt ledger made every start panic

**Found by** a model tester of the operator's tools, who copied a backup of `validator-data` over a directory that the validator had rebuilt. Nothing was lost, but the daemon stayed down.

**Cause.** The directory had the write-ahead logs of two databases, which repeat sequence numbers. The read-only check replays both without an error, and the opening for writes panics in a goroutine of Pebble.

**Fix.** The check requires that sequence numbers ascend from log to log. Otherwise the directory is set aside and rebuilt.

**Tests.** `TestBackupThatIsUnpackedOverARebuiltDatabaseStartsARebuild` fails without the fix: there Pebble merges the logs instead of panicking. The tester's script, which showed the panic, passes. `TestLogsOfOneDatabaseAreInOrderAfterAnyCrash` checks that rotated and recycled logs pass.

**Cost.** A start reads the logs once more if there are several.
