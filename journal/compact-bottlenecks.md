# CPU and memory of a compact round

[data-path.md](data-path.md) continues this entry.

**Problem.** On one machine, `scenarios/compact.toml` should take 1.5 s, with stores of 350 MB. Both are missed; [figures-before-0.3.md](figures-before-0.3.md#one-machine) has the figures. The roofline is about 26 core-seconds, and a round took about 108.

## Where the time goes

No function dominates. Core-seconds per round, from one profile on a loaded machine; the rows overlap a little:

| Stores, 69 in all | | Simulated units, 37 in all | |
| --- | --- | --- | --- |
| Garbage collection | 10 | Handshakes and dials | 6 |
| Socket reads and writes | 8 | Garbage collection | 5 |
| Encoding 60 patches in each store | 6 | Applying patches | 3 |
| Handshakes | 5 | Encoding ledger values | 3 |
| File reads and writes | 3 | Hashing copies | 2 |
| Running sums | 3 | | |
| Signature verification | 2 | | |

I had expected signatures and one file per blob to matter. Validators take about 6 core-seconds, and opening and renaming files about 1, so blobs were not packed.

Saturation adds work. A receipt takes up to 2 s, and a unit asks another depot after 250 ms, so a store held 5,000 descriptors for its 2,860 units. Each replica needs its own connection, and noisy lags spread the updates over more holder sets, each with a sum. A longer hedge delay or a limit on uncertified uploads should help here. Both affect the time with hostile depots, and were not tried.

## Memory

The largest live heap was 340 MB, at a cutoff: running sums 66, encoded sums 50, downloaded sums and their pieces 37, patches 48, TLS input buffers 31 and model files 19.

| Change | Peak of the seven stores in three runs, MB | Worst round, s | Store CPU per run, s |
| --- | --- | --- | --- |
| `memory_limit_mib = 300`, long polls in their handlers | 624-729 | 4.8-6.6 | 338-426 |
| The same with parked long polls | 570-638 | 5.2-5.4 | 351-374 |
| Also with buffers of encoded sums sized from a sample | 553-602 | 5.6-5.9 | 364-389 |
| The limit of 600, with parked long polls | 716-763 | 4.3, 4.5 and 7.1 | 288-387 |

The default stays 600: the lower limit costs a fifth more CPU in the median run, and still misses the target. With it, arrivals spread over 12 s gave 407 to 416 MB in one run.

**Parked long polls.** A waiting `net/http` handler holds 10 KB of buffers and a stack that the handshake has enlarged. A parked poll leaves `net/http`, waits on two new goroutines, passes through the handlers again, and returns its connection at the next request. Four polls per address bucket resume at once, because otherwise the peak would return when a round opens. `crypto/tls` never shrinks its input buffer, so a connection that has carried an upload ends with its next parked poll. That costs a sampled unit one handshake.

Two smaller changes were not timed alone: the encoders of patches share one copy of their target, and entry stores verify attestations [with tables](signatures.md).

## The reference workload is slower on one machine

Against release 0.1.0, a run of `scenarios/full.toml` takes 648 to 749 s of store CPU instead of 414 to 585, and 237 to 246 s in the load processes instead of 118 to 127. The commits were not bisected. A profile of 209 uploads on a loaded machine, with 59 core-seconds in the stores, points to the transfer in segments:

| Work | Core-seconds | Untested remedy |
| --- | --- | --- |
| Sending replicas | 10.0 | A record has 36 bytes more than the 32 KiB that `net/http` copies at once, so it becomes two chunks, each flushed. Send whole records, several at a time. |
| Reading each finished blob back, because its segments arrive end first | 4.7 | Compute norms and checksum per segment. |
| Signing and sending proofs of progress | 1.9 | Send one per window instead of one per 10 ms. |

## On separate machines

At 1,000 Mbit/s, healthy compact rounds take 4.8 to 6.4 s against a link roofline of 2.4 s for seven
depots, which is no better than the ideal central server's 5.9 s. With two throttling depots they take
11.9 to 15.0 s, of which publication is 0.5 to 0.7 s, and the downloads alone 6.3 to 8.1 s. The same
attack costs the reference workload at most 1.4 s over two dead depots. A likely cause, not tested: a
blob of eight segments is shorter than the evidence that a unit or store needs to leave a slow depot.
The next step is to run the strategy search of `transfersim` at these sizes.
