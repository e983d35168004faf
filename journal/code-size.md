# Size of the product code

Go source outside tests, `internal/bench`, `internal/testing`, `cmd/fedledger-bench`, `examples` and `tools` has 100,048 lines at 2eab0b56. The goal of 92,000 is missed by 8,048. We expected superseded mechanisms and repeated plumbing to explain much of that. They do not: a search for both removed 154 lines, and the one for release 0.3 removed 95. The growth belongs to features, so only dropping features can reach the goal.

## Lines by area

| Area | 4a8cef51 (0.4.0) | 2eab0b56 | Change |
| --- | --- | --- | --- |
| `daemons/store` | 19,593 | 21,555 | +1,962 |
| `commands` | 9,314 | 11,418 | +2,104 |
| `ledger` | 8,214 | 10,363 | +2,149 |
| `client` | 6,593 | 8,838 | +2,245 |
| Other `learning` packages | 6,614 | 8,832 | +2,218 |
| `transport`, `flow`, `hedge`, `admission` | 6,484 | 7,435 | +951 |
| `protocol` | 4,551 | 6,011 | +1,460 |
| Sensor files, series and noise | 7,553 | 5,885 | -1,668 |
| `daemons/validator` | 4,460 | 4,999 | +539 |
| Other `platform` packages | 3,646 | 4,217 | +571 |
| `daemons/unit` | 3,383 | 4,168 | +785 |
| `audit` | 3,712 | 4,064 | +352 |
| Other `daemons` packages | 1,115 | 1,918 | +803 |
| `training` | 169 | 335 | +166 |
| `cmd/fedledger` | 10 | 10 | +0 |
| Total | 85,411 | 100,048 | +14,637 |

Of the total, 12,064 lines are comments, 8,988 are blank, 5,866 are imports and 17,539 only close a bracket. 1,925 lines exceed 120 columns with tabs of four, and wrapping them would add at least as many.

## Search

We read about 35,000 lines: `cli`, `config`, `daemon`, the store's `query`, `server`, `unitreports` and `peers`, `ledgersync`, `aggregate`, `tensor`, `patch`, `training`, and more than half of `client`, `audit`, `unit` and `devnet`. Tools covered the whole product.

| Method | Result |
| --- | --- |
| `deadcode` with `cmd/fedledger` and the example unit as roots | 10 functions. Three were removable; the others are public API or serve it, or read private fields for the harness. |
| Reads and writes of every function, constant and field, from type information | Nothing further. Fields that are never read belong to map keys and compared structs. |
| Pairs of functions that share over 42% of the 7-grams of their syntax trees, ignoring variable names | 34 pairs, none above 20 lines. |
| `go fix` | Adds 17 lines. |
| Patterns for `select`, search loops, defaults, `errgroup` and `WaitGroup` | The first row of the next table. Most of 35 search loops return an error or a value, so `slices` shortens none of those. |
| Libraries | LRU caches, singleflight, semaphores, rate limits, CBOR, TOML, flags and Merkle proofs already come from libraries. Atomic writes and the backoff formula exist once. |
| Comments that name a release before 0.4.0 | Nearly all concern stored data, which must still open. |

## Removed

| Change | Lines |
| --- | --- |
| Package `parallel` replaces loops over `errgroup` and pairs of a cancel function and a `WaitGroup`. `notify.Wake` and `notify.IsClosed` replace non-blocking `select` statements. | 90 |
| `protocol.HashReader` replaces five copies. `SplitChunks`, `SumRecordSizes` and `HasUnendedRow` had no caller in the product. | 31 |
| One wrapper for usage errors, one range check for ledger handlers, and `cmp.Or` for defaults | 33 |

`parallel.ForEach` leaves the end of the context to the job. The version that came from the simulator returned `context.Canceled` by itself, which would have broken the rule that every failed read of `client` matches one of its three error classes.

## Rejected

| Candidate | Reason |
| --- | --- |
| One function for the checks and the submission of proposals and evaluations | The helper is as long as the copies |
| Shared reading and writing of checksummed JSON files | Two helpers of 9 lines would save about as many at five call sites |
| A wrapper that opens and syncs the client of each command | Commands check their flags first, and half of them sync a task: about 10 lines |
| `return value, err` in place of a final check | Ten functions would return unverified values beside their errors |
| Joining small files (tried for 0.3, 147 lines) | It removed only package clauses and imports, and mixed subjects |

## Remaining candidates

The numbers are estimates, in order of lines per risk. These keep all behavior, and total under 1,000 lines:

| Candidate | Lines | Risk |
| --- | --- | --- |
| `notify.Wake` and `parallel` in the validator, `repair`, `notices` and `ledgersync` | 30 | Low |
| A factory for Prometheus metrics with a name prefix, at about 40 call sites | 40 | Low |
| Moving the parts of `devnet` that only the harness uses (`FindProcess`, layouts on several machines, spare depots) | 60 | Low, but it needs accessors and only moves lines |
| A generic `Map` for 138 loops that append or assign one element | 150 | Low, but many calls would exceed 120 columns |
| Reading the packages that only tools covered, at the yield of this search | 250 | Low |
| `ledgersync` and the retention commands fetch heads, proofs and summaries through `client` | 150 | High: `ledgersync` is below `client` in the layers, and has its own sources and budgets |
| One scheduler for `hedge.Run`, `hedge.Quorum` and `hedge.Queue` | 200 | High: each was tuned against hostile sources |

These need a decision, because users lose something. The sizes of whole files are measured:

| Feature | Lines | Loss |
| --- | --- | --- |
| Compatibility with stores and validators of 0.4.0, in the release after 0.5 | About 30 | None by then. The fallbacks of check-ins to TLS stay for firewalls. |
| Migrations of noise records and of the signing record of 0.1 | 243 | Data of those releases opens only through 0.5 |
| Units, and the advice of commands, on networks that still run protocol version 1, and rounded frozen tensors | About 350 | Those networks must upgrade first. Ledger rules stay. |
| Continuous archives, with package `archive` | 1,321 | Audits after the retention need periodic exports |
| Check-ins and invitations without TLS | 1,820 | Large fleets overload the stores with handshakes |
| `simulate` and `calibrate` | 1,900 | No estimate of the gain or the bound before a deployment |
| The explorer's queries | 2,712 | No explorer and no fault lists; proposals' hints and the network's metrics would have to move |

Even all of these together, about 8,400 lines, only just reach the goal.
