# The independent promise check of release 0.3

Four passes checked the [promises](../docs/guarantees.md), each by a model that wrote none of the code. None found a
broken promise. All but the third found rounds that save less than their scenarios require. Recovery from CPU overload is still slow.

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

## Fourth pass, at 56853684

Reading the changes since 2172ff34 found no safety hole. They include parallel packs, buffers shared with the disk writer, the validator's cache,
the readers' queue and attestation streams. The tests detected six of nine seeded bugs. These findings are fixed:

- No test failed if the validator cached an invalid update, or ignored the store keys of a cached one. Since 16fed06d both fail.
- No test failed if one depot counted twice among three compared heads. 8f22f2e2 removed that path.
- A reader retried its only mirror forever if that claimed overload (8bd3c9e6).
- An oversized attestation frame was retried every second, and each attempt kept its connection (177ee237).

91 completed runs recorded 121,895 receipts and read 365,124 replicas again. The checker recomputed 1,281 models and reported no violation,
and all 1,420 rounds passed their audits. Five further runs stalled, and their histories were not checked. Each virtual machine had 8 AMD vCPUs.

| Scenario | Seeds | Runs | Failed | Updates saved |
| --- | --- | --- | --- | --- |
| `byzantine` and all of `faults/` except `soak` | 9401, 9402 | 28 | 0 | |
| `soak` | 9401 | 1 | 0 | 99.1% in 500 rounds, none void |
| `generate` | 960001-960023 | 23 | 0 | |
| `generate` | 960024 | 11 | 5 | See the findings |
| Blobs of 2 MB; all stores lose power twice | 9401, 9402 | 4 | 0 | 157-187 of 200, a fifth of which finish in the last 0.5 s |
| Disk overload | 9401, 9402 | 4 | 0 | 21-66 of 800 per round, then 39-40 of 40 |
| CPU overload, with 50,000 parameters | 9401, 9402 | 4 | 0 | 159-484 of 5,000 per round, then 59-85, 83-125 and 125 of 125 |
| Fsyncs of 0.2 s | 9401, 9402 | 4 | 0 | 84-320 of 320, then 40 of 40 |
| `overload/candidate-herd` | 9401-9403 | 3 | 0 | All |
| `overload/restart` twice, `check-in-herd` and `fsync-latency` | 9401, 9402 | 4 | 0 | All in each round that must aggregate |
| `overload/descriptors` | 9401 | 4 | 1 | 774 of 800 in one round of the first run; otherwise all |
| `overload/disk` | 9401 | 3 | 3 | 52-61 under overload, with a peak of 71-72 |
| `overload/cpu-short` | 9401 | 1 | 1 | 167-225 of 1,000 or more, with a peak of 382; then 84 and 125 of 125 |
| Seven machines with real power loss; updates of 32 KB and of 2 MB | 9411, 9412 | 2 | 0 | 91.9% and 87.6% |

The rows from 2 MB to the fsyncs require no saved fraction, and half of their runs have two hostile depots.
On the seven machines, one and then two more lost power, and 20 s later all seven; that round saved 17% and 10%, and the next was skipped.
Then two lost power, and twice more all seven within 2 s. Afterwards, audits from the genesis verified every blob.

### Findings

- **Seed 960024 can stall permanently**, also at 2172ff34 (5 of 10 runs). One validator is restored from a backup while two others rotate their keys.
  Two hostile validators with `flood_peers` sign votes that their own logs lack. A restart response shows them those votes, so they abstain, even after their fault ends.
  That is the [documented stall](../docs/consensus.md#when-three-validators-abstain) of one lost disk and two hostile depots, but the generated scenario expects progress. It is not fixed.
  Without `flood_peers`, ten further runs passed; the totals omit them.
- **`disk`, `cpu-short` and once `descriptors` miss their limits.** In alternating runs, 2172ff34 also failed `disk` three times (51-63, with a peak of 73), and passed `descriptors` three times.

### Compatibility and heavy clients

`TestExternalUpgradeFromSecondRelease` passed with the real binary of 591f6ec, and with 402 units instead of 42. New units trained on old depots, and old units on new depots
until the activation under load. Both auditors verified the network from the genesis, and the Go auditor also through each store alone.

Beside each heavy client, every upload was saved and the audit passed. Each case ran once, on a loopback network.

| One client address | Cost at one store |
| --- | --- |
| 5,000 long polls with 2,600 headers each | 457 MiB instead of 120, and 1.7 cores |
| 10,236 model reads that never read, over seven stores with 4,096 descriptors | 304 MiB and 1,647 descriptors |
| 64 connections per store that repeat requests of 14 KB, at 30 Mbit/s | Last receipt after 7.7 s; 5.6 to 8.4 s without |
| Ranges, fleet queries, keep-alive records, patches, CSV files, searches or heads | At most 1.05 cores and 319 MiB |

### Changed tests

No scenario file changed, and no limit or seed of a fault test.

- 88547dc5 is as strict. A node registers for the signal before its first read, and restarts hold the mutex under which conditions change, so none is missed.
  A killed process is still down for its whole stated duration, but no longer for the time of its exit in addition.
- The `slowDisk` fixture of a57ad45a keeps its rate and limits, and detects both unbounded batches and batches of one blob.
- Three tests follow the design. An idle connection is evicted first only after 2 s. The listener's expected time doubles with `evictionCycleDuration`.
  The test of a download's takeover checks its delay, and no longer that an earlier grant is refused.

### Not checked

- The checker recomputed no model of 2,000,000 parameters; the audits did. Full-size scenarios, and `cpu`, `disk-requests`, `link`, `memory`, `one-core-burst` and `two-cores` of `overload/`, did not run.
- Seven attempts failed in their setup and were run again: two for ports in the ephemeral range, four for disk space, and `soak` for a timeout of the script after 400 rounds.
