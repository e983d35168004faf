# Stragglers

This revises the rule for a slow source of [transfers.md](transfers.md) and [self-clocked-transfers.md](self-clocked-transfers.md).

## Problem

In Reference, one unit often finished 11 to 17 s after all others while the links were idle. In Storm, the last unit
received its download from a hostile depot for 41 s.

## Reproduction

`transfersim` had no slow honest depot, so it could not show this. It now stalls each store for 15% of the time, in
pauses of 0.1 to 2 s, and has an *adaptive* depot, which reads the unit's state and sends each segment just before the
unit would ask elsewhere. Tails then reached 43 s. The traces showed three causes.

1. **Hostile depots lowered the demands on each other.** Every activation after the second divided the assumed rate of
   the link by four, and doubled the allowed silence. Honest depots have queues and hostile ones grant at once, so the
   two took turns until a unit on a link of 8 MB/s accepted 31 KB/s and 18 s of silence. I had expected three slow
   measurements to be the usual cause.
2. **Silent turns established a rate.** On a link of 0.1 Mbit/s, abandoned responses delay the next one. The last two
   turns then gave 2 to 3 KB/s, so a depot at 5 KB/s kept both transfers, and a quarter of the units lost their round.
3. **An accepted rate was final.** A depot just above 1 MB/s kept a download of any size, and a wrong known rate lasted
   for all later rounds.

## Rules

All are in `flow.Race`, which serves both directions. A probe is an ordinary takeover at the same segment.

| Rule | Content |
| --- | --- |
| Honest count | Only the activations of all but the f most frequent sources lower the demands. A takeover from a timely source does not count. |
| Probe | A timely source is probed after four leads and the time of 2 MiB on the link, if as much remains. |
| Silent bounds | Until f other sources have delivered bytes, the upper bounds of all silent turns count, not only the last f. |
| Confirmation | Until then, a slow source is also probed after two segments. |
| Silent backoff | Before the first byte on an unknown link, silent active sources delay further requests as waiting ones do. |
| Growing rate | A known slow rate doubles with 16 MiB of large transfers without a comparison. |

## Each rule alone

Virtual seconds in `transfersim` at a period of 300 s. No unit has a history, so the bytes are those of a first round.
The *tail* is from the 99th percentile of the receipts to the last. Extra KB are per unit, beyond its two transfers.

Half of Reference (1,000 units, 500 Mbit/s) with stalls, six seeds. The single probe rule still had two leads.

| Mean / worst tail; extra KB | Adaptive | 90% fast, then 1 KB/s | Two dead |
| --- | --- | --- | --- |
| Before | 8.2 / 26.2; 178 | 5.0 / 12.2; 331 | 0.1 / 0.2; 43 |
| Honest count, without its second sentence | 2.8 / 9.8; 184 | 0.5 / 1.3; 336 | 0.1 / 0.2; 43 |
| Probe | 8.4 / 38.4; 223 | 7.8 / 16.8; 324 | 0.3 / 1.1; 61 |
| **All rules** | **0.7 / 1.1; 182** | **0.5 / 1.2; 320** | **0.1 / 0.1; 47** |

Without stalls, withheld last bytes took that round from 33.0 to 26.1 s in the mean. With seven healthy depots and full
links, it took 19.6 s before and 19.5 s after, and 55 and 63 extra KB.

Probes pay for large files. 30 units with 8 MB each way beside adaptive depots took 21.9 s before, the same with the
honest count, 5.1 s with probes, and 6.2 s with all rules. On full links they cost such a unit 107 KB, or 0.7%.

140 units on 0.1 to 0.15 Mbit/s with 1 MB each way, three seeds:

| | Updates lost of 420 beside depots at 5 KB/s | Extra KB beside dead ones | Transfer time there |
| --- | --- | --- | --- |
| Before | 111 | 157 | 210 |
| Silent bounds | 0 | 157 | 210 |
| Silent backoff | 37 | 98 | 205 |
| Probe and confirmation | 0 | 353 | 226 |
| **All rules** | **0** | **234** | **221** |

Confirmation stays despite its cost. A fast unit whose honest depots stalled twice sees the same as these units, and needed 69 s
for 2 MB without the rules, against at most 10 s with them (`TestFastUnitLeavesHostileSources`). The cost occurs once per process.

Over 300 transfers at two wasted segments per change, units on 0.1 and 1 Mbit/s waste at most 0.1% more with 58 or 220 KB.
With 2 MB, the growing rate costs them 1.3 and 1.6%. A rate is now kept from a transfer of one segment instead of 64 KiB,
because a prefetched unit's download is smaller than that, and it would compare depots in every round.

