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
