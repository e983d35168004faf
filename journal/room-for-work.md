# Starting only the work that a store has room for

## Problem

With seven stores on one core, [invitations](one-connection.md#overload-got-worse) had lowered the saved updates of an
overloaded round by a third, and the next light round lost up to a fifth. The suspect was the computation of tokens.

It took 2% of the stores' processor. The profile was flat: 36% in the kernel, 10% in the runtime's monitor threads, 11%
in handshakes, and no handler above 5%. The counters of the admission scheduler showed more than the profile:

| Finding | Evidence |
| --- | --- |
| Most transfers needed no invitation: each hedge of an upload, and all those of a unit that was away | 6 connections per unit. Of 1,000 units, all knew of the round after 0.8 s at the median, and 355 got the model. |
| Handshakes with a token precede downloads, so those hedges displaced them | One store started 250 such handshakes for 25 downloads in 7 s. |
| Invitations continued while uploads waited | 542 downloads for 210 saved updates |
| Key exchanges waited for idle time, so an overloaded store had no tokens for the next round either | Almost no invitation for whole rounds, and about 2,000 refused handshakes at one store |

## Decision

- **Every change of the depot waits for an invitation.** An upload needs a new one, because an earlier one says nothing
  about the present. It joins the end of the queue, so only a store without other units repeats work. That costs a
  hedge one round trip.
- **A backlog of uploads stops invitations, openings, patches and prefetches.** The threshold of 0.2 s is just below the
  hedge delay, and was not swept. A single queued upload no longer stops the prefetches.
- **A unit with an old view takes the seed from a notice**, and then waits like any other.
- **A unit that is still queued checks in.** A missed round would cost a comparison and a connection.
- **Key exchanges have their own share.** Cached secrets get their tokens at the opening.
- **Descriptors limit the invitations:** a quarter for early connections, half for transfers, and a rate of all of them
  per 2 s.
- **Requests and statuses carry a MAC and a sequence.** Without the sequence, a replayed confirmation would stall a unit
  as a rewritten one did. A repeated request must return the final status, or dropping the invitations would too. That is
  why queueing again is a kind of its own.

## What went wrong

The first version doubled the peak and made the collapse worse: the light round saved 26 to 58 of 250. At a deadline,
4,500 units asked three stores each. The reader of datagrams got one start per completion, about 1,200 datagrams a
second, so the answers were late. Each unit repeated its requests three times within a second, and then opened long
polls. Datagrams are cheap, but their timeouts had the same feedback as those of connections.

| Correction | Effect, from single runs and the counters |
| --- | --- |
| Timeouts that quadruple, a silence of three failover timeouts, a delay by the position in the queue, and 1,024 datagrams per start | The light round saved all 250 again. |
| No answer to an unknown token while the store derives those of cached secrets | Units that ask at an opening no longer open a long poll, as nearly all returning ones did. |
| No pushed invitation after the deadline | Those had taken up to 15% of the processor during the publication. |
| Patches wait for a backlog of uploads too | Downloads without a saved update fell from about 40% to between 10 and 20%. |
| 32 key exchanges per start instead of 8 | With 8, a slow store had not finished 5,000 after six rounds. |
| The check-in repeats, at other depots | Before, one run in three stayed in long polls and had a void round. None of seven had one afterwards. |

A share's weight means little while it has one waiting goroutine, which gets one start per completion. That caused three
of these.

## Results

Saved updates on 32 AMD EPYC cores, with the scenarios side by side. *Before* is 9d4e64b9. The sweep is `cpu-sweep.toml`
with the loads 250, 1,000, 2,000, 5,000, 5,000 and 250. Rounds that took two periods after a slow publication are left out.

| Sweep | Of 1,000 | Of 2,000 | Of 5,000 | Then of 250 |
| --- | --- | --- | --- | --- |
| Before; six runs | 467 to 751 | 378 to 509 | 281 to 599 | 177 to 249 |
| The first version; three runs | 1,000 | 541 to 948 | 184 to 444 | 26 to 58 |
| All but the repeated check-in; three runs | 775 to 1,000 | 487 to 1,226 | 56 to 692 | 9, 250, 250 |
| Final; two runs after the stolen time had ended | 1,000 | 851, 983 | 305 to 745 | 250, 250 |
| Final; four runs with much stolen time | 402 to 586 | 107 to 361 | 116 to 508 | 81, 236, 250, 250 |

That last series waited 1,734 s for the host's processors, against at most 38 s in the others. Its two halves are told
apart only by their order and their light rounds. **The peak rose by half or more, and the light round mostly recovers.
The rounds of 5,000 did not improve.**

| Scenario; one run each, with builds between the second correction and the last | Result |
| --- | --- |
| `capacity-cliff-16000` | Passes, with 1.0 to 1.3 connections per sampled unit |
| `outage-14500` | In two runs, every round saved the 70% of its sample that do not drop out. They were stopped before their checks. With the stolen time, three rounds were void. |
| The whole `cpu-sweep` | Fails: 596, 441 and 183 against a peak of 916, and then all 250. With the stolen time, that light round saved 24. |
| `jitter.toml`; two runs | Passes; the last receipt after 1.6 to 1.9 s with jitter and without |
| `descriptors.toml` on four cores | Passes, with 745 of 2,000 against a peak of 800. With the stolen time, two rounds were void. |
| The same on two cores, which the units share | 242 of 800, and then a void round |
| `link.toml` | 236 and 239 of 2,300 against a peak of 282, in 18.6 s against 19.9; then all |
| `disk.toml` | 50 and 38 of 800 against 72; then all. That is no better than before. |
| `memory.toml` | 433 of 2,500 against 571; then all |
| `cpu-short.toml` | 129 to 221 of 2,500 against 250; then 122 of 125. Before, a shortened one saved 46 to 133 in rounds of that length. |

## Bounds on the wait for an invitation

One unit and mock stores in virtual time, with a period of 300 s; one run each. *Before* is 9d4e64b9.

| Fault | Delay before | Without the bounds | With them |
| --- | --- | --- | --- |
| Two depots confirm forever, and the other five never answer a datagram | 0 | 11.2 s | 0 |
| The two stall downloads instead | 0.5 s | 11.3 s | 0.5 s |
| The two stall uploads instead | 1 s | 11.5 s | 2 s |
| One depot stalls an upload 5 s before the deadline, and the others invite nobody | 0.5 s | The update is lost. | 1.7 s |
| The same in a round of 10 s, where all datagrams are dropped from then on | 0.25 s | The update is lost. | 1.4 s |

- **An upload waits for at most a quarter of the time left.** Invitations follow all downloads, so busy stores may send
  none until the deadline. The fraction was not swept.
- **The long silence needs evidence of overload:** that store has answered before, or the latest answer of any store was
  slow. An answer of any store was not enough, because a hostile one can supply it. A short silence for all stores would
  restore the feedback above. A store that starts to drop datagrams therefore still costs each unit the long one once.

The sweeps were not repeated with these bounds.

Hostile stores authenticate false statuses with their own tokens. With two of them, 60 sampled units and a period of 20 s,
all updates of six rounds were saved in virtual time. The last receipt took 0.35 to 0.79 s with `endless_queue` (before:
0.36 to 1.28), 0.50 to 0.83 s with `forged_responses` too (0.55 to 1.28), and 0.75 to 1.00 s with `stall_late` (0.75 to 1.24).

## Returning units

Their summaries had the link's class of heads and receipts, which gets 3% beside a round. They waited there without a
timeout, each with a connection. A response over 8 KiB is now a background read, and a store refuses it after 0.5 s. The
unit then pauses without a connection.

| Storm at a thirtieth in virtual time, with a tenth of the fleet sampled; one run each | Without this change | With it |
| --- | --- | --- |
| The round before the storm, s | 19.4 | 17.8 |
| The round in the storm, s | 23.6 | 18.9 |
| Catch-up: p99, the last, s | 14.4, 26.0 | 24.1, 39.9 |

## What stands in the way

- **A unit that is never served still costs about 0.6 ms per round:** six datagrams for invitations and a notice, estimated
  from their 18% of a profile on a slower machine. A returning one adds a comparison and a connection. For 4,400 such units
  that is a third of the core. They would have to stay silent for whole rounds.
- **The best round has 9.9 s, and an overloaded one 7 to 8.5 s**, because the publication of a full round shares the core.
  That alone is 70 to 85%. On a slow disk, the 14 blobs that are under way at the deadline take the same 1.7 s.
- **Invitations have no feedback for a round trip.** A store whose units are slow to connect invites hundreds at once.
- **After a pause of 14 s, unsampled units use 25 to 35 KB.** With 7,000 units they opened 1.2 connections, mostly for a
  missed summary, so the bytes are not those of TLS. By the timers, half are padded datagrams that each repeats at three
  depots. With 14,500 the recovery outlasts their 15 s, and they open four.
