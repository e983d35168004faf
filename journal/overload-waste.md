# Where an overloaded store wastes admitted work

## Problem

After [room-for-work.md](room-for-work.md), rounds at ten times the capacity still saved 20 to 85% of the peak. The
profile was flat again. A log of each request of the units, with its connection and result, showed the causes.

## Causes and changes

The effects come from single runs of shortened `cpu-short.toml`, `descriptors.toml`, `disk.toml` and `link.toml` on a busy
machine, so only their counts are meaningful. Some builds had several changes, and each row names the counter of its own.

| Cause | Change | Effect |
| --- | --- | --- |
| On a saturated core, the pacer takes most downloads for excess ones. Each start permitted one admission, which invites four units. | One unit per admission while excess downloads wait | Expired downloads in the third round of 2,500: 101, then 20. The first such round still has hundreds. |
| Near the deadline, a quarter of the time left is nothing, so each waiting upload connected to every store. | It keeps waiting at a store that reports a queue beyond the deadline. | Connections for uploads: 223 to 237 per round, then 7 to 64 |
| A queued unit added a poll every 2 to 4 s, and lost the position of its oldest. | It keeps its f + 1 polls for the shortest reported delay. | Sockets for invitations per unit: 4.8, then 3.3 to 4.1 |
| After a change of the config, each unit fetched it with uninvited hedges. | Only the first request needs no invitation. | 3,109 connections for 1,200 units, then 1,622 |
| A unit that still lacked that config used the old period, did not check in, and slept for 25 s. | Its check-in follows the duration of its round. | Found in a whole `cpu-sweep` whose idle stores then saved 169 and 218 of 250 |
| A full listener accepts about 25 connections a second, but invited 128 units. | Invitations follow the rate of a throttled listener. | 954 instead of 741 of 2,000, with half the connections |
| A restart or a new sample size left the open round without tokens, and a unit asked for none before its first datagram. | A store computes them at the opening, and a unit presumes that datagrams work. | First round on a thin link: 190 instead of 128 of 460 |
| A lease of 50 ms let late units start ten seconds of disk work, after which the replica streams stalled. | A lease lasts as long as the disks need for the blob. | 55 complete uploads instead of 86, and 14 failed replicas instead of 153. The saved updates did not change. |

| Wrong guess | Result |
| --- | --- |
| Noise makes entry stores leave their usual holders, and 21 holder sets instead of 7 double the publication. | Without slow holders and with four times the lag for a duplicate, rounds had 14 to 19 sets and took as long to publish. Dropped. |
| The first round lacks tokens because its key exchanges start late. | They were for a sample of one unit: the harness raises the sample size at that opening. |

Not built: a window of unanswered invitations. Most invitations reach units that another depot has served, so it needs an
acknowledgement, and a window small enough for one core would limit a fleet on cellular links.

## Results

Saved updates in three alternating runs per build on 32 AMD EPYC cores, with six shortened scenarios side by side. Both
builds lack the check-in of the fifth row. The first run before waited 85 s for the host's processors, and the others at most 3 s.

| Scenario | Load | Before | After |
| --- | --- | --- | --- |
| `descriptors`, four cores | 800 | 630, 800, 800 | 800, 800, 800 |
| | 2,000 | 465, 691, 711 | 998, 1,005, 1,204 |
| `descriptors`, two cores | 400 | 227, 400, 400 | 392, 400, 400 |
| | 2,000 | 0, 0, 0 | 0, 0, 0 |
| | Then 100 | 0, 100, 56 | 100, 100, 100 |
| `link` | 460, in the first round | 116, 120, 137 | 189, 184, 200 |
| | 460 | 246, 205, 239 | 205, 225, 236 |
| | 2,300 | 242, 222, 246 | 227, 256, 251 |
| `disk` | 80 | 70, 72, 74 | 68, 68, 70 |
| | 800, twice | 53, 56, 55; 57, 56, 58 | 59, 56, 59; 58, 58, 57 |
| `cpu-short` | Peak | 454, 500, 357 | 500, 500, 500 |
| | 2,500, twice | 158, 291, 298; 200, 238, 343 | 281, 308, 409; 277, 277, 335 |
| `cpu-sweep` | Peak | 1,887, 1,263, 1,199 | 1,491, 1,626, 1,196 |
| | 5,000, twice | 827, 825, 958; 327, 646, 526 | 942, 1,158, 1,025; 408, 580, 504 |

After the change, each normal round that followed saved all updates. The disk's better ratio comes partly from a lower peak.
An earlier series with a part of the changes had 200 s of such waiting in half of its runs, and is void.

With that check-in, one whole `cpu-sweep` on eight cores of the busy machine saved 1,988 of 2,000, then 1,325 and 1,601 of
5,000, and then all of each 250. In one run each without it, `capacity-cliff-16000` and `jitter.toml` passed.

In virtual time with two hostile depots, the transfers of a reduced Default took 1.28 to 1.62 s before and 1.29 to 1.48 s
after, with means of 1.37 and 1.40 s in twelve rounds. Those of a reduced Storm took 18.7, 14.2 and 13.2 s, against 16.2,
14.1 and 14.3 s.

## What stands in the way

- **The peak borrows the publication of the round before.** A light round publishes early, so the first saturated round
  has 10 s. Each later one has 7.5 to 8.7 s: the sums take 1.2 to 2.2 s of the shared core, and the model files 1.5 to
  1.8 s of the slow disk. That caps the ratio at about 85% with a period of 10 s, before any waste.
- **Units that are never served** still send about nine datagrams per round, and each that has missed a round adds a
  comparison and a connection. The second round of 5,000 in `cpu-sweep` has that work for 3,000 new units. It improved only
  in that one run.
- **On one to four cores for everything, the simulated units starve too.** A store has room, invites at once, and gets
  connections that time out in the units. That is `descriptors` on two cores, `restart` on four and `stopped-pairs` on one.
- **After the pause of `outage.toml`,** 13,000 units compare depots with 225,000 datagrams. Those take a third of the core,
  13 points of it for 20,000 notices that miss the cache. The round saved 473 of 1,021 on four busy cores, and the next ones all.
