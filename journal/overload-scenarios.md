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
