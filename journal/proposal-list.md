# A complete list of proposals

## Problem

A reader can verify a proposal that a store shows, but must also know that the store hides none. A year has over 6 million blocks, and version 1 history cannot gain fields.

## Options

| Option | Result |
| --- | --- |
| Replay the ledger | The cost of a ledger audit |
| A hash chain of proposals in the state | Not built. It would cover only version 2. |
| Trust an index of the store | A store could omit a rollback. |
| Bisect on the governance hash in the state | Works in every version and on any mirror. 200 proposals in 200,000 blocks: 2,574 requests, 2.4 s at 20 ms each. |
| The same, starting from heights that a store suggests | 803 requests, 1.1 s. Chosen. Wrong hints only cost the bisection, and are dropped after the first batch. |

Bisection needs a value that never returns to an earlier one. The governance hash alone can: a validator supports an upgrade, its depot is replaced in the same round, and the next round removes the support. That replacement raises the epoch, so the marker is the pair. A test supplies hints that span exactly this case.

Stores find their proposals with the same bisection on their own database, so there is no new table and no migration.

## Time of the command

| Ledger, at 20 ms per request | From a store | By bisection |
| --- | --- | --- |
| 10 proposals in 10,000 blocks | 0.2 s, 43 requests | 0.5 s, 134 requests |
| 200 proposals in 200,000 blocks | 1.1 s, 803 requests | 2.4 s, 2,574 requests |

Measured on a busy 32-core AMD EPYC with `go test ./internal/commands/cli/proposalcmd -run '^$' -bench ProposalList -benchtime 3x`.
