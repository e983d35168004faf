# The validator's fsyncs outside its loop

## Problem

With two depots down, every quorum needs each remaining validator. If one of those had an fsync of 0.5 s, a light round took 13 to 18 s instead of 0.65 s, and 69 s with an fsync of 2 s.

The loop ran a step, waited for its writes, and only then sent anything. A block cost five serial fsyncs: an append and its [confirmation](bugs/kl1-forgotten-vote.md) for each of two votes, and the ledger. Heartbeats waited too, so the slow validator counted as a third stale one, and nobody skipped the two stopped leaders.

## The limit

A validator must have its prepare vote on disk before its peers can vote to commit, and the block before it signs the checkpoint. With the confirmation, that is three fsyncs in sequence. Its commit vote can hide among them, because it has the four other prepare votes long before they have its own. A round waits for at least four blocks: the opening, the updates, the cutoff and the model. The limit at 0.5 s is therefore 6 s.

## Options

| Option | Assessment |
| --- | --- |
| Send only heartbeats from another goroutine | Ends the staleness, and leaves five fsyncs. A validator with a dead disk would look alive forever. Not built. |
| One writer, with group commit | The commit vote is signed milliseconds after the prepare vote's write has begun, so it still gets two fsyncs of its own. Five, computed. |
| One writer whose fsync both appends and confirms | Four, computed: the block arrives just after the last confirmation has begun. |
| **The same, and a second writer for the ledger** | Three. Chosen. |
| No confirmation | Two, but damage to the last append would again look like an interrupted write. |

`engine.WriteQueue` is the order of these writes as a pure state machine, which the daemon and the seeded simulation both run. It holds back consensus messages, restart responses, publication and the status. The engine stops stepping once 16 steps are queued or the disk has released none for 5 s, so a hanging disk still makes its validator stale.

## Each change

`TestSlowDiskBesideTwoStoppedValidatorsCostsFewFsyncsPerBlock` runs five real validators in virtual time, without network delay. The figures are the median and the worst of 21 updates, from submission to checkpoint, and include up to 125 ms of forwarding.

| fsync | Before | With the queue | Also with timers that follow the latency |
| --- | --- | --- | --- |
| 0.1 s | 0.63, 0.83 s | 0.43, 0.63 s | The same |
| 0.5 s | 2.63, 3.63 s | 2.00, 2.63 s | The same |
| 2 s | A wait exceeded a minute | 10.1, 16.1 s | 8.0, 10.1 s; in 12 of 40 runs, 12 s |

A trace of the writes shows three fsyncs for an ordinary block, four when the slow validator leads, and five after the two stopped leaders, whose skip needs a timeout vote.

The timers needed two changes. A doubled view timer was kept, but doubled only after three failed views at one height, so a timer that failed every few blocks never grew. It is now at least three median latencies. And the oldest accepted block time ignored that timer, so a slow leader's proposal was refused as too old.

## On real processes

Three alternating runs of each commit on 32 AMD EPYC cores with tmpfs. `scenarios/compact/slow-validator.toml` had four cores and two rounds. `scenarios/targets/default.toml` had the others, and a period of 12 s. All runs saved every update without a violation.

| | Before | After |
| --- | --- | --- |
| Slow validator: worst round of each run, s | 14.2, 15.4, 16.2 | 10.4, 9.5, 9.5 |
| Its publication, all rounds, s | 4.1 to 8.4 | 3.1 to 4.1 |
| Its period: depot CPU, s; MB | 8.4 to 10.7; 33 to 39 | 8.8 to 9.7; 33 to 38 |
| Default, two hostile: worst round of each run, s | 2.8, 2.2, 3.0 | 2.0, 2.2, 2.3 |
| Its period: depot CPU, s; MB | 43 to 60; 1,149 to 1,160 | 43 to 57; 1,147 to 1,172 |

Default's ranges overlap, so it shows no cost, and no gain either.

**The limit of 6 s is missed by 3.5 s.** Publication is at its two blocks, 3.1 s, unless a leader is skipped or slow. The transfer takes 5.3 to 6.4 s instead of 3. The receipts' p99 is 3.2 to 4.1 s, which is two blocks, so the first batch probably closes after 150 ms with a part of the updates. A batch interval that follows the commit latency could save that block; it was not tried.

## Wrong guesses

- The test first allowed five fsyncs in the worst case, and failed in one run of six at 2 s. I suspected the stop after 5 s without a released step, but counting from the last finished write changed nothing. A trace showed a proposal that arrived just after the confirmation of a timeout certificate had begun. A write in progress can always cost one more fsync, so the bound is six; the old loop needs seven.
- I expected three fsyncs at the median. Two of five leaders are the slow one or follow the stopped ones, and back-to-back blocks also wait for a write in progress.
- A worst case of 289 ms with all seven running looked like a cost of the slow disk. It is the same before and after: the test gives each update to one validator, and the others learn of it only after two heartbeat intervals.
- A new invariant in the simulation, that no signing record is ahead of its ledger, stopped a seeded bug before it could fork the chain, and so hid what that mutation test shows. The queue's own property test checks that order instead.

3,000 seeds pass, and find the seven seeded bugs. The model of the vote log now lets writes, fsyncs and sends come in any order: 18,199 states without a violation, and its three seeded bugs are found.

## A check of the daemon itself

The seeded simulation runs the queue but not the loop or the files, and in whole networks in virtual time an fsync takes no time. `TestRandomPowerLossesDuringSlowWrites` therefore runs real validators with fsyncs of up to 0.6 s, power losses, lost ledgers and vote logs, and a key change. It compares each sent vote with the vote log that a power loss would leave. 500 seeds passed. It fails if consensus messages bypass the queue, if a step counts as durable when it is queued, or if a write reports its end first. It does not check the confirming fsync.
