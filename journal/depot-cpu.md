# Depot CPU per period

## The target workloads with protocol version 5

All three goals are missed. On separate machines, Default takes 50 to 55 core-seconds per period against 20, Reference
about 210 against 90, and Large 323 against 250. No change that keeps every check and format was found to close a gap.

### Breakdown

These are profiles of 1cd5c438 (`FEDLEDGER_BENCH_PROFILES`): all stores and validators, the mean of two periods of one
run, with data on tmpfs. Each sample belongs to one cause, by its stack. The machine had 32 Intel vCPUs and a load
average of 100 to 200. Default ran at full size. Reference ran on 8 of the vCPUs, with 7,000 units, 700 sampled, 505
updates and a period of 30 s, so its full size has 2.8 times the work that depends on the sample.

A *floor* is the part of the same profile that the present protocol and checks require, at the measured speed of their
kernels. It counts overhead as zero, so no implementation reaches it.

| Cause, core-seconds per period | Default | Floor | Reduced Reference | Floor | What the floor counts |
| --- | --- | --- | --- | --- | --- |
| Signatures of units | 2.1 | 2.1 | 0.6 | 0.6 | Each holder and validator verifies each envelope. |
| Signatures of depots | 1.4 | 1.2 | 1.6 | 1.2 | The same, with the faster signing below |
| Garbage collection | 3.3 | 0 | 1.1 | 0 | |
| Uploads and replicas | 2.9 | 0.7 | 17.7 | 11.5 | SHA-256 3.9, sockets 2.2, AES-GCM 2.0, packs 1.8, norms 1.6; for Default, scaled by bytes |
| Encoding patches | 2.7 | 1.5 | 0.2 | 0 | Codes and entropy coding |
| HTTP, sockets and polls outside the other rows | 2.7 | 0 | 1.9 | 0 | |
| Ledger, consensus and mirror | 2.4 | 0 | 1.4 | 0 | |
| TLS handshakes | 2.2 | 1.2 | 0.9 | 0.5 | X25519 and the signature |
| Scheduler and others | 1.9 | 0 | 1.9 | 0 | |
| Sums and publication | 1.3 | 1.3 | 2.9 | 2.9 | All |
| Downloads | 1.1 | 1.1 | 1.8 | 1.8 | All |
| Admission tokens | 1.0 | 0 | 0.4 | 0 | A store could cache each unit's secret. |
| Scrubbing and repair | 0.9 | 0.6 | 1.2 | 0.7 | Scrubbing |
| Notices | 0.8 | 0.3 | 0.5 | 0.1 | System calls; for Reference, scaled by units |
| **Product** | **26.7** | **10.0** | **34.0** | **19.3** | |
| Serving the audit | 0.3 | | 2.4 | | |
| Code of hostile behaviors and link shaping | 0.6 | | 0.9 | | |
| Profiler and usage samples | 1.0 | | 1.0 | | |
| **Profile** | **28.7** | | **38.3** | | |
| `depot_cpu_seconds` of the same runs | 31 to 36 | | 40 to 41 | | |

The harness adds 7% to Default and 11% to Reference. That omits the collection of its garbage, and the product's work
for transfers that hostile depots throttle. It also wraps the replica streams of honest depots, and copies each message.

### What stands in the way

- **Default has no dominant cause.** The largest is an eighth of the product's cost.
- **The machine matters more than any cause.** The same workload takes 31 to 36 core-seconds on the overloaded Intel
  machine, although its units opened 5 connections each instead of 2, then 43 to 49 on 32 idle AMD vCPUs, and 50 to 55
  on separate machines. Slower cores, wakeups of idle cores and the virtual network may explain that; they were not
  measured apart, and neither of the last two was profiled. If the floor grows by the same factor of 1.6, it is 16 of
  the 20 core-seconds, before any HTTP, consensus or garbage collection. The goal therefore needs less protocol work:
  fewer verifications of each envelope, fewer handshakes, and patches that only one store encodes.
