# Retention and repair

[repair-planner.md](repair-planner.md) has since replaced the cursors and the rate of repair.

A store gains 2 GB every five minutes and may keep it forever, so no restart and no round may scan what
it holds. Each task has a cursor in one small file. All work is idempotent, so that file is saved only
every 5 s, and a failed save on a full disk stops nothing. It lies in the blob directory: replacing
that disk also resets the cursors, and the store checks every retained round, newest first.

## Five depots must have the model

A model certificate has three signatures, so the ledger never shows when five depots have the model.
Committing the late attestations would add entries to every round. A store instead asks the depots for
the last round that they hold, only when it has something to delete, and takes the fifth highest
answer. The pinned connection authenticates the answer, and nobody relays it.

Blobs expire just when a round opens. Deleting them after that round's transfers was slower on disk; see
[single-machine.md](single-machine.md#disk).

## Which model files expire

Void rounds, rollbacks and zero momentum make many rounds share one file, so deleting by round would
be wrong. The ledger database indexes the last round that refers to each hash, and a file goes when
that round has expired.

Files that the ledger never refers to, such as an uncommitted staged model, go after seven days. The
first version compared the file's time with the daemon's clock. A test whose clock ran eight days
ahead then deleted a model between its attestation and its summary. Now the age comes from the system
clock, and no such file is deleted during an aggregation or while the ledger is behind.

## Finding a holder that lies

| Option | Assessment |
| --- | --- |
| Exchange inventories | Finds a lost disk, which its owner repairs anyway. A liar lists everything. |
| Compare a random range | Cheap, but only other holders can check it, and the depots that must copy the blob would have to trust their accusation. |
| Download one random blob per store and interval | Chosen: 12 MB a minute at full size, and each store judges alone. |

A store that fails to return a blob is asked for the same one until it does. The request itself makes
an honest store repair it. After `repair_delay` the store counts as lost, and for each of its blobs the
next depot in rendezvous order takes a copy. Copies stay when the store returns.
The record of a failing store first ended with its name, so renaming it reset the delay. It now passes
to the stores that the depot lists instead. That left three gaps:

- A new name counted as live until its first liveness probe, so a pass without a sampled blob deleted the
  record. Such a store is now probed first.
- The record moved only once per probe interval, and a round checked before that saw no lost holder.
  Every placement now applies the transfer.
- The transfer read the roster twice, and could drop the record if the roster changed in between.

With 32 copies of `TestRenamedStoreKeepsItsDowntime` on four busy cores, 9 of 96 runs timed out before
these changes and 0 of 192 after. They were not measured separately.

Sampling has limits. A store that discards a fraction f of its blobs lasts about 1/f minutes before it
is suspected. One that fetches each requested blob from other holders is not found while they are up.
The promise of availability depends on neither: three of the five holders are honest.

## Bit rot while serving

Blobs were first served unverified, and only scrubbing found corruption; a pass over 580 GB takes ten
hours. A reader would also have taken the bytes for a forgery. A complete response is now hashed as it
is sent, and ends truncated on a mismatch. A corrupt blob is replaced only after a verified copy has
arrived, because the read error may be transient.

## Moving blobs between siblings

The responsible store pulls, and the other deletes only after that store has confirmed a verified
replica under the same roster hash. Without that condition, two stores on different sides of a roster
change could each delete for the other.

## Rates

Repair and scrubbing each run at 16 MiB/s, and pause during an aggregation. At that rate a wiped depot
regains a full round of 2 GB in two minutes, against five minutes for a new round to arrive. These
figures are computed, not measured.

## A disk without space for the ledger

A full store exited after about 11 hours of further rounds, and could then never store the retention
proposal that frees it. A ballast file or a larger reserve only delays that, because the ledger keeps
growing. Below 32 MiB the mirror now verifies blocks in memory only, the repairer deletes the blobs that
expired in them, and the mirror fetches the same blocks again once there is space.