| Tried | Why it failed |
| --- | --- |
| Probes after two leads | Full honest links caused them: 138 instead of 49 extra KB in a healthy round. |
| A source that was late once cannot cancel the waiting requests | No gain. |
| No reference rate until f others have delivered | Slow units wasted 763 KB, and lost updates beside adaptive depots. |
| The lead is the larger of its base and its backoff, not their product | Thin depot links wasted 615 instead of 497 KB. |
| Probes every 512 KiB in a unit's first transfers, or only in its first upload | Units on 0.5 to 4 Mbit/s wasted 216 or 149 KB more of 4 MB, and waited 4.4 instead of 0.9 s at p99. |
| The growing rate for small transfers | They end before three sources have lowered it again: 5% of the bytes. |

## Real processes with CUBIC

`reference-reduced.toml` with 400 units and one round of 50 s, under `fedledger-bench emulate --link-mbits 100 --loss 0.001`:
CUBIC, an MTU of 1,500 bytes and 20 ms. All runs had four cores of a machine with a load of 60 to 110, and did not
strictly alternate. Three of the later runs also have other changes, such as invitations. Every run saved all updates, and the
limit was 27.7 to 28.7 s.

| | Before | After |
| --- | --- | --- |
| Round time, s | 40.3, 39.6, 36.7 | 43.7, 34.1, 34.9, 33.8 |
| From 90% of the receipts to the last, s | 7.0, 6.5, 2.3 | 9.1, 0.5, 0.5, 0.5 |
| MB per saved update | 4.62, 4.58, 4.59 | 4.44, not recorded, 4.74, 4.62 |

The run of 43.7 s had the highest load, and was the only one with a warm-up round. Its last unit sent for 11 s, the time of a
whole upload at a throttling depot, and got its receipt there. It was not traced. Probably three depots had been slow during its
download, and the upload inherited that rate. Earlier probes in a first upload would end that, at the cost in the table above.
Two runs with them took 33.8 and 35.7 s.

The same workload in `wholesystem`, with 0.1% loss and a period of 100 s, strands no unit with either build: 40.7 and 40.4 s beside
`throttle`, and 32.6 and 32.1 s beside `throttle_barely` and `stall_last`.

## A tentative rate

After a download of 220 KB at which three depots gave 30 KB/s, two throttling depots held an upload of 2 MB for 67 s. A
rate that has halved, or that a transfer below 1 MiB has first shown, is now *tentative*: the next transfer of at least
1 MiB applies the confirmation rule once more. That upload takes 4.5 s. Over 300 transfers, slow links waste at most 1.8%.

| Tried | Why it failed |
| --- | --- |
| Every new rate is tentative | A cellular unit's first upload repeats the comparison of its download. It waited 6.0 s at p99 instead of under 2 s, and the slowest links wasted 511 instead of 234 KB. |
| Small transfers confirm too | They end after one probe, so the rate stays tentative: 30% waste with 220 KB at 0.1 Mbit/s. |

## Open

- A unit that has measured three slow depots probes no transfer below 4 MiB, unless it has seen a burst.
- The emulated round is at best 1.2 times its limit. 90% of the units need 31 to 34 s with either build, so the rest is not the tail's.
- A depot that behaves until the last second can keep a transfer of 2 MB at the sufficient rates, for 2 s down and 3 s up.
  Probing that soon is the variant with two leads.
- A wrong known rate of a unit with small transfers lasts until it starts at an honest depot.
- Reference and Storm at full size have not been measured with these rules.

## One way to ask several depots

`hedge.Quorum` replaces the goroutines, timers and counts of heads, attestations, check-ins, reports, broadcasts, the
ledger sync, repair's queries and the sums of siblings. It saved about 20 lines: most of each copy was policy, which remains as
callbacks. Long polls and `hedge.Run` stay apart, because they repeat their requests.

## Check-ins without datagrams

A firewall that drops UDP looks like paused stores, which must get no connections from the whole fleet for at least
14 s. So no rule can be prompt for every unit. One that the revealed seed would sample now falls back within 5 s, and any
other after 17.5 s, where both took 25 s before the first connection.

Units with only TLS postpone their comparisons again, by the rule of release 0.4.0. Plain requests through the proxy's
tunnel would spare the handshakes, but not behind a firewall or proxy that insists on TLS.
