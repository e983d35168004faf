# One admission scheduler

## Problem

Release 0.4.0 admitted work in five places: a batch timer for sampled units, slots for handshakes, slots for deferrable
handshakes, a slot per address for plain check-ins, and nothing for readers. The batch halved whenever its timer was
20 ms late. Stopping the stores for 30 of every 70 ms therefore took a round from 3.4 to 19.5 s, and it saved 62%.
With ten times the capacity of one core, rounds saved 43 to 66% of the peak, and the next normal one 32 of 250.

The collapses that slower cores had shown at 14,500 and 16,000 units did not occur with 0.4.0 on this machine.
The pause kept its stores busy for 19 s of the next round, and every round saved all updates.

## Decision

`flow.Admission` orders all public work, and `admission.Scheduler` runs it. Each start takes a credit.

**Completion returns the credits.** The driver signals an eventfd, and waits for it in the runtime's network poller.
The runtime polls once a core has nothing to run, so the driver wakes behind the started work, and together with the
sockets that continue earlier work. It then grants eight credits per core, less the runnable goroutines, and at least
one. No clock is involved, so a pause shrinks nothing. `runtime.Gosched` would not do: the scheduler takes runnable
goroutines before it polls. A limit on whole unit rounds was not built, because training takes minutes, 30% of the
units never upload, and a compromised one could hold a slot.

**Weights, not strict priority, between kinds of work.** A real unit needs a new handshake for its upload, and a flood
must not exclude check-ins. The weights count starts, not CPU time. They follow one rule, that work which continues
admitted work or serves a depot has the most, and were not swept.

**A connection waits before it has state** in `crypto/tls` or `net/http`. An ALPN value selects its queue. A signed
hello would be one more `Work`, chosen at the same place, and prefetch one more signed stage after the openings.

## Attempts

One run each, on six cores of a machine with a load average of 50 to 100, so only large differences count. The stores
share one core, and the loads are 1,000, 2,000, 5,000, 5,000 and 250. The last rows are not cumulative.

| Variant | Of 2,000 | Of 5,000 | Of 5,000 | Then of 250 |
| --- | --- | --- | --- | --- |
| 0.4.0, in `cpu-sweep.toml` | 819 | 433 | 665 | 32 |
| The scheduler alone, before notices, in `cpu-sweep.toml`; two runs | 1,280; 1,192 | 797; 668 | 590; 778 | 198; 212 |
| With notices; a backlog of 5 s refuses each new handshake | 1,155 | 788 | 775 | 74 |
| Newest connection first, oldest refused after 5 s, reads at weight 32, and both client rules below | 1,292 | 547 | 915 | 108 |
| Also: a poll waits 25 s for its handshake, and refusals follow after 20 s | 1,523 | 538 | 835 | 46 |
| Without the first client rule, that a unit with an old view syncs before it polls; two runs | 1,493; 1,591 | 1,217; 1,046 | 1,271; 876 | 244; 50 |
| Also without the second, that a poll ends with its round and the unit syncs. **Kept.** | 1,844 | 1,216 | 1,335 | 250 |

- Refusing early was the main wrong guess. A refused unit tries the next depot at once, so one connection became seven:
  21,000 refusals in a round. Accepting and closing costs about a third of a handshake, and waiting costs nothing.
- The same multiplication came from the client: 38,000 polls timed out after 2 s in a handshake queue, and moved on.
- Both client rules replaced a passive wait by thousands of syncs at once.
- With 2, 8 and 32 credits per core, an early variant saved 406 to 705, 504 to 751 and 364 to 493 of 5,000. Two and eight
  did not differ, and eight needs fewer completions.

## The pause of 14 s

Notices made `outage.toml` harder. During the pause every unit fell back from datagrams to HTTP and TLS.

| Variant; one run each | The next round, of about 1,000 | The one after | Plain connections in both |
| --- | --- | --- | --- |
| The scheduler | 504 | 959 | 119,000 |
| Eight batches of datagrams per start | 462 | 626 | 129,000 |
| Also an admission for every eight accepts; on three cores. Dropped. | 88 | 358 | 31,000 |
| Eight batches, and a unit repeats datagrams that have worked before | 913 | All | 91,000 |
| Also before its first check-in; summaries hedge after 3 s; plain connections at weight 16. **Kept.** | All | All | 22,000 |

Metering the accepts moved the queue into the kernel's backlog, where sampled units and depots wait with everyone.
The batches gained nothing by themselves. They stay because the two goroutines that answer datagrams would otherwise
get one start per completion, whatever their weight; their part in the last row is unmeasured.

## Results

Three alternating runs per commit on a quiet 32-core AMD EPYC, with the three scenarios side by side and shortened.
*Before* has notices. The first run before had much stolen CPU time, and holds the worst figures of the first row.

| Scenario | Before | With the scheduler and the client's changes |
| --- | --- | --- |
| `compact/hostile.toml`, two rounds, 22 cores: round time | 2.27 to 3.25 s | 1.82 to 2.88 s; no proven difference |
| `jitter.toml`, four cores: transfer time without jitter | 2.7 to 4.7 s | 2.6 to 3.2 s |
| With jitter | 16.8 to 19.9 s; 71 to 84% saved | 2.5 to 3.2 s; all saved |
| The sweep above, six cores: of 2,000 | 303, 434, 324 | 1,249, 1,204, 993 |
| Two rounds of 5,000 | 912 and 532; 813 and 384; 720 and 326 | 891 and 1,197; 914 and 783; 956 and 1,113 |
| Then of 250 | 216, 250, 250 | 250, 242, 250 |

In one run each on the busy machine, `outage.toml` and `check-in-overlap.toml` saved every update, and `cpu-sweep.toml`
failed with 1,012 and 1,237 against a peak of 1,543. The product has about 360 lines more than before.
[The phase tables](phase-tables.md) have the runs on separate machines.

## What stands in the way

- **Processor.** The worst round of 5,000 saves 65 to 86% of the peak. Publication shares the core, and takes 2 s after
  a full round. The peak follows a light round and has 10 s, and later rounds have 8 to 9 s. A unit also polls at
  three stores, each of which must at least accept and close its connection.
- **Disk.** `disk.toml` saved 72 at its peak, and 46 and then 22 of 800 on three cores. The second round of 800 saved 14
  without the scheduler and 7 to 11 with an early variant, which is void. The cause was not found: a round admitted 93
  uploads for those 22, so duplicates at several stores are the first suspect.
- **Descriptors.** `descriptors.toml` saved 617 of 2,000 against 800 on four cores. With an early variant it still
  collapsed on two. The listener's eviction at the connection limit is unchanged, and outside the scheduler.
- **Link.** An early variant saved 82 to 83% of the peak in `link.toml`, on three busy cores.
