# Why receipts arrived at the end of a burst

This follows [receipt-stages.md](receipt-stages.md).

## Problem

On separate machines, Default took 2.3 to 2.8 s beside two hostile depots, while the depots' cores were under half busy.
I expected serial signature checks or fsyncs. Temporary trace points in every process, which followed each update and each
vote, cleared both: a vote's fsync took 1 ms at the median, and validating a block at most 40 ms. They showed four causes.

1. **The pacer overfilled the link.** It charged a replica of 42 KB as 64 KB, and so took links of 122 MB/s for 145 to
   200 MB/s. Downloads are charged correctly and come first, so they filled the queue of 50 ms until it dropped packets.
2. **Honest leaders timed out.** The short timer was three latencies of idle blocks, about 110 ms, and a message then
   needed 60 to 80 ms. One height took five views. Each failed leader also tied with the hostile ones, which were then
   no longer skipped: their two timers cost 0.35 to 0.4 s, twice in one round.
3. **A silent holder looked fast.** Its averages had no samples, so in the first round of an attack it got replicas for
   0.5 to 1.1 s, and their duplicates followed 0.5 to 1.0 s later.
4. **The last units had met both hostile entry stores**, and waited for each in turn.

## Each change

Virtual time has 2,000 of 4,000 units sampled, links of 1,000 Mbit/s and round trips of 20 ms. It drops no packet, and
validators have their own links there, so it cannot show the first two causes. Each figure is one run.

| Change | Its gain alone | Cost |
| --- | --- | --- |
| The pacer is charged a replica's true size | Six of seven stores then estimated 121 to 147 MB/s in the last healthy round. Not timed alone. | |
| The search for spare capacity starts anew after a pause | One store had gone from 124 to 217 MB/s in 0.2 s. In a fluid model, 1.5 times the link becomes under 1.05. Not timed on machines. | |
| A proposal restarts the short timer, which is at least 125 ms | No honest leader timed out in the three traced rounds that were read, against at least one in each of four before. Not timed alone. | Two hostile leaders cost 0.48 s once, in virtual time, instead of 0.28 to 0.4 s. One that proposes to only some validators can double its share. |
| A holder of small blobs is avoided and duplicated after a lag of 75 ms plus twice the normal one | Two holders that never attest get 78 instead of 189 of 600 replicas, and at most 60 instead of 119 updates wait. | More holder sets after a lost packet |
| After one late entry store, a small upload asks two further ones back to back | In virtual time with the row above, the last receipt comes after 1.14 and 1.15 s instead of 1.50 and 1.43 s. Alone, against mock stores, two stalling ones cost 0.6 instead of 1.1 s. | One more handshake for such a unit, and sometimes a third copy |

All but the second together, on separate machines. These are single runs with two rounds, on different machines with up to
59% steal. The later build also has the other changes of its day.

| | Before | After | Goal |
| --- | --- | --- | --- |
| Two hostile: rounds, s | 2.82, 2.68 | 1.84, 1.87 | 2.0 |
| Last byte to receipt: median; p99 | 1.12, 0.91; 1.75, 1.46 | 0.56, 0.46; 0.97, 0.87 | 0.3; 0.8 |
| Healthy: rounds | 1.61, 1.50; another run had 1.53, 1.39, 1.36 | 1.47, 1.47 | 1.3 |
| Last byte to receipt | 0.45, 0.54; 0.63, 0.79 | 0.45, 0.42; 0.65, 0.57 | |

The same four changes on 32 AMD EPYC cores with emulated links, in three alternating runs of c428d84a and 862ea592. Each has
the one round of 10 s in which the attack begins. The cores were 68 to 81% busy, so they set these times, and the earlier
commit happened to have more steal: 4 to 17% against 2 to 8%.

| | Before | After |
| --- | --- | --- |
| Round, s | 3.76, 4.59, 3.61 | 3.46, 3.30, 3.06 |
| Last byte to receipt: median; p99 | 1.48 to 2.68; 2.42 to 3.61 | 1.20 to 1.26; 1.80 to 2.23 |
| Depot core-seconds of the period | 64.6, 74.1, 57.7 | 52.9, 56.1, 50.9 |