- **Reference is bound by bytes.** Five holders each decrypt, hash, measure and write 2.8 GB. The floor at full size is
  54 core-seconds on these cores, and the whole profile 107, which is half of the figure on separate machines. With
  that factor the floor alone exceeds the goal. Copies of segments in memory, at 2.0 of the 17.7, are the largest
  avoidable part. Fewer or smaller replicas would change the durability of an update.
- **Large was profiled only in a reduction**, with a quarter of the parameters and 400 sampled units. Of 23.3
  core-seconds in 40 s, patches took 5.9, sums and publication 3.1, downloads 2.9, and scrubbing and repair 2.4. Within
  these, hashing a model file again when it is opened took 1.3, and its segment chain another 1.6. One pass could
  compute both, which was not built.

### Each change

Times are three alternating runs of a benchmark on the loaded machine. The gains per period are computed from them.

| Change | Before | After | Gain per period, core-seconds | Verdict |
| --- | --- | --- | --- | --- |
| Signing with curve25519-voi, `BenchmarkSign` | 24-32 us | 15-18 us | 0.1 in Default, 1 in Reference | Kept |
| The secret of the tokens on the Edwards curve, with AVX2, `BenchmarkComputeTokens` | 58-81 us | 52-61 us | 0.2 | Not kept: a key exchange of our own |
| Norms from a table of 65,536 pairs | 3.0-3.9 GB/s | 3.2-5.0 GB/s | At most 1 in Reference | Not kept: measured only with its 128 KiB in the cache |
| Norms from two multiplications per word | 3.0-3.9 GB/s | 2.5-3.5 GB/s | None | Not kept |

The kept change is not visible in a whole period. On 32 idle AMD vCPUs, Default with one measured round took 44.6
core-seconds (44.2 to 45.3) with it and 44.3 (42.6 to 48.5) without, in three alternating runs each, which were
interrupted 62 s after their start.

Not built: a cache of the tokens' secrets would save up to 1.0 once most units have been sampled, which takes tens of
rounds. Tables for the validators' keys would save about 0.2, for 10 MB in a process that is at its memory limit.

## Compact rounds in earlier releases

A round of `compact/unsliced.toml` should cost a third of the 79 core-seconds of release 0.2.0, and one of `compact/spread.toml` a third of 164. Both are missed. All figures here are from Intel vCPUs, and those of 0.2.0 from AMD ones, so they give no ratio.

| Workload | Machine, shared with the units | Core-seconds per round |
| --- | --- | --- |
| Burst, period 12 s, nine rounds | 8 idle vCPUs | 38 to 44, and 54 in the machine's first round |
| Burst, period 20 s, three rounds with profiling | 16 shared vCPUs | 59 to 69 |
| Spread, one round | 32 shared vCPUs | 134 |

### Where the time goes

Shares of the stores' profile in a burst. The rows overlap. Validators add 8%.

| Work | Share |
| --- | --- |
| System calls | 17% |
| Garbage collection | 9% |
| Running sums | 8% |
| SHA-256 | 7% |
| Encoding patches | 7% |
| Copying memory | 6% |
| Scheduler | 6%; 13% when spread |
| TLS handshakes | 5% |
| Signing, and verification without tables | 4% |

