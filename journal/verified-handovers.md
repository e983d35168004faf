# Handovers that are verified

## Problem

Reading the planner gave six ways to a wrong verdict or a wrong readiness. Each was then reproduced: five on store
daemons in virtual time, and the third on the queue.

| Wrong statement | Cause |
| --- | --- |
| Complete with a damaged blob or model file | The verdict listed the files. |
| Complete without a model that went missing while it was current | Its round had omitted it, and the later round that counted it was beyond the change. |
| `lost_depots` before the substitutes existed | A comparison under the earlier set of lost stores counted for the new one. |
| Complete while a removed depot with the last copy was down | Its slot had a new depot, so its stores no longer counted as removed. |
| A snapshot is ready without inherited replicas | The saved round passed the change before the handover had ended. |
| A snapshot is ready without the blobs of a formerly full sibling | The sibling's count of missing blobs was zero because it had compared nothing yet. |

## One contract

A removal of a store and a change of the committee are now one thing, a `handoverID`.

- **Complete** means: since that change the store has read each of its files, and this process has compared each closed
  round. No model file is missing in any round, and no finding awaits its comparison.
- **Saved progress** counts only under the last handover that was complete.
- **A sibling vouches** for the rounds below its own saved round, under the same layout. That statement does not depend
  on its readiness, so the stores of a depot can restart together without awaiting old rounds.

| Where to read the files | Assessment |
| --- | --- |
| In each comparison | Readiness awaits the comparisons, so a restart during a handover would await a read of the whole disk. |
| In the next scrubbing pass | At 16 MiB/s and 256 rounds a minute, a release would take days per terabyte, and at least a minute. |
| **In a pass of its own, one file at a time, yielding to rounds** | Chosen. It saves no cursor, so a restart repeats it until the handover has been complete once. |

The cost is one sequential read of each remaining store's disk per change, which was not measured at full size. Damage
after that read is an ordinary fault, which scrubbing finds.

## Support expires

An opening that does not apply a change empties its supporters. A validator signs with the current round as the expiry,
or a hostile leader could replay the entry. A lifetime of several rounds would need a round per supporter in the state.
The price is up to n entries per round while a change waits. A validator signs again at each opening, because rounds may be
shorter than its retry interval. Support that was given before a stall still counts at the opening that ends it.

## The simulation

It now changes the members between 4 and 7, reuses slots, reverts removals under equal roster hashes, damages files, loses
depots, delays comparisons and confirmations, and releases depots by `diagnosis.ListAwaitedDepots`. It has no model files
and no denials of former stores, which the tests on daemons cover.

It found a seventh bug in 3 of 1,200 seeds: a starting store that had compared all its rounds before its ledger reached a
change kept trusting them.

| Bug put back | Failing seeds of 72 |
| --- | --- |
| The verdict awaits no read | 17 |
| The verdict awaits no comparison after damage was found | 5 |
| A sibling without known missing blobs vouches for all rounds | 4 |
| A store's own confirmation does not cancel its deletion | 2 |
| Progress ignores a change of the committee | 1 |
| A comparison under earlier lost stores counts | 1 |

Earlier versions missed the third, the fourth and the last. They needed a second loss in a depot
beside a full store, a removal that is reverted during a confirmation, and a loss of a depot during an idle store's job.
The seventh bug is rare enough that a later version missed it in 500 seeds, so it has a test of its own.

## What remains

**A hostile depot can block a release.** A release needs 2f + 1 attesters per blob, so each depot must report or be
substituted by all the others. Stores could substitute a depot that reports nothing to them, but it can report to them and
stay silent to the operator. It can also omit `lost_depots`, exactly as an honest depot does that has not yet noticed the
loss. Accepting n − f reports needs 3f + 1 copies of each blob, or leaves f + 1 attesters of which f can lie. A fix needs
agreement on the reports, that is ledger entries. The effect is a removed depot that keeps running, and no loss.

**A store that restarts beside a stopped sibling is unready until it has copied that sibling's blobs.** A restart and a
snapshot from before a takeover have the same disk, and only the sibling knows whether there was one. The store serves
meanwhile. [Witnesses at other depots](repair-planner.md#a-restart-or-a-snapshot) would decide it, and were removed for their bugs.

**A program that refills the disk takes the ballast.** A deleted file's blocks belong to whoever writes first, and the
validator is another process whose database allocates its own files. Only a quota or a separate filesystem reserves them.

**A full store that was down during its move** knows no current address. Its successor could announce itself, but the store
cannot authenticate the new key of a replacement, and would have to fetch from any address that a stranger names.
