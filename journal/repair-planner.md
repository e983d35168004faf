# One repair planner

## Problem

Repair had 15 loops, three state files and a protocol that made other depots remember takeovers. Four places compared a
round with a disk, each with its own cursor, and dozens of bug notes concern their interplay. A rebuild of 12,000 rounds
overflowed the list of 4,096 incomplete rounds, which queued all rounds again, and it restored nothing below the replay
window until the whole ledger was back.

## Design

`planRound` maps a round's content, the layout and the inventories to actions and counts. The counts are the only input
of readiness and of the handover verdict. The queue is a state machine without I/O. Seven goroutines remain: the queue,
reports, deletion, scrubbing, probes, the siblings' status and the save.

| Former mechanism | Now |
| --- | --- |
| Saved results, incomplete rounds and three deletion cursors | In memory. A start compares all rounds, and the plan deletes what is left over. |
| Open-round check each second | Each update is looked up once. Scrubbing lists the round once a minute. |
| A second cursor for the siblings | The same plan, with their inventories |
| Takeover counts at all stores | See below |
| At most 4,096 incomplete rounds | No limit. Retries without progress share a budget of ten a second. |
| Four loops of expiry | One, on the latest verified retention, stored or not |

Expiry keeps its own loop beside the plan's deletions, because a full disk must not wait for a job.

## A restart or a snapshot

A store cannot tell a restart from an unmarked snapshot of its disk, which may lack blobs that it later fetched for a full sibling.

| Option | Assessment |
| --- | --- |
| Save nothing, and await all rounds and all siblings at each start | Undoes [K121](bugs/k121-readiness-awaits-all-rounds.md) and [K421](bugs/k421-snapshot-during-a-handover.md): about 20 minutes per year of rounds, and no restart beside a stopped sibling. Rejected. |
| Witnesses at other depots | The former protocol, with [bugs](bugs/k602-takeover-count-after-the-start.md) of its own |
| Delay each takeover by a lease | Restarts longer than the lease gain nothing, and a rebuilt full store needs its sibling within seconds. |
| **The siblings are the witnesses** | If each is up, has space and lacks no blob, none relies on this store. Otherwise it compares all rounds, and copies the blobs of a sibling that is down. |

So the file keeps two numbers beyond the scrub cursor and the outages: the round at which the store's own outage starts,
and the last removal whose handover was complete. They shorten the wait for readiness, and never decide a deletion or a handover.
The file that identifies the original stays too. An inode number inside the file was rejected, because ext4 reuses it.

**Costs.** A store that restarts beside a stopped sibling used to copy only the rounds since its last save. It now copies
that sibling's whole share, or waits for it, and stops at a quarter of free disk. A snapshot can be ready beside a sibling that
has space again, restarted at the same time, and has not yet found what it lacks; that sibling is unready and repairs itself.
Requiring a ready sibling would close this, but make each restart of a whole depot await all rounds.
[A later change](verified-handovers.md) closed it without that cost.

## Rebuild

The hash chain of the summaries verifies them backward from the snapshot, so a store copies summaries and manifests newest first
while the blocks replay forward. Jobs of several rounds share one window of 24 to 128 fetches, which grows while a fetch takes under 0.5 s.
A fetch keeps its source for at least 10 s, instead of 1 s.

Virtual time, one store behind a link with a round trip of 40 ms, three sources and at least 8,192 blocks. Times count from the
store's start, and the share counts only blob bytes, although the ledger uses the same link. One run each:

```sh
go test ./internal/daemons/store/repair -run LinkRate -v -rebuild.blocks -rebuild.rounds 200 -rebuild.blobs 50 -rebuild.parameters 40960 -rebuild.mbits 200
```

| Rounds × blobs × size | Mbit/s | Open round, s: before, after | History, s: before, after | Share of the link: before, after |
| --- | --- | --- | --- | --- |
| 150 × 8 × 66 KB, older blocks withheld | 50 | Not recorded; 1.5 | 32 of 1,208 blobs in 600 s; 16.3 | 0; 87% |
| 150 × 8 × 66 KB | 50 | 2.2; 1.4 | 17.3; 16.5 | 83%; 86% |
| 12,000 × 1 × 4 KB | 50 | 2.1; 1.1 | 484.9; 14.6 | 2%; 61%, and 93% with the ledger |
| 200 × 50 × 41 KB | 200 | 2.3; 1.5 | 57.5; 20.3 | 32%; 91% |
| 60 × 20 × 41 KB | 8 | 5.1; 6.1 | 67.4; 65.0 | 83%; 86% |
| 60 × 50 × 262 KB | 1,000 | 2.4; 1.4 | 19.0; 8.6 | 38%; 84% |
| 10 × 20 × 400 KB | 20 | 18.6; 11.2 | 93.9; 44.3 | 42%; 89% |
| 10 × 25 × 2 MB | 200 | 9.4; 5.6 | 30.1; 26.4 | 82%; 94% |
| 4 × 20 × 2 MB | 20 | 55.7; 47.4 | 134.0; 108.1 | 67%; 83% |

