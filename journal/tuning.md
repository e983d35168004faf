# Tuning after the runs on separate machines

This follows [depot-cpu.md](depot-cpu.md) and [burst-consensus.md](burst-consensus.md). No change here alters a rule, a
format or a message. The goals for CPU time, for receipts and beside a slow validator stay missed.

## Where the CPU time goes

Each sample of a profile belongs to one cause, by its stack. The first two columns are of depot 0 on separate machines, over
whole runs. The others are of all depots, on five cores of an overloaded machine: Reference with 400 sampled units, and Large
with a quarter of the parameters and 300. Overload there made several depots encode each patch. All predate the changes below.

| Share, % | Default | National, one of 28 stores | Reduced Reference | Reduced Large |
| --- | --- | --- | --- | --- |
| HTTP, sockets and others | 17 | 16 | 12 | 16 |
| Go's scheduler | 13 | 16 | 6 | 9 |
| Uploads and replicas | 12 | 11 | 40 | 4 |
| Ledger and consensus | 11 | 4 | 6 | 7 |
| Signatures | 7 | 2 | 4 | 2 |
| Encoding patches | 7 | 11 | 0 | 26 |
| Sums and the model | 6 | 5 | 8 | 9 |
| Tokens and notices | 5 | 5 | 2 | 2 |
| Handshakes | 5 | 4 | 4 | 4 |
| Downloads | 4 | 10 | 5 | 11 |
| Garbage collection | 4 | 2 | 3 | 1 |
| Scrubbing | 2 | 5 | 1 | 2 |
| Probes, repair, the audit and the profiler | 8 | 9 | 9 | 7 |

The scheduler's share is wakeups. In a loop that only sleeps, one costs about 130 us of CPU time in a virtual machine, as much as
hashing 200 KB. An idle store uses 15 ms a second and an idle validator 11, which is 3.7 core-seconds of a period of 20 s
and 55 of one of 300 s. Default with a quarter of its units and its sample still took 19 to 20 core-seconds, with the profiler.

## Each change

| Change | Its gain alone | Cost |
| --- | --- | --- |
| The scrub of blobs sleeps for 125 ms at a time, instead of once per blob, at the same rate | The rate limiter alone, for blobs of 42 KB: 3 instead of 54 ms of CPU time a second. In a network that scrubs continuously on five overloaded cores, a period took 24 to 29 core-seconds with it and 25 to 29 without, so it shows no gain there. | Reads come in bursts of 2 MiB |
| The scrub of the ledger pauses for eight times a pass, from 3 s to a minute | It was 6% of a validator and 2% of a store in National, and 5% and 1% in Storm. By calculation, it now runs a ninth of the time up to 60 MB, and half of it at 500 MB. Not timed. | Damage is found up to 57 s later |
| One pass over a model file gives its hash, its checksums and its segment chain | The second pass was 2.3 of the stores' 85 core-seconds in the reduced Large. Not timed. | A thousandth of each verified file in memory |
| The first receipts of a block use the block that the store has just verified | Reading and decoding was 0.8 of the 1.1 s that one store of National spent on entry trees. A full block decodes in 15 ms on a free core. Not timed. | |
| Patch encoders share 1 GiB for openings and 1 GiB for the others, at twice the size of the copy each | Two instead of four of each kind run at 205M parameters. The peak was not measured again. | Patches of such a model queue longer |
| Running sums from siblings share 1 GiB, and a request for a range reads only that range | With four stores at 205M parameters, one holder set at a time instead of about four, each with four sums of 225 MB. Not measured. The tests of `publication` pass with a limit of one byte. | |
| In views 2 to f, a leader gets half of the short timer until a part of its proposal arrives | See the next section | An honest leader after a failed view has 1.5 commit latencies, and at least 125 ms, to start its proposal |
| A late leader wins a tie of missed views | One missed view of a third leader no longer costs the timers of two hostile ones again, which were 0.35 to 0.4 s | |

## Consecutive hostile leaders

