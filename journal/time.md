# Wrong clocks

## Problem

Five depots whose clocks were a day ahead for 3 s committed a block with that time. Header times must
increase, because the evidence rules order blocks by them, so the next deadline was a day away.
One time server can do that to all depots.

## Options

| Option | Result |
| --- | --- |
| Limit how far a block may advance the time | Rejected: after an outage the ledger would stay behind, or need thousands of blocks to catch up. |
| Continue from each block's time on the monotonic clock | Rejected: a Byzantine leader gains `max_clock_skew` with each of its blocks, and the gains add up to early cutoffs and new delegate days. |
| Validators commit an offset whenever the ledger is ahead of their clocks | Rejected: they cannot tell that from clocks that are behind. A start with unset clocks would commit an offset of 57 years. It also gives leaders one more value to choose. |
| **Ignore steps of the wall clock, and let operators commit the offset** | Chosen. The wrong time never reaches the ledger, so no round closes early and no proposal expires. It changes no ledger rule, so it protects version 1 too. |

## The rules for a step

Ignoring every step fails for a server that boots with an unset clock, and for a virtual machine that
resumes. A fixed waiting time is either shorter than a fault or longer than two periods. The last
block distinguishes these cases, and docs/consensus.md has the resulting table.

A peer can influence only which of two local readings applies, and only while they differ. To make
the held time look stale, two leaders must delay and backdate a block by more than the margin, which
therefore includes eight view timeouts. A forward step applies after an hour, so that a network that
started behind does not stay behind forever.

The offset only grows. A lower one would stall the rounds for the difference, and growing offsets keep
the search for a wall time among the summaries a binary search per offset. Delegate days count in
ledger time, so they never repeat. `proposal create` takes the median clock of at least five depots.

The Byzantine behavior `shift_time` shifted the wall clock, which the validator now ignores. It
shifts the local time offset instead, and proposes the same times as before.

## Result

`faults/clock-steps.toml` has five steps from 6 s to 100 years at five to seven depots. All 10 rounds
aggregated with every update, and no round number was skipped.

Not solved: a committed forward jump into another month resets each unit's monthly byte count once.