The first row is the gain of the summaries alone. The rows of 41 KB at 200 Mbit/s and of 262 KB are that of the window and of
overlapping rounds, which were not measured apart. With 12,000 rounds, the former count of unchecked rounds rose from 9,981 to 11,999, and the
oldest blob arrived before most others. These rounds are void, so they have no model files, and the sources are idle.

### Beside running rounds

`scenarios/links/rebuild.toml` at a fiftieth: 2,000 units, 200 sampled, 400,000 parameters and links of 20 Mbit/s. These are real processes,
two runs at once on three cores of a busy machine. Full size was not run.

| Version | Recovery, s | Share of an idle link: 400 KB at 20 Mbit/s; 2 MB at 200; 2 MB at 20 |
| --- | --- | --- |
| Before | 83.4; 80.2 | 42%; 82%; 67% |
| Planner, with a window from 12 | Over the limit of 100; 87.5 | 48%; 90%; not run |
| A window from 24 | 79.1; 79.4 | 52%; 62%; not run |
| And a source is kept for 10 s plus 8 s per MiB | 36.0; 40.2 | 89%; 94%; no open round within a minute |
| And at most 1 MiB per slot beyond 12 fetches | Not run again; it does not bind there | Not run again; 94%; 83% |

The first planner was slower than the loops, probably because two of those had worked on the round that had just closed. More fetches
hid that, but the real loss was another: on a full link, every fetch missed the target of a second, changed its source and discarded its bytes.
The first six sizes that were measured happened not to show it. A hostile source can now hold one fetch for that longer time.

## An idle store

File operations on blobs in three idle minutes, with one blob per round (`TestCostOfAnIdleStoreDoesNotGrowWithItsHistory`):

| Rounds | Closed rounds: before, after | Open round: before, after |
| --- | --- | --- |
| 768 | 20,771; 6,939 | 210; 9 |
| 1,536 | 40,453; 6,939 | 244; 9 |

A step of scrubbing visits at most 256 rounds, and no manifest of a task that has expired the round is read. A paused task still costs
one summary per round at each start, which was not measured.

## Overdue tasks

A handover waited for the model of an overdue round, because the removed store might hold its only copy. That model is not on the
ledger, and follows from the blobs and the base model, which the verdict covers. Unreferenced model files now age from the cutoff of
the oldest unrecorded manifest, instead of staying while any exists.

## Tests

The seeded simulation runs the queue and the planner through crashes, wiped and restored disks, full disks, added and removed stores,
changes of the committee and lagging rosters. Of eight seeded bugs it found five within 60 seeds. It missed a removal that does not void
the saved round, which the tests of snapshots find, and the conditions on the siblings and on a confirmation, which now have tests of their own.

On real processes, a store of 0.4.0 and a new one shared a depot through an addition, a rebuild of each, an upgrade, a downgrade and
a removal in each direction. The depot had all 103 replicas after each step.

## Mistakes

- The set of lost stores was first part of the key that voids all comparisons. A hostile depot controls that set, and could have
  restarted the pass forever. A change now queues another pass after the running one.
- A lookup of one blob finds a record whose fsync has failed, and a listing does not. The open round is listed whenever a missing blob appears.
- Without its cursor, a start read every manifest to repeat the expiry of one task, and delayed new deletions. The plans do that now.
- The first rate excluded the time before the open round was complete, but not the bytes that had arrived by then, and gave 106%.
- Equal roster hashes did not order two handovers, because reverting a removal restores the hash. A confirmation that was delayed across
  both proposals made two siblings delete one blob. A store's own confirmation now cancels its pending deletion. The simulation gives each
  roster its own hash, so it could not find this.
- Readiness counted only attested blobs. After three removals, a rebuilt store was ready with none of the replicas that it had inherited,
  so rebuilding the depots in turn could have lost a blob without a remaining attester. A start now awaits them. A running store does not,
  or a change of the committee would make all stores unready at once.
- The package was to shrink by 1,000 lines, and shrank by half of that. Losses, probes, expiry and the estimate of days left were not duplicated.
