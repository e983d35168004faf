# Where the time goes

A round of `scenarios/full.toml` takes 7.9 to 11.0 s, which is 1.3 to 1.8 times the limit of this hardware. The disk sets that limit, and units spend most of the round in the stores' admission queue. The long tail is under 8% of the round. Nothing was tuned for this measurement.

**The size is that of one machine, because no cluster was available.** The workload is full size: 20,000 units, 2,000 of them sampled, 30% dropout after the download, 2,000,000 parameters, and updates and downloads of 2 MB. But all seven depots and the simulated fleet share 32 AMD EPYC vCPUs, 125 GiB, loopback and **one virtual disk** with ext4. On separate machines, the [links](../docs/performance.md#separate-machines) set the time instead.

## The table

One run of commit b9e18ac7 with Go 1.26.8, with its data on the disk. The machine was 100% idle in the two seconds before it. It saved every timely update, and passed its three audits without a violation. Times are in seconds.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| What differs | The whole fleet waits for the opening | | Round 1 is deleted |
| Saved updates | 1,431 | 1,416 | 1,393 |
| **Round time**: transfer + publication | **10.98** = 10.67 + 0.31 | **7.88** = 7.72 + 0.17 | **9.85** = 9.68 + 0.17 |
| **Limit**: five replicas of each update at 2.43 GB/s | **5.9** | **5.9** | **5.8** |
| Round time / limit | 1.8 | 1.3 | 1.7 |
| **Units that have finished, since the opening: 50% / 90% / last** | | | |
| Know of the round (2,000) | 0.72 / 1.03 / 1.23 | 0.83 / 1.63 / 1.96 | 0.71 / 1.43 / 1.62 |
| Hold the verified model (2,000) | 3.66 / 5.08 / 5.67 | 0.88 / 1.74 / 2.22 | 0.80 / 1.47 / 1.70 |
| Upload is admitted | 6.25 / 9.70 / 10.44 | 3.85 / 6.62 / 7.45 | 5.62 / 8.35 / 9.40 |
| Last byte is sent | 6.30 / 9.76 / 10.46 | 3.95 / 6.75 / 7.49 | 5.66 / 8.43 / 9.41 |
| Hold a verified receipt | 7.48 / 10.19 / 10.67 | 4.45 / 7.35 / 7.72 | 7.26 / 8.95 / 9.68 |
| Long tail of the receipts | 0.49 | 0.36 | 0.73 |
| Check-in of the 18,000 others, which is spread on purpose after round 1 | 0.72 / 1.04 / 1.23 | 29.6 / 35.0 / 36.4 | 29.6 / 34.9 / 36.4 |
| **Depots that have finished: 50% / last.** Of seven, 90% is the last. | | | |
| Last replica is durable, since the opening | 10.49 / 10.52 | 7.61 / 7.61 | 9.45 / 9.56 |
| Last receipt is served, since the opening | 10.55 / 10.67 | 7.71 / 7.72 | 9.68 / 9.68 |
| New model is attested, since the deadline | 0.032 / 0.036 | 0.035 / 0.041 | 0.032 / 0.040 |
| **Single requests: median / p99** | | | |
| Model download, with its queue | 2.95 / 5.19 | 0.09 / 0.38 | 0.06 / 0.39 |
| Upload to its last byte, with its queue | 2.57 / 5.06 | 3.10 / 5.64 | 4.87 / 7.65 |
| Last byte to receipt | 0.81 / 1.92 | 0.54 / 0.85 | 0.97 / 3.81 |
| Check-in, from its last connection attempt | A long poll | 0.002 / 0.008 | 0.002 / 0.009 |
| fsync of a pack | 0.039 / 0.105 | 0.032 / 0.063 | 0.079 / 0.200 |
| fsync of a validator | 0.011 / 0.087 | 0.010 / 0.049 | 0.004 / 0.134 |
| **Time of the units that upload, up to 90% of the receipts** | | | |
| Computing: hash and signature of the update | 0.1% | 0.2% | 0.1% |
| Receiving the model and sending the update | 5% | 3% | 2% |
| Waiting for the opening | 9% | 18% | 11% |
| Waiting for the download to start | 39% | 2% | 1% |
| Waiting for the admission of the upload | 34% | 65% | 69% |
| Waiting for five durable replicas and a block | 9% | 8% | 11% |
| Waiting for the commit and its receipt | 4% | 4% | 7% |
| **Time of a store's blob writer, up to the same 90%**, mean of seven | | | |
| On disk: in fsync | 69% | 81% | 78% |
| Writing to the page cache | 9% | 10% | 16% |
| Waiting for blobs or for its next batch | 22% | 9% | 6% |
| **The machine, up to the same 90%** | | | |
| Cores: running / idle with disk requests / idle / withheld by the host | 71 / 12 / 13 / 4% | 71 / 14 / 13 / 2% | 66 / 17 / 17 / 1% |
| Core-seconds of stores / validators / fleet | 161 / 10 / 67 | 123 / 9 / 34 | 139 / 10 / 41 |
| Of the stores': computing / sending and receiving, with TLS / file system | 66 / 25 / 9% | 64 / 27 / 9% | 65 / 26 / 9% |
| Thread-seconds for which the stores waited for a core | 558 | 391 | 381 |
| Disk: share of the time with requests, and GB/s | 82%, 1.40 | 90%, 1.89 | 97%, 1.50 |
| Some task waited for a core / for the disk | 54 / 34% | 52 / 38% | 46 / 45% |
| **Why the last were last: means of the first 90% / the last 10%** | | | |
| Until the unit holds the model | 3.25 / 5.37 | 0.83 / 1.71 | 0.72 / 1.45 |
| Wait for the admission of the upload | 2.18 / 4.66 | 2.67 / 5.32 | 4.29 / 7.22 |
| From the admission to the receipt | 1.28 / 0.45 | 0.65 / 0.55 | 1.38 / 0.71 |
| Traffic, MB | 4.08 / 4.09 | 4.09 / 4.09 | 4.09 / 4.09 |
| Failed requests, in total | 3 / 0 | 0 / 0 | 0 / 0 |

**The last units waited for the others.** They joined the queue last: the rank correlation of an upload's start with its receipt is 0.89 to 0.98. Once admitted, they were faster than the rest. They had no more work and no fault, and were spread over five to seven depots and all ten load processes. No depot was slower: all wrote their last replica within 0.12 s, although they stored between 1.7 and 2.5 GB each.

## How the limit is counted

The work is what the protocol requires for 2,000 downloads and 1,400 updates of 2.016 MB. Disk and processors can overlap, so the limit is the larger of the two. It leaves out publication, handshakes and check-ins, which makes it too low rather than too high.

| Resource | Required | Rate on this machine | Seconds |
| --- | --- | --- | --- |
| **Disk** | 7,000 durable replicas, 14.1 GB | 2.43 GB/s, the device's best second in the run | **5.8** |
| The same bytes, by 32 plain writers with an fsync per file | | 1.6 to 1.9 GB/s, three rounds 45 s apart | 7.3 to 8.7 |
| The same, by seven `dd`, direct twice and buffered once | | 1.1 to 1.3 GB/s | 10.6 to 13.3 |
| TLS over loopback, both ends | 9,000 transfers, 18.1 GB | 15.8 GB/s | 1.15 |
| SHA-256 | 10,400 hashes, 21.0 GB | 37.8 GB/s | 0.55 |
| Norms, sums and signatures | 7,000, 7,000 and 72,800 | | 0.45 |
| **All 32 cores** | The three rows above | | **2.2** |
| The same with tmpfs for a disk | Also 14.1 GB of writes | 13.3 GB/s | 3.2 |
| *Computed, not measured:* seven real links of 1,000 Mbit/s | 2,000 downloads and 5,600 replicas of 2 MB | 875 MB/s | 17.4 |

The disk's true peak is unknown. No plain writer reached the 2.1 GB/s that the stores held for five seconds, so the table takes the highest rate that was seen at all.

The stores did little more than the required transfers: they wrote 5.00 to 5.16 replicas per update, and loopback carried 18.5 to 19.5 GB.

## What stands in the way

All three rounds are within twice the limit. The rest of the gap is time in which the disk does not write blobs at its full rate.

| Cause | Measurement |
| --- | --- |
| A cold start, in round 1 | 20,000 polls end at once and the cores are 96% busy. The stores' link estimates start at 25 to 44 MB/s. The first upload is admitted after 1.02 s instead of 0.05 s, and the disk writes 0.7 GB in two seconds instead of 2.8. These two causes were not timed apart. |
| Deleting the expired round at the opening, in round 3 | The device discards 15 GB in the first four seconds, is 93 to 100% busy, and writes 0.6 to 1.2 GB/s meanwhile. Seven units have a receipt by then, against 605 in round 2. Every round of a long run deletes one, so round 3 is the typical one. The plain writers lost no time beside their deletion, and [postponing it](single-machine.md#disk) has made rounds slower before. |
| The steady rate, in round 2 | From 2 to 7 s the disk is 95 to 97% busy at 2.0 to 2.1 GB/s. A store admits no upload while a complete blob waits for its disk, so the admission queue is where units wait for it. |
| The processors, right behind the disk | Round 2 costs 171 core-seconds, which is 5.4 s of all cores and 2.5 times the 69 that the protocol requires. Of the stores' part, the required hashing, TLS, sockets, norms, sums and signatures are 46%, and files 9%. Allocation and garbage collection are 13%, with 111 collections under the default `memory_limit_mib` of 300, and the scheduler is 9%. In the other 22%, no function of the project has more than 2%. |

So the machines were busy, and the remedy is less work for each, not other coordination or a shorter tail: fewer bytes, as the default encodings of `compact.toml` have, or a disk for each depot.

## Without the disk, and at twice the sample

One run each, with the data on tmpfs. Both saved every timely update without a violation.

| Run | Round times | Limit | What saturates |
| --- | --- | --- | --- |
| Full size, period 20 s | 10.3, 5.7, 8.1 | 3.2 | The processors: some task waited for a core 83 to 84% of the time. The host withheld 8, 0 and 15% of the CPU time, and a light job ran beside the first two rounds. |
| 4,000 sampled, period 30 s | 11.3, 15.9 | 6.4 | The processors, 96 and 89% busy. In the second round, allocating pages for tmpfs takes 28% of the stores' time instead of 2%, probably on memory that the host must first supply. |

Twice the sample only lengthens the queue. The upload's p99 rises to 12 s, while a receipt still follows its last byte within 1.4 s at p99. At most 12 requests of a round failed, and a store peaked at 562 MB instead of 411.

## Method

```sh
perf record -k CLOCK_REALTIME -e cpu-clock -F 49 -g fedledger-bench run scenarios/full.toml --directory DIR --json
TMPDIR=/dev/shm go test ./internal/bench/scenario -run '^$' -bench '^BenchmarkRoofline$' -benchtime 1x -count 2
TMPDIR=DIR go test ./internal/bench/scenario -run '^$' -bench '^BenchmarkSustainedWrite$' -benchtime 1x
```

The rates are the better of the two runs of `BenchmarkRoofline`. It omits the downloads of the 600 units that drop out, so its hashes and transfers are scaled up.

- **Units.** `events/load-*.jsonl` in the run's directory has each unit's stages. A receipt's block time divides the last two waits. A temporary patch of `internal/bench/fleet` added three times: the unit's last connection attempt, the read that brings its traffic in the round above 48 KiB (the download has started), and the first read of the blob in `Submit` (the upload is admitted).
- **Depots.** The same patch wrapped the file system that `RunNode` gives to a daemon, and logged the path, bytes, first write, start and end of each fsync, and each deletion. The daemons were unchanged. The attestations are from their logs, and the link estimates and collections from `/metrics`, once a second.
- **Machine.** A sampler read `/proc/stat`, `/proc/pressure`, `/proc/net/dev` and the device's `stat` every 0.1 s, and `/proc/PID/task/*/schedstat` of all processes every 0.5 s.
- **Kinds of CPU time.** Each `perf` stack counts for the first match of: file system calls, handshakes and sockets, allocation and collection, SHA-256, signatures, norms and sums, TLS records, and the scheduler. The samples cover 44, 70 and 89% of the stores' CPU time in the three rounds, so only their shares are used.

## Not measured

- The spread between runs, and the cost of `perf`, the sampler and the patch. The table is one run with all three.
- Twice the sample on the disk.
- Real links, separate disks and machines of different speeds. All depots are equal here, so this run cannot show a slow one.
- Training, and a unit's own disk and link. Simulated units send random updates at once, and share signature checks.
- When each depot served its last download, and which of the two admission conditions, the own disk or the holders' windows, held an upload back.
- A store's wall time by activity. It computes, sends and syncs at once, so the table gives its CPU time and its writer's time separately.
- The host, whose cache and other guests affect the disk. An [earlier build](figures-before-0.5.md#one-machine) needed 23.7 s on such a disk, so the difference is no evidence of a gain.
- Faults, hostile depots and the default encodings, for which [performance.md](../docs/performance.md) has round times only.
