# Prefetch

## Problem

All sampled units downloaded at the opening, from copies that were 10 to 33 rounds old on average. Downloads were 69 to 80% of what depots sent in the [target workloads](phase-tables.md), whose link limits were above their goals, and the links then idled for most of the period. A unit whose download took most of a period never had time to train. The ledger already announced each sample one round ahead.

## Gain alone

One build, with and without prefetch and the early check-in, alternating three times on 32 quiet AMD EPYC cores with tmpfs. The scenario is `national-reduced.toml` with 8,000 units, 240 sampled, a period of 12 s and links of 300 Mbit/s. Every run saved all updates and passed its audits.

| | Without | With |
| --- | --- | --- |
| **Worst round of each run**, s | **6.20, 5.91, 5.85** | **3.56, 3.57, 3.39** |
| Limit | 4.4 to 4.7 | 2.4 |
| Transfer time of the six rounds | 4.6 to 5.0 | 1.6 to 2.0 |
| Publication time | 1.0 to 1.3 | 1.5 to 1.7 |
| Whole period, MB: first; second round | 874 to 887; 1,076 to 1,152 | 866 to 892; 1,114 to 1,240 |
| Whole period, depot core-seconds | 47 to 60 | 27 to 32 |
| Units with an old copy at the opening | All | None |

- **Publication is 0.5 s slower**, although every prefetch had ended 0.8 s or more before the deadline. The likely cause is that the next round now fills the links at once, where stores used to encode old patches first. That was not measured.
- **CPU time falls**, probably because few stores now encode each old patch.

On separate machines, Large went from 34 to 14.7 s with all 2,000 units prefetched, the last 8.7 s before the opening. That build has other changes too; see the [phase tables](phase-tables.md).

**A slow link.** Real unit daemons on 0.5 Mbit/s need a whole copy that takes 28 s of a period of 30 s (`TestDaemonOnASlowLinkSavesItsUpdate`, real stores in virtual time). They saved all 9 such updates. Without prefetch, a version of the test that also counted daemons without an installed model saved none in its measured rounds.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| When does a unit learn of its sample? | The revealed seed predicts the sample after the next one at no cost. A unit that it would sample checks in after 0.2 to 0.6 periods. In `data-usage.toml`, the median prefetch then ends after 0.42 periods instead of 0.64. | Earlier check-ins for all, which would compete with the round. Only the ordinary ones: National needs 35 s of its links, and they arrive within 36 s. |
| Who waits when links are full? | A store refuses after 3 s. The unit closes its connection, pauses, and asks another depot. A unit that is refused for a whole period sends at most 16 requests. | The race of an urgent download, which holds three connections and retries within a second. A time that the store assigns, which a hostile one would put at the deadline. |
| How is a hostile depot replaced? | By the ordinary race, whose target is a quarter of the time left. Two depots that are barely fast enough leave half of it. | Probes, which cost cellular bytes for no gain |
| Which depot? | Rendezvous hashing on the base and the variant | The unit's entry depot. That would also find a faulty one before the opening, but every store would encode every patch. |
| What becomes of an unfinished prefetch? | Its segments are the base of the same segments of the new copy, and the older copy that of the others. The target is always the open round's verified copy, so a rollback needs no rule. | Finishing the old copy first. Stores would have to serve the previous round's dithered copies, and the unit would patch the remaining segments twice. |
| How do compromised units stay harmless? | The order of downloads applies: those beyond a unit's share go last. Six requests and one copy per unit, store and round rank as prefetches. | |

With two throttling depots and a tenth of the fleet requesting whole copies without a pause, every honest prefetch finished (`TestUnitsPrefetchBesideThrottlingDepotsAndAFlood`).

## Traffic

Two patches are larger than one over the same distance, and each carries the small exact tensors, 11 KB in the harness. A prefetch for every unit therefore breaks the month's budget of 349 MB. It gains least for a recent copy, so a unit skips it up to an age. These are the means per sampled round at 2,000,000 parameters and a sample of a tenth, computed from the harness's patch sizes, with 15.5 KB for the prefetch's handshake and exact tensors:

| No prefetch up to the age | 1 | 3 | 6 | 11 | **14** | Any |
| --- | --- | --- | --- | --- | --- | --- |
| Units that prefetch, % | 90 | 73 | 53 | 31 | **23** | 0 |
| Patch at the opening, KB | 58 | 66 | 87 | 124 | **144** | 222 |
| Both downloads, KB | 272 | 265 | 254 | 242 | **237** | 222 |

Each KB saved puts 2.4 KB back on the opening. The age of 14 gives up half of the gain of Default, or 0.3 s of link time by calculation. The limit scales inversely with the model and a sample above 2,000, so National, Large and Storm always prefetch. A small model almost never does, where the handshake would exceed the patch.

The measurements are the mean traffic of a unit with a saved update in `compact/data-usage.toml`, in the rounds after the first that have no candidate. A month adds 81 MB of candidates and check-ins to 864 such rounds.

| | Before prefetch | Age 1 | Age 11 | **Age 14** |
| --- | --- | --- | --- | --- |
| Virtual time, a quarter of the fleet, two seeds, six rounds: KB | | | 302 to 316 | **297 to 313** |
| The month from their mean, MB | | | 349.4 | **346** |
| Real processes on four shared cores, each round: KB | 319, 327, 307 | 347, 357, 350 | 346, 364, 314 | Not measured |

The real runs lacked cores: their openings took seconds, and units hedged with up to 5.7 connections. The round of 314 KB had 1.6. So the budget holds with little margin in virtual time, and is unconfirmed on real processes, where overloaded depots add up to 50 KB to a round.

## What failed

- **The first base for an unfinished prefetch was wrong for dithered copies.** It was cut to the size of the 8-bit copy, in the belief that the last segment is the short one. It is the first. The tests with 8-bit copies passed; real daemons at real stores failed at all seven depots, and fell back to a whole copy.
- **A candidate replaced the prefetched copy**, so a unit that was always sampled downloaded its training copy again. A unit with a full disk prefetched what it could not keep.
- **The first prefetch of a run seemed to waste half of its bytes.** A log of every request showed 2 MB of repeats in 741 MB. The initial model has no dithered copies, so those patches are larger.

## The harness

Copies keep their ages and patch sizes. A unit whose copy has the age n at the opening prefetches from the past copy of age n − 1, and then patches from that of age 1, because the real difference under random updates would be smaller. The reported limit assumes that every unit prefetches.

## Not built

- **A prefetch of a staged replacement.** The state does not name a pending model, and it takes effect at the next opening. Only one sample could use it, and that of National needs 104 GB, or 166 s of five links in a period of 120 s. It needs a proposal that takes effect some rounds later. Later samples prefetch the whole copy as usual.
- **An unfinished prefetch on disk.** A restart repeats it.
