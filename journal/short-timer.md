# The short timer, and what a hostile validator can draw

## Problem

A round needs three blocks without delay: the last updates, the cutoff and the model. Two consecutive
leaders that behave until one is due held it for two view timeouts, 2 s, and the target for a whole round is 5 s.

## Options

Only the last was built at first; the others are arguments.

| Option | Verdict |
| --- | --- |
| Skip leaders that were slow before | Useless against one that behaves until it matters, and three hostile or unlucky opinions could keep an honest validator from revealing its seed |
| Three leaders propose at once | Validators must still wait for the best-ranked proposal, or split their votes. The timer returns. |
| A cutoff block without a proposer, which everyone prepares at the deadline | Removes that wait, but changes the voting rules and the header, and helps neither the updates nor the model |
| Aggregate during the wait for the cutoff | The attacker moves to the model block |
| A view timeout of 100 ms | Wrong for thin links, bursts and distant depots, and it also sets the heartbeat and the accepted block times |
| A second timer that follows the measured commit latency | Chosen |

So the wait is not removed. With two faulty leaders, a deterministic protocol needs three attempts in the worst case;
the choice is what an attempt costs. The timer only adds timeout votes, which the exhaustive model already
permits at any time.

## Details that an attack decided

- **The latency is measured from the proposal**, not from the time that the block was due. A store can hand an entry
  to some validators early, and so controls the latter. The median of seven ignores two hostile leaders.
- **A forwarded update ends the leader's batch.** Otherwise a store that omits the leader gets it skipped, since the
  batch interval is longer than the timer. A hostile validator can therefore end batches early. That costs at most one block per update.
- **The timeout doubles every two views.** Short views 1 and 2 followed by full ones were the first idea. One honest clock
  that is ahead then lets two hostile votes spend the short views on honest leaders.
- **Seed proofs.** A validator whose messages take longer than the timer never proposes while entries are pending.
  With the exemption removed, the simulation shows a round that closes without its seed. An exemption for the whole
  round would give a hostile leader the view timeout again, so it covers the third quarter: after the
  burst of a short round, and before the deadline.
- **A missing block is requested from three signers.** A checkpoint needs all five honest validators when two withhold,
  and each hostile signer cost the one without the block 250 ms.

## Result

In the simulation, with a view timeout of 160 ms and delays of 1 to 5 ms, two leaders delay their proposals by 1 to 320 ms and withhold
commit votes. The slowest block took 363 ms before and 93 ms after. Seeds 1,000 to 10,999 pass.

False timeouts could have hurt bursts. In three alternating runs of `BenchmarkSubmitToCommit` on eight cores, 1,400 entries took
443 to 511 ms before and 444 to 451 ms after, and 14,000 took 3.9 to 4.6 s and 3.6 to 4.4 s. These networks are new, so
the timer was active only from their fifth block.

## Leaders that missed a turn

Traces of a compact round reversed the first verdict above in part. A burst takes several rotations, and the pending
entries lengthen the timer, so two leaders that always delay stopped all receipts for 1.2 s in each rotation, and for up to 3 s.
Hundreds of units then asked further depots for theirs. Such leaders are now skipped until the third quarter of the round, which keeps
the seed rule. The proposers in the headers decide, so no opinions are exchanged. A leader can still behave in that quarter and
miss one turn per round, or always propose just before the timer ends; [hostile-round.md](hostile-round.md) has the cost.

The first version skipped them in every view. The counts are not stored, so restarted validators skip different leaders, and
beside two that withhold their votes, one timeout vote prevents a commit. No schedule within the fault model was found that
excludes all five honest leaders, but nothing ruled one out. The rule therefore ends after the first seven views of a height.

## Traffic

A peer that asked for block 1 again and again got 2 MB/s, and a feed had no limit at all. A lower rate would slow
an honest catch-up, and a validator does not know its link. What separates the two is repetition: a requester that catches up
needs each block once. So the first copy of a recent block is free, and the rest gets 8 KiB/s after 4 MiB. Two hostile depots
with three budgets each sustain 48 KiB/s, 1.3% of 30 Mbit/s.

Not covered by that figure: the bursts, and one pass over the last 16,384 blocks after each start of the honest
validator, at 2 MiB/s per hostile validator or store. A wiped validator that is too close to the head for a snapshot
repeats blocks, and has 24 MiB from its six peers before it slows.
