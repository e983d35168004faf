# Advance notice of the sample

## Problem

Every unit held a long poll, because it learned of its sample only when the round opened. Each opening
therefore sent 20,000 heads before and beside the 2,000 downloads, a store held 2,860 connections, or 40,000
at the growth target, and a depot that withheld the opening cost its units a failover timeout each.
A fleet could not afford three polls per unit.

## When the sample is fixed

Only the last was built; the others are arguments.

| Option | Verdict |
| --- | --- |
| Announce the revealed seed once it is final | It is final only when the first depot of the order has proposed, and never while that one is down |
| Freeze it in the middle of the round | Check-ins work only in the second half, and the seed has half as many blocks |
| The seed revealed in round r is announced by the opening of r + 1, for r + 2 | Any head of a round is enough, and only opening blocks change a sample |

An announcement names no round number, so it survives void, abandoned and skipped rounds.

**The unit set** is the registry at the announcement. With only a threshold, keys chosen for their score
could enlarge a sample beyond the limit of the sums. A revoked unit gets no substitute, who would have no
notice. A new `sample_size` applies at once, with the same seed, because `min_updates` changes with it.

## The unit

- **Check-ins fall between 0.5 and 0.8 periods.** That is after the transfers of a short round, and after the latest
  opening that the default `min_round_duration` permits. So the same offset works after any stall, and an outage
  does not collect the fleet's connections. Before, it collected three per unit.
- **A second clock** times them. The usual one is set back by the old head of a stalled network. An idle head
  is also up to 5 s old, which is most of a short period, so a unit waits for one opening after each start.
- **A sampled unit keeps one poll** from its check-in, and so starts at once after an abandoned round. It adds two
  before the deadline. The losers finish instead of being cancelled, which would close their connections.
- **No model prefetch.** Fetching the current copy early would leave a one-round patch for the opening. By calculation,
  that lowers the roofline by 0.4 s and raises a unit's data by a fifth, beyond its target.

## Gains

Each row is one run on the machines of [figures-before-0.3.md](figures-before-0.3.md#limited-links). Other work on transfers went on
meanwhile, so only the two figures of one row are comparable.

| Change | Scenario | Before | After |
| --- | --- | --- | --- |
| Advance notice; the second run also has a warm-up round | `compact`, round time | 6.2, 5.1, 5.4 s | 5.1, 4.6, 4.7 s |
| | Most descriptors of a store | 4,574 | 2,946 |
| Opening queue, with a burst of 1,280 and a backlog of 256; no buffer for a waiting patch; other work on the CPU cost of stores | `tenfold-7-stores`, one round | 51.8 s, 1,605 MB | 40.4 s, 1,113 MB |
| A burst of 240 and a backlog of 40, and nothing else | `compact` with a period of 14 s, transfer time of five rounds | 3.7 to 4.0 s | 3.0 to 3.3 s |
| | Their publication time | 0.3 to 0.5 s | 0.4 to 0.7 s |
| Samples are drawn when their seed is revealed | One opening block for 200,000 units, on a busy machine | 90 to 104 ms | 1.5 ms |

**The opening queue.** Notice alone was not enough for the growth target. All 20,000 sampled units asked for the model at once,
and then at up to five depots. A store held 15,000 requests in 980 MB, and its link was half idle for 12 s. Now a store answers
the signed polls in the order of the scores, while few writes wait for its link. I had expected that to matter only for large samples,
but a queue below the hedge delay also removes most hedges of an ordinary round: 7 requests per saved update instead of 9.

| Alternative, not built | Why |
| --- | --- |
| Each unit delays itself by its rank | It needs the capacity of the depots. A constant is wrong for most networks, and a hostile depot's hint could delay its units. |
| Refuse the excess downloads | They return as retries and handshakes |
| Park the downloads as well | Saves the memory, but not the burst of heads, signatures and hedges |

A hostile depot can answer its polls at once, which restores the old burst for most units. With two throttling depots
that did so, three rounds took 5.2 to 5.5 s, against 4.8 to 5.5 s for two that kept the order; the builds also differed in other changes.

**What failed.** The first run with 200,000 units saved 5,125 updates. The simulated units had inherited a view without its
configuration, so all fetched that at the opening, and their hedges exhausted the load machines. The queue's first version never
released a poll that arrived just as it emptied.

## What it gives an attacker

| Attack | Before | After |
| --- | --- | --- |
| Two depots withhold seeds to keep one unit out; samples in 700 rounds, of 175 expected (`TestUnitTargetedByTwoDepots…`) | 126 | 145; the bound is unchanged, and the standard deviation is 10 |
| They choose seeds for 2,000 compromised units; mean in a sample, of 200 expected (Monte Carlo, best of three and of two seeds in two rounds of seven) | 202.6 | The same |
| A key chosen for its score | Its first sample | The same |
| The sample is public before its opening, for | Up to one period | Up to two |
| Two depots withhold the opening from a unit that prefers them | Two failover timeouts, 10 s | No delay |
| They hide a round from a check-in | | One comparison of three depots |
| A flood of connections evicts a sampled unit's poll | Possible | The poll is signed, and protected |

The longer horizon matters only to someone who can cut off chosen units, and needs between one and two periods to do so.
Depots see a unit's key one round earlier than before, when it signs its poll.

The costs: a check-in needs a handshake, which a short period did not need before; a new unit waits one round
longer; and after a shorter period or a larger sample, units are late for up to one old period.
