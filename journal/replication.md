# Replication and admission

[pacer.md](pacer.md) replaces the rules of this entry for the number of transfers and for detecting congestion.

A unit uploads once, and five depots must hold the blob before it commits. Links bind, two depots may be hostile, and the devnet moves 3,500 tiny replicas per round on two cores.

Unless stated otherwise, figures are single runs of `fedledger-bench` with emulated links and a 20 ms round trip, on a shared 32-core machine at a load average of 70 to 470. They show directions, not ratios.

## Blob storage

A file per blob needs a create, an fsync, a rename and a directory fsync. `BenchmarkCommit`, 3,500 blobs of 1 KB, 32 writers on two cores, ext4 without a journal, alternating runs:

| Layout | Time per blob | CPU per run |
| --- | --- | --- |
| One file each, grouped directory fsync | 0.71 and 0.93 ms | 4.5 and 5.8 s |
| One pack per round, grouped fsync | 0.096 and 0.098 ms | 0.34 and 0.32 s |

I expected fsync to dominate. It was 10% of the profile, and file creation 73%. Blobs up to 4 KB therefore share a pack. Larger ones keep their own file, named by hash: deleting an uncommitted blob frees its space, and the same benchmark wrote 2 MB blobs at 1,040 MB/s.

The name or record holds unit, loss and hash, which determine the envelope. One durable write thus stores the blob and the rule "one envelope per round and unit", and no index needs recovery. Partial uploads resume while the process lives, but not after a restart: their bytes are not durable, and a hash mismatch would blame an honest unit.

## One request per replica

The first design had separate batches of attestations. An attestation now is the response to the `PUT` that carries the blob. It crosses the same link queue as any other connection would, and each attestation needs its own signature either way. Batches were not built or measured. `Expect: 100-continue` lets a peer that holds or refuses a blob answer before any byte is sent.

Each transfer has its own partial file, so a hostile depot that trickles a unit's envelope occupies only its own 128 slots.

## Choosing and replacing peers

The scheduler has no clock or I/O, and its tests run in virtual time.

- An entry store prefers its four successors, which balances ingress and gives 7 holder sets. It diverts to a depot that it expects to be twice as fast. The first version diverted on equal links, because the estimate of an idle link decays to zero; an idle link is now assumed to be no faster than the best preferred one. Saturated rounds still used all 21 sets. Their sums took 0.43 s at 1,000 Mbit/s and 1.9 s at 200 Mbit/s.
- A transfer is replaced after 400 ms, three times its estimate, or twice the duration of an attested transfer of the same blob, whichever is longest. Without the last term, congestion of the own link would cancel every transfer. A healthy full-size round had no hedge among 5,684 transfers.
- A store's window grows by one per valid attestation and halves on any failure. It is at most a third of all slots, so two stalled depots leave a third.
- Concurrency falls while transfers take over a second, which bounds the queue in front of votes: 24 transfers at 1,000 Mbit/s, about 9 at 200 Mbit/s.

With about 430 updates from units of 3 to 10 Mbit/s arriving over 30 s, and depots at 1,000 Mbit/s, a round had 7 holder sets. Last byte to receipt p99 was 0.64 s, and 1.51 s in the next round, in which two depots were killed at peak.

## A refusal belongs to a store

A refusal first excluded the whole depot for the rest of the job. After one failed probe, an offer could go to a sibling that held another envelope of the unit, and with five live depots the update was then never certified. A refusal now ends when another store of the depot becomes responsible. Offering to every sibling at once was not built: a hostile depot could delay a job once for each of its 16 stores.

With 56 copies of `TestUnitWithEnvelopesAtTwoSiblingsKeepsTheCommittedOne` on four cores, 4 of 300 runs met such a refusal before the change, and all 4 timed out. After it, 10 of 300 met one, and none failed.

## Admission

Counting only complete blobs admits a whole burst before the first one ends. Counting every running upload lets a few cellular units block a depot. So an upload counts with the fraction of a blob that it delivers within a horizon.

A fixed horizon of 1 s failed on thin links, where uploads that share the link look like slow units:

| Change | Scenario | Before | After |
| --- | --- | --- | --- |
| Count every upload in full while offers from three depots are slow | One depot at 100 Mbit/s among faster ones | Peak backlog 31 blobs | 12 blobs |
| Horizon from the measured replication rate | 200 updates, seven depots at 60 Mbit/s | Last byte to receipt p99 27 s | 13 s |

Neither shortened the transfer time.

## What limits the transfer time

The roofline counts egress, but every depot also receives 5/7 of all blobs, and its ingress idles while model downloads fill the egress. The measured time is close to the download phase plus the ingress time:

| Links | Updates | Downloads | Ingress | Transfer time |
| --- | --- | --- | --- | --- |
| 1,000 Mbit/s | 1,421 | 3.7 s | 18.3 s | 23.5 s |
| 200 Mbit/s | 209 | 2.7 s | 13.4 s | 17.3 s |
| 60 Mbit/s | 200 | 8.6 s | 42.9 s | 52.2 s |

Only overlapping the two phases removes the difference; [link-pacing.md](link-pacing.md) does that. With links of 100 to 1,000 Mbit/s and most units preferring a 200 Mbit/s depot, replication avoided the slow depots, but model downloads took 16 of 20 s.
