# T2: shipped scenarios fail their own checks (open in part)

**Found by** a model, in the [promise check](../promise-check.md). No limit of a scenario was changed.

| Scenario | State |
| --- | --- |
| `overload/link` | [Passes on eight cores](k481-downloads-outrun-uploads.md), with [all audits](o4-content-expires-before-readers.md) |
| `compact/short-period` | [Open](k190-check-ins-multiply.md); collapses on eleven cores |
| `overload/restart` | [Passes on eight](o6-round-after-restart.md) |
| `overload/descriptors` | [Passes on eight cores, and collapses on two; on four, the highest load can miss 85% of the peak](o3-descriptors-on-two-cores.md) |
| `overload/cpu-short` | [Fails](o1-saturated-processor.md) |
| `overload/memory`, `overload/disk` | [Fail](o2-memory-and-disk.md) |
| Both `machine-faults.toml` | Not run. Their faults come from outside, where the harness cannot see them, so it reports their void rounds. |

`make slow` runs all but the last, in the tests of `overload_test.go`.
