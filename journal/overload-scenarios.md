# Overload in scenarios

Overload could only be reproduced with external scripts, which neither audited the rounds nor ran on several machines.

| Question | Options | Choice |
| --- | --- | --- |
| Load per round | Propose another sample size in each round, as the scripts did; or sample the largest load and keep a part of the fleet offline | Offline units. A proposal commits late exactly when the network is overloaded, so two builds would get different loads. The cost: check-ins scale with the load, where the scripts kept them at the maximum. |
| CPU | cgroup quota; affinity | Affinity through `taskset`. It needs no root, and Go derives `GOMAXPROCS` from it. |
| Disk | cgroup throttle; a filesystem wrapper | A wrapper that delays fsync, which also works on tmpfs. Each process has its own emulated disk, and reads are free. |
| Memory | cgroup limit; the daemon's soft limit | The soft limit, and a check of the peak resident size in place of a kill. |
| CPU per round | Interpolate the usage samples of every 2 s; sample separately | A separate sample every 200 ms, because the burst at an opening would leak into the previous round. |

With the transfers of 0.2.0, all stores on one core and disks of 1.5 MB/s, loads of 40, 160, 400, 40 and 40 saved
40, 1, 0, 0 and 0 updates, with 11 to 33 connections per unit. That is the collapse that the scripts showed.

## Results

One run per cell on 8-core virtual machines, not alternated; some runs shared a machine. A cell has the peak, the range of
the rounds at higher loads, and the share saved in the next normal round. *Hostile* adds two preferred depots with
`throttle` and `delay_proposals`. The new path includes 18f6194, which is not on main.

| Scenario | 0.2.0 | New path | 0.2.0, hostile | New path, hostile |
| --- | --- | --- | --- | --- |
| disk | 40; 0-7; 0% | 70; 33-53; 100% | 40; 0-5; 0% | 62; 30-47; 100% |
| disk-requests | 160; 45-92; 100% | 429 at the highest load; 100% | 159; 25-57; 100% | 400; 359; 100% |
| fsync-latency | 320 of 320; 100% | 127 of 320; 100% | 320 of 320; 100% | 99 of 160, 187 of 320; 100% |
| link | 230; 211-226; 100% | 229; 185-213; 100% | 191; 151-186; 100% | 175; 136-170; 100% |
| descriptors | 800; 286; 100% | 916 at the highest load; 100% | 800; 353; 100% | 800; 498; 100% |
| memory | 394; 0-181; 42% | 600; 111-292; 45% | 299 at the normal load; 0-238; 99.7% | 391; 159-229; 86% |
| memory, with 2cfd2ec | | 600; 341-438; 100% | | |
| cpu-short | 401; 0-308; 4% | 202; 0-182; 0% | | |
| cpu-short, with 2cfd2ec | | 315; 67-212; 100% | | |

Only disk-requests and healthy descriptors keep 85% of the higher peak. `cpu.toml` needs 27 GB and was not run. On both
commits, audits of link, memory and cpu-short outlast the retention of two rounds; with 2cfd2ec those of the last two pass.
On the new path, the blob probe also fails in link and in hostile memory.

`restart.toml`, new path only: the next round saves all 1,000 updates after a restart of 2 s and after a partition, but 241 and
267 after an outage of 16 s, in which each unit makes over 100 connection attempts. The scenario checks only the total, so it passes regardless.

## Options tried

| Change | Effect by itself | State |
| --- | --- | --- |
| Write the oldest offer first, and skip committed updates | Worst disk round 39 instead of 14. A later run on a shared machine had a void round. | On main |
| Windows down to one segment, whose target delay does not grow below 2 MiB | link: 185-229 instead of 174-193. Not measured at 1,000 Mbit/s. It may cause the loss in fsync-latency, which has no control run. | 18f6194 |
| Only the lower minimum of the window | disk: 38-43 instead of 36-48 | Dropped |
| Add the wait of the last acknowledgement for the disk to all delays of a holder | disk: 49 instead of 48 of 160, and 5-18 in the second round of 800 | Dropped |
| Batches down to 1/16 request, which grow by a tenth | The two rows above. Receipts take 0.6 s instead of 1.9 s. | 2cfd2ec |

## Open causes

- After an overloaded disk round, units sometimes need 9 s for their three denials while the processors are mostly idle, and
  miss the next round. It appeared only on the virtual machines, and the cause is unknown.
- Handshakes take a fifth of a saturated core, at 6 to 16 connections per unit. From reading the client: a dial outlives its
  request, so each timeout adds one, and the connections of answered polls close after 5 s.