## Compact proposals

National on 28 stores committed about 1,300 updates a second, and validators received 27 MB per round where 9 are needed.
Five validators on four cores commit a verified block of 2,048 updates in 0.1 s, so the cause is the proposal: six copies
of 1.1 MB beside a store that fills the link. Views 1 and 2 allow no transfer time, and the latency that sets the timers
starts when the proposal has arrived, so they never adapt to that.

A proposal of 512 entries or more now has the hashes of its updates, 70 KB for a full block. The verifier's cache already
maps a hash to each update, and now also points to it. The engine still sees whole proposals.

| Five live validators in virtual time; s, and copies of the updates beyond the submissions | Whole | Compact | One validator lacks 300 |
| --- | --- | --- | --- |
| 8,400 updates, 6 MB/s per validator; the submission takes 0.73 s | 5.16; 6.7 | 1.71; 1.0 | 1.64; 0.7 |
| 2,000 updates, 1.1 MB/s | 6.22; 7.8 | 2.89; 3.7 | 2.98; 3.6 |

The rate of 6 MB/s is my estimate of a validator's share of a full link; that run's events were not kept. The threshold is
an estimate too: below it, a request for missing entries would cost about as much as the bytes. A hostile store can force
that request, and so one round trip per large block.

Forwarding 8 instead of 256 overdue entries at first gave 1.59 against 1.71 s in the first row, and 3.22 against 2.89 s in
the second. It was not kept.

## What stands in the way

- **Bytes, for the healthy round.** The report's limit of 0.87 s counts a patch of 58 KB. Two thirds of the units have a
  [recent copy](prefetch.md#traffic) and do not prefetch, so the mean is 144 KB, and seven links need 0.61 s instead of 0.41.
  The limit is thus 1.08 s, and 1.33 s for five links. The last byte leaves at 0.98 s, its receipt takes 0.17 s, and
  publication 0.28 s: two blocks of 0.08 s and the download. Prefetching more would break the month's traffic.
- **The links' queues, for the median receipt.** An update crosses a depot's link eight times, and the pacer keeps up to
  28 ms there. In the healthy run, the medians in ms were 16 to the store, 49 to the holders, 68 for their fsync and
  attestation, 34 to the validators, 61 to a block, 90 for its phases, 21 for the checkpoint and 34 to the unit.
- **A download that is barely timely.** A unit accepts any download within three hedge delays, because it cannot tell a
  throttled one from its own link. `default-barely.toml` takes 2.1 to 2.3 s in virtual time. Asking two depots at once there
  would repeat patches on the links that limit the round.
- **Two hostile leaders** cost 0.5 to 0.6 s in the round in which they begin. In these runs that was hidden behind the
  transfers; an attack at the last update would add it.
- **Fourteen fsyncs, beside the slow validator.** A trace of `slow-validator.toml` has three for each of the cutoff and the
  updates, three for the model block in each of publication and transfer, and two for skipping the stopped leaders. With
  0.55 s for the units, that is the measured 7.6 s. Holding the prepare vote's write for the commit vote, and writing the
  next vote beside the ledger, would give 13 by calculation. Only a checkpoint signature before the ledger write gives 10, and
  that would give up signing only durable blocks. None was built.
- **Processor time has no dominant cause**, as [before](depot-cpu.md). A holder no longer reports a complete replica twice,
  which is one of its three writes and an estimated 1% of a period. Opening packs for each read is 2%, and scrubbing 4%.

## The forwarding delay keeps its minimum

The forwarding delay was half of the short timeout, so the longer timeout doubled its minimum too. An update that only
one validator knows waits for that delay twice if the leader does not react. Beside a leader with an fsync of 0.5 s,
it then took 508 ms, and `TestSlowDiskOutsideTheQuorumDelaysNoBlockByAnFsync` failed in 4 of about 60 runs. The delay
has its former value again.