With ten depots on separate machines, receipts stopped for about 2.6 s when three leaders turned hostile. The whole system in virtual
time stops for 0.69 s: three timers of 125 ms plus the allowance for up to 1,184 pending entries. The difference must be the
other term of the timer, three times the median commit latency, which is 20 ms there. A latency of 0.25 s would explain it. That run's events were not kept.

The consensus simulation has a view timeout of 160 ms. With message delays of 16 ms, a block behind f silent leaders takes:

| Depots / silent leaders | Before, ms | After, ms |
| --- | --- | --- |
| 7 / 2 | 305 | 255 |
| 10 / 3 | 421 | 321 |
| 16 / 5 | 654 | 454 |

A leader that sends one fragment of a large message regains the whole timer, so the worst case is unchanged. The gain is against leaders that are paused,
cut off or delay their proposals. It was not measured on separate machines.

| Rejected option | Reason |
| --- | --- |
| After two failed views, skip up to view f | It helps only against consecutive slots. Against pairs of hostile leaders it marks honest ones as late, and doubles the timeouts. |
| Divide one timeout among views 2 to f | An honest leader among them would get less than the two message delays that it needs. |
| The latency of the last block instead of the median | A hostile leader sets it, by sending its proposal late to one validator. |
| Forgive a late leader after an empty block, or at each round | Hostile leaders would then cost their timers in every round. |

The last row is why an honest leader can stay late in a benchmark. Only a block with entries clears it, and it gets that view only in
the third quarter of a round, after the benchmark's burst. It costs one message delay per rotation, and cannot explain a wait of 2 s.

## Tried and not kept

| Variant | Result |
| --- | --- |
| An FSE encoder of our own for long streams, in the same format, with its states and bit buffer in registers | I expected half of the time. Relative to the unchanged parts of the same profile, entropy coding took 14% less, so a patch 7%, for 110 lines and patches that were 0.1 to 0.2% larger. |
| Comparing a list's elements with their canonical encoding only as part of the whole | A full block decodes in 12.6 instead of 14.6 ms. |
| All unit names in one string | Garbage collection is 31% of a validator in Storm, mostly for scanning. A cycle over a million units took 27 instead of 24 ms. |
| Pebble's scheduler without its timer of 100 ms | Not built. It is an estimated tenth of an idle daemon, but the library offers that only for tests. |

## What stands in the way

These runs have all changes above, on 32 idle AMD EPYC vCPUs with tmpfs and the faults of each file. All saved every update and passed their audits.
No run of the earlier code was made on the same machines, so they show no gain or loss.

| Workload | Runs × rounds × period | Depot core-seconds | Goal | Round, s | Last byte to receipt: median; p99, s |
| --- | --- | --- | --- | --- | --- |
| Default | 3 × 3 × 20 s | 40 to 50 | 20 | 1.44 to 2.31 | 0.34 to 0.65; 0.77 to 1.38 |
| Reference | 1 × 2 × 30 s | 244, 245 | 90 | 10.4, 11.3 | 0.35, 0.39; 1.09, 1.21 |
| Large | 1 × 1 × 60 s | 270 | 250 | 8.75 | 0.30; 0.60 |

- **CPU time.** Halving Default would need all of HTTP, the scheduler, the ledger, the garbage collector and the probes to cost nothing. The
  [floor](depot-cpu.md#breakdown) is unchanged. In Reference, system calls, SHA-256 and AES-GCM are 44% of the stores' time, and all copies in memory 5%.
- **Receipts.** On one machine, the cores are 83 to 93% busy during the burst. On separate machines, the [links' queues](burst-consensus.md#what-stands-in-the-way) set the median.
- **National on 28 stores.** In the first build's profile, the validator's loop used at most 0.18 of a core, and the whole validator 1.15, of which
  garbage collection was 10 to 30%. So no serial stage of the validator explains the wait of 2 s. The replicas do: 5.3 GB need 2.2 s of 20 links, after downloads that have priority.
  That is a calculation; the stages were not traced.
- **The slow validator** needs 14 fsyncs of 0.5 s, and 6 s allow 11. Only signing a checkpoint before its block is durable would give that.
