# What counts toward the retention

## Problem

Version 1 expires round r when the round number passes r plus the retention. Round numbers follow the
clock, so an outage longer than the retention, or one block with a wrong time, expired every saved
update, including those of the current model. Skipped numbers also emptied the replay window.

The state needs the number of the Nth latest aggregated round. N is unbounded, can change at any time
(also from forever), and a restore from an opening block must not read N objects.

## Options

These were compared by counting objects, and only the last was built.

| Option | Objects per restore | Why not |
| --- | --- | --- |
| Walk the summary chain | N: 2,016 for a week, 105,120 for a year | Too slow for the audit of one round, and archives lack the pages. |
| Keep a count of aggregated rounds in the state and in each summary | 0 | The state would no longer name a round. Every reader would need a summary to prove expiry, and the chain could not check a rollback. |
| One object that lists the void ranges | 1 | Each void round stores a new copy, which is quadratic with a retention of forever. |
| The same with a fixed length, merging old ranges | 1 | With alternating outcomes the merged ranges hide the aggregated rounds, and nothing ever expires. |
| **Hash-linked pages of 256 void ranges** | One per 256 ranges in the longest window | Chosen. A healthy round writes nothing, and an outage of any length adds at most two ranges. |

Version 1 is the same code with no pages. The replay window ignores only skipped numbers: a void
round can hold updates, so ignoring those too would make the index unbounded.

## Version 1

Its state cannot change, so each store derives the boundary from the summaries and stores it with each
block. A database of the first release starts from the state's boundary, because that binary deleted
everything below it. After an upgrade, the state still counts the old void numbers, and the derived
boundary protects them until they leave the window.

Auditors request whatever fewer than N aggregated rounds follow. They cannot fail an audit for its
absence, because the first release or an earlier, shorter retention may have deleted it. For the same
reason a store that is rebuilt in that period may report blobs as missing until they leave the window.
A rollback follows the state; `replace-model` restores an older model.

## Shorter periods

A retention in milliseconds on the ledger would lower the count when the period grows, and delete
recent rounds at once. Scaling the count at every shorter period compounds: a period of 7 days set by
mistake and reverted would multiply it by 2,016. The state therefore remembers the shortest period
since the retention was set, and scales only below it.

## Void rounds

With only that rule, a network that was void for weeks kept growing by up to `min_updates` blobs a
round, and no retention freed them. Once its disks were full, no round could be aggregated again.

| Option | Why not |
| --- | --- |
| Count every opened round | A long run of void rounds deletes the round that produced the current model. |
| Expire a void round after N later opened rounds | Each single void round moves a second boundary, for a few rounds' gain. |
| **Expire it after N later opened void rounds** | Chosen. A store holds at most N rounds of each kind, and the field stays absent in a healthy network. |

An outage adds one opened void round. The boundary moves only above `blobs_retained_from`, so it needs
no page that a restore does not load already.
