# Round time on one machine

**Problem.** With all depots and units on 32 cores, a full round should take at most 1.3 times the larger of its CPU and disk rooflines. It does not; [figures-before-0.3.md](figures-before-0.3.md#one-machine) has the current figures.

Times are from an idle virtual machine, with `scenarios/full.toml` on tmpfs at a period of 12 or 14 s. CPU figures are for a whole run of three rounds, with setup and audits.

## Where the time went

A profile of one round on a loaded machine, before the changes, showed about 160 core-seconds and no dominant function. Of the stores' 100: SHA-256 16, socket writes 9, reading blobs 8, writing blobs 7, AES-GCM 7, allocation 5, deleting the expired round 4, signatures 3 and handshakes 3.

I expected `pwrite` to dominate. It does only on memory that the virtual machine has never touched: 20 s in a first round and 7 s in the next. On a fresh machine the first two rounds took 8.3 and 9.0 s instead of about 5, so the final runs wrote 100 GB to tmpfs beforehand.

## Kept

| Change | Gain by itself |
| --- | --- |
| Running sums check a replica by the CRC-32 recorded on arrival, instead of hashing it again | Removes 7 core-seconds a round in the profile |
| curve25519-voi verifies Ed25519, under the standard library's rule | Validator CPU 47-49 s to 40-41 s. p99 of a burst of 14,000 entries 2.67-2.84 s to 2.00-2.28 s |
| Download pacing and fewer refusals, from the tuning on real links | Failed requests 20,000 to under 400 a round. Worst round 6.6-7.4 s to 4.9-6.2 s, together with the other commits in between |

The first two did not move the round time beyond the noise: 6.6-7.4 s against 6.8-9.9 s, of which the 9.9 was on untouched memory. Store CPU was 537-561 s against 556-578 s, without that run.

The checksum is computed over the same bytes as the verified hash, stays in memory and ends with the round. It has to catch only a faulty disk, and a sum still needs three matching signatures. Scrubbing, serving and all reads after a restart use SHA-256.

Faster signatures lowered the roofline of `audit --ledger-only` and left its serial replay as it was, so that ratio rose from 1.2, measured on a loaded machine, to 1.37.

## Tried and not kept

One run each. The unchanged commit took 5.46 s with 480 s of store CPU, in a run that lost more time to the host, and a later commit took 4.92 to 6.15 s. No variant is outside that range.

| Variant | Worst round | Store CPU | Cost |
| --- | --- | --- | --- |
| 256 KB instead of 64 KB per write of an incoming blob | 5.25 s | 447 s | Four times the memory for each slow upload |
| Eight TLS records per system call | 4.96 s | 454 s | 80 lines; see [transport.md](transport.md) |
| `GOMAXPROCS=6` for each process | 5.39 s | 435 s | Audit 1.4 s instead of 0.8 s |
| `GOGC=400` for the load processes | 5.32 s | 463 s | Their heap may grow 2.5 times as large |

Not built: keeping a blob in memory for its four transfers and its sum. Reading back costs 10 core-seconds a round, about 3 of them for activating tmpfs pages. But a blob would stay until its commit, an estimated 280 MB per store here.

## Check-ins, sums and download slots

A later profile of all processes had 155 core-seconds in a first round, about 35 of them for check-ins and their handshakes. Each unit followed its long poll with requests for a consistency proof and a summary. Both now come in a header of the head; a header needs no new format version, and a mirror may omit it.

Three alternating runs each, on tmpfs:

| Change | Worst round | Other effects |
| --- | --- | --- |
| [Sums allocate at their first write](kernels.md#page-faults-of-a-new-sum), with the postponed deletion below | 5.05-5.55 s to 4.92-5.03 s | The first transfer, which has no deletion, 4.39-4.54 s to 4.15-4.34 s |
| The [pacer](pacer.md) with its admission limits, on a busy host | 4.27-6.09 s to 5.62-6.98 s | Failed requests 80-470 to 1,500-5,000 a round |
| All commits from 888f074, with one request per check-in and the fix below | 4.92-4.98 s to 4.76-5.39 s | CPU of the load processes 137-141 s to 114-119 s, and of the stores 438-449 s to 407-415 s. Later transfers 3.97-4.33 s to 3.71-4.16 s |

With the pacer, a full upload queue only halved the download slots, which suits a limited link. Above 250 MB/s it now closes them again, and 360 to 720 requests fail. Neither that fix nor the check-in was timed by itself.

The worst round did not improve, because it is the first. It also has the last of the fleet's 20,000 first handshakes and the pacer's ramp from 50 MB/s.

The roofline fell from 3.3-3.5 s to 2.8-2.9 s. Its sums took 0.14 to 0.16 s instead of 0.41 s once the benchmark mapped both arrays beforehand. The other steps did not change, and ran on another machine.

## Disk

A period of 22 s was too short. Transfer times of the three rounds, in three alternating runs:

| Commit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Baseline | 7.3, 9.8, 14.3 s | 11.1, 23.6 (void), 18.4 s | 10.5, 22.0, 10.6 s |
| Tuned | 10.5, 10.5, 17.0 s | 12.5, 21.8, 22.1 s | 12.6, 20.6, 22.5 s |

Runs 2 and 3 of both commits saved under 99% and audited only two rounds; their violation messages were not kept. The raw write of 14 GB took 7.8 to 9.3 s on an otherwise idle disk. The tuned commit was slower than the baseline in every first round; pacing may leave the disk idle, which was not tested.

One run of the unchanged scenario, with its 45 s period, passed on another machine of the same kind. Its transfers took 7.1, 8.3 and 10.4 s, so later rounds were slower there too. It had no baseline or raw write beside it.

**The virtual disk causes the slower later rounds.** A program that only wrote and synced 7,000 files of 2 MB took, in three runs without pauses:

| Step | Seconds |
| --- | --- |
| First 14 GB | 7.7-8.1 |
| Second 14 GB, with no deletion | 17.0-20.1 |
| Third 14 GB, while deleting the first | 6.8-10.0 |
| Overwriting the second, as recycled files would | 11.1-22.6 |
| Deleting the second, with one discard per file | 9.2-17.5 |
| First 14 GB with `O_DIRECT`, in other runs | 8.1-10.1 |
| 14 GB with a single flush, the limit of group fsync | 7.0-7.3 |

I had blamed the deletion, and commit 900b79c postponed it until the transfers paused. At a period of 30 s the worst round rose from 11.4-20.5 s to 16.0-25.8 s, so it was removed. With both commits, the disk fell from about 1,500 to 400 MB/s for up to 16 s, also in second rounds, which delete nothing. A host cache that a third round overfills would explain both; the host cannot be observed.

## What limits the disk

I had concluded from the totals that the fall does not occur at the scenario's own 45 s. The device's counters, read every second, show it in all nine rounds of commit 438e41e and in five of the baseline's nine. The stores write 1.2 to 1.8 GB/s with the device 80 to 100% busy. After 12.6 to 13.6 GB they write about 360 MB/s, with the device still busy and the CPU at 15%, so the last tenth of a round takes up to 6 s. They write only 3% more than the blobs.

A temporary program wrote 8,000 files of 2 MB, four times per variant, after pauses of 35 s:

| Variant | First 13.1 GB | Next 1 GB | Write requests |
| --- | --- | --- | --- |
| Raw, the roofline's repeated bytes, 32 writers | 4.6-6.3 s | 1.3-2.0 s | 23,000-29,000 |
| Raw, random bytes | 5.1-6.3 s | 1.5-2.0 s; 0.4 s once | 23,000-29,000 |
| `blobfiles` alone, 224 writers | 6.9-7.5 s; 33 s once | 1.9-2.7 s | 33,000-34,000 |

So the fall belongs to the device, and compressible content does not favor the roofline. Six shuffled runs of 3 GB, on a busier host, separated the rest:

| Variant | 32 writers | Flushes | 224 writers | Flushes |
| --- | --- | --- | --- | --- |
| Raw | 1.5-1.8 s | 365-556 | 1.3-1.7 s | 89-162 |
| Writes of 64 KB | 1.7-1.9 s | 365-466 | 1.6-2.0 s; 6.3 s once | 107-208 |
| `blobfiles`: also hash, rename and directory sync | 1.9-3.0 s | 937-1,291 | 1.8-2.7 s; 7.9 s once | 200-348 |

`blobfiles` thus needs about 1.25 times the raw write. Writing to the final name would save the directory sync, but a name must imply verified and durable content, because it records what the store may have attested. It was not built. The remaining gap, from 1.8 GB/s to the stores' 1.5, is not isolated; 14 ledgers flush to the same device.

Some second rounds are slow from their start: 39 s once for the baseline and 31 s once for commit 505a19e, mostly at 0.4 GB/s, and 26 to 33 s in three of six raw writes. The ratio of worst rounds therefore measures the host, so the manual also gives the medians of nine rounds. Those of commit 438e41e were 13.1 s and 7.6 s for the raw write; its worst rounds took 14.1 to 15.2 s, and the baseline's 13.3 to 15.7 s.

## Peers

CometBFT ran side by side. Its figures with two validators down varied fourfold between runs. Flower could not be installed on the measuring machine, so it has no side-by-side figure, on loopback or behind a limited link.