Nothing dominates. The [roofline](release-targets.md#cpu-roofline) of 26 core-seconds, which includes the units' share but not patches or handshakes, is as large as the target.

### Each change

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| A large ledger value starts its own table block. Reading log hashes took 3.2 core-seconds of a spread round's profile. | 138 | 132 | Kept. One simultaneous pair of spread runs, both without key tables. |
| `memory_limit_mib` of 1,000 instead of 300, median of nine bursts | 43.8 | 41.2 | Not kept: within the range of the runs, for three times the memory |

### One certificate per batch

It was not built. The profile bounds its gain: in a burst, all that stores sign outside TLS is 0.7 core-seconds a round, and validators verified a spread round's attestations in 1.0. With the entry stores' share, that is an estimated 4% of a burst. Spread uploads reach a holder 80 ms apart, so its batches would have one update unless receipts waited. The format would also stay in receipts and both auditors forever. Its remaining merit is the ledger's size, 127 instead of 521 bytes per update in a prototype with batches of 32.

### Publication

In the profiled burst, stores attested the model within 1 ms of starting on the cutoff of the last round, whose publication took 343 ms. Speculation had left no sum to compute. The rest is the blocks of the cutoff and the model, and the reader's download of 8 MB beside the opening of the next round; those were not timed apart.

### Against 0.2.0 on the same cores

Core-seconds of all stores and validators in a whole run of 82ff24b, with its warmup round. One run each, on six shared AMD vCPUs.

| Workload | 0.2.0 | Now | Ratio |
| --- | --- | --- | --- |
| Burst, period 40 s, two rounds | 399 | 253; 77 and 76 per round | 0.63 |
| Spread, one round | 332 | 225; 104 per round | 0.68 |

### Spread rounds are mostly wakeups

These figures are from six shared AMD vCPUs. No function of the product has more than 9% of a spread round's profile.
`perf` shows what Go's profiler does not: with 17 small updates a second, the runtime's monitor thread takes 23% of the
stores' time, and the scheduler 25%. An idle store or validator uses 30 to 35 ms a second, so the 14 processes spend about
45 core-seconds of a period of 100 s without any update. The wakeups are heartbeats, probes and Pebble's compaction timer.

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| A store streams entries to each validator, in requests of 2 s, instead of one request per update. Two rounds of 800 updates over 45 s, one simultaneous pair. | 51.7, 54.1 | 50.4, 53.0 | Kept |
| 1 ms of timer slack. One round of 530 updates over 30 s, simultaneous runs. | 39.2 | 33.5; 36.2 with 0.3 ms | Not kept: it saves time only on a mostly idle machine, and delays every timer |

Sending an update only to the leader at first was not built, because the other validators need it to notice a leader that withholds it.

### Not tried

- Nearly half of the patch encoding still ran on request, while the round opened.
- Each replica is copied into frames and out again, which is 3% of the stores' time.
- Scrubbing took 4 core-seconds in the stores of a spread round, because its passes over a small disk repeat often.

### Patches, copies and scrubbing

These follow up the list of untried changes, on 8 AMD vCPUs shared with the units. None changes a round's cost beyond the noise. With the first four rows, the stores took
188, 182 and 179 core-seconds in alternating runs of `compact/unsliced.toml` at a period of 15 s, against 191, 181 and 184. A round cost the depots 43 to 52 against 44 to 57.

| Change | Result | Verdict |
| --- | --- | --- |
| [Writing blobs from their segments](packs.md#large-blobs) | Saves memory with large blobs | Kept |
| A pause of eight times a scrubbing pass, up to `repair_delay` | Scrubbing took 6.9 instead of 10.9 core-seconds in one pair of runs of five minutes. By calculation, 20 GB are read every 80 minutes instead of every 21, so damage is found that much later. | Reverted for that reason |
| Skipping the escapes of words without one | 5.0-5.2 instead of 6.1-6.5 ms for a patch of 123 KB, 3.6-3.8 instead of 4.4-4.6 for 360 KB, equal for 637 KB | Kept |
| Adding sliced blobs in the order of their slices | 4.2% of a compact profile instead of 4.5 and 4.6% | Not kept |
| Profile-guided optimization | Stores of `compact.toml`: 154; 150; 156 against 153; 155; 153 | Not kept |

Patches are 19% of the stores' profile in `compact.toml`. I suspected that the cache evicts them, but a log of the encodings showed no repetition: a store prepares about 48 patches
and encodes 16 to 33 more on request, for bases that the forecast omits. Preparing those would only move the work. Entropy coding is 44% of it, and an FSE encoder of our own was not tried.
