# The independent promise check of release 0.3

Three passes checked the [promises](../docs/guarantees.md), each by a model that wrote none of the code. None found a
broken promise. The first two found rounds that save less than their scenarios require. Recovery from CPU overload is still slow.

## First pass, before the overload changes

Only a summary of its notes remains. Reading found no safety hole. The history checker detected 16 of 16 seeded bugs, and all
91 damaged archive files were detected. 44 fault runs with new seeds broke no promise, but 16 missed progress limits on
oversubscribed cores. It also reviewed the [restored fault tests](restored-tests.md).

## Second pass, at 919d1086

Reading the changes since b4184a15 to storage, replication, validators, the genesis and the client found no safety hole.
A new pack exists before its three concurrent fsyncs start, and an attestation waits for all of them. The tests detected
four of four bugs seeded there: either directory fsync omitted, not awaited, or its error ignored.

83 runs recorded 79,989 receipts and read 374,011 replicas again. The checker recomputed 938 models and reported no
violation, and all 1,052 rounds passed their audits. Most local runs shared 32 cores with other tests, at load averages of 30 to 700.

| Scenario | Runs | Failed | Updates saved |
| --- | --- | --- | --- |
| `generate`, seeds 940001-940036 | 36 | 1 | Seed 940023: a void round with 3 of 29, after a partition, two time offsets and an abandoned round |
| `generate` with `1bit/8` | 8 | 0 | |
| `power-loss`, `lost-disks` and `sliced`, seeds 9101-9105 | 15 | 0 | All |
| `overload/restart`, unchanged | 1 | 0 | 1,000 of 1,000 in the round after each restart and the partition |
| Disk overload: 800 units, capacity 80 | 4 | 1 | 0-56 per round; a void round with only the two hostile depots faulty. The next normal round saves 19-40 of 40. |
| CPU overload: 5,000 units, all stores on one core | 4 | 0 | 27-382 per round. The next normal round saves 14-29 of 125, and the fourth 22-125. |
| Fsyncs of 0.2 s; all stores lose power four times | 4 | 0 | 60-320 of 320 |
| Repeats and variants of the failed and the CPU runs, on a quieter machine | 9 | 3 | See the findings. Seed 940023 saved exactly the required 5. |
| Seven virtual machines of two cores, 700 uploads per round; one, two and all lose power | 2 | 0 | 99.2% and 99.5%; at least 90% in each round, with five losses of all seven |

The disk and CPU overload runs kill two depots, and cut the power of one and twice of all. Half of them, and of the fsync runs, have
two hostile depots. None of these requires a saved fraction, so a pass says little about progress.

### Findings

- **Recovery from CPU overload takes several rounds.** Without faults, 5,000 units saved 91-247 updates per round of 10 s, and the next normal
  rounds 9 (void), 59, 79 and 125 of 125; in a second run 16, 26, 45 and 85.
  The author of the fixes traced it with request counts per route: the 5,000 units that missed rounds catch up with three TLS handshakes and heads each.
  That saturates the single store core for about three periods of 10 s, and sampled units wait in the same handshake queue.
  No checker repeated the trace. The cause is [not fixed](overload-scenarios.md#open-causes).
- **`cpu-short` misses its limit** in both runs with a new seed: 152-310 updates under overload, and then 77 and 78 of 125.
  This machine has Intel cores; the recorded peak of 500 is from AMD cores.
- **One limit was relaxed, and is restored.** bbe47087 gave `TestLateBatchesShrinkToOneRequestAndRecover` 1.10 s instead of 0.78 s, because batches grew more slowly.
  27caf46a regrows them faster on an idle processor, and restores 0.78 s.
- Other tests changed with the design. A blocked check-in makes three plain requests instead of one, and the submitter's test no longer counts the batches after a burst.
  `million` has a heap limit. `cpu`, `cpu-short` and `memory` have more load processes, and so more source addresses.
- `restart` and `check-in-herd` stated a limit for each round, but checked only the total. Since 6fc7162a they also require 99% in each round that must aggregate.
- 55c47f87 keeps the history checker strict. It accepts only the two dithered hashes that the ledger names for the round's base model.

### Not checked

- The promise check on the virtual machines recomputed only the smaller of their two models, of 250,000 parameters; the audit recomputed both.
- On those machines, any fsync saves all directory entries, and no block is half written. Only the simulated power loss tests the directory fsyncs.
- The second pass did not repeat the 16 seeded bugs or the damaged archives.

## Third pass, at 6fc7162a

Reading the four commits that changed code or scenarios since a3086b18 found no safety hole and no bug. They change the sizes of admission
and write batches and add a scenario check, but not what is fsynced before an attestation. The recovery test is identical to the one before bbe47087.
It fails without its change (1.09 s), and so do the new tests of the write batch size and of each round's saved fraction.

Two seeded bugs were not detected:

- The `pacing` tests pass if a late batch never resets `idleBatchCount`, which allows the fast growth on a saturated processor too.
- The test of each round's fraction passes if `finishReport` does not call `checkRoundFraction`. 9e7db509 had that bug, and 6fc7162a fixed it.

11 runs with new seeds recorded 15,232 receipts and read 44,637 replicas again. None failed or was repeated. The checker recomputed 106 models
and reported no violation, and all 118 rounds passed their audits. Each run had 8 or 16 cores of a shared machine, at load averages of 19 to 294.

| Scenario | Seeds | Updates saved |
| --- | --- | --- |
| `generate` | 950001-950004 | 10-29 of at most 30 in 62 rounds; two void rounds that their scenarios allow |
| `power-loss` | 9301, 9302 | All |
| `overload/restart` | 9301 | 1,000 of 1,000 in each round that must aggregate |
| `overload/check-in-herd` | 9301 | 150 of 150 in each round after the outage |
| Disk overload | 9301 | 22-66 of 800 per round, then 40 of 40 in each normal round |
| CPU overload | 9301 | 103-191 of 5,000 per round, then 31, 87, 125 and 125 of 125 |
| Fsyncs of 0.2 s | 9301 | 157-320 of 320, then 40 of 40 |

The last three reuse fault schedules of the second pass, without hostile depots, and require no saved fraction.
This pass did not run `cpu-short` or separate machines, and did not measure what the limit on write batches costs in throughput.
