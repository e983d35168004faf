# The history checker

**Problem.** The auditor and the scenario's own checks call the same `chain` and `aggregate` code as the daemons, so a wrong rule passes them. Nothing compared what one client saw over time, or what a store served before and after a fault.

## Design

The checker was written from the promises, `docs/protocol.md` and `docs/model-formats.md`, and committed before its author read any Go code of the product. Its first run, against a devnet, recomputed five models with no violation. The scenario wiring, the unit tests and one fix (below) came afterwards.

| Question | Choice | Rejected |
| --- | --- | --- |
| How much of the chain to reimplement | The round rules, and [later](bugs/t10-coverage-gaps.md) the seeds and the signers of proposals. Units, keys and parameters come from the signed state objects. | A full replay of governance: much more code, for rules that no promise names. |
| How to date a commit | It lies between a lower bound (the offers of its updates, or its time less the allowed skew) and the first time that anyone held its checkpoint. | The block time alone. A block can be proposed during a stall and committed after it. |
| How to test "two liars and two down" | Every honest holder must serve the blob at the end. | Stopping pairs of depots, which `faults/stopped-pairs.toml` already does. |
| How to expose a client that goes backward | A reader that restarts with one store at a time. | The fleet alone: it compares three depots and never restarts. |
| How to test the rules | One valid record from the product's test ledger, edited once per check. | A second ledger builder in the tests, or a binary fixture. |
| How to lose unsynced writes in a real process | A wrapper remembers each file's synced size and the unsynced names, and undoes the rest before it exits. | An in-memory filesystem, which kill, wipe and restore could not share. |

Bodies are stored once per file by hash. A full-size run of two rounds wrote 20 MB, and its whole report took 4.7 s.

## Seeded bugs

All 14 were detected, in both of two runs (2.5 and 3 min on a busy 32-core machine). In the simulation, these many of 600 seeds failed: a vote without its record 600, a commit vote after a timeout vote 531, a cutoff by local clock 234, a quorum of four 30, no abstention 7.

Only the history checker found the wrong divisor, the cutoff by the parent's time, the ignored `min_updates`, the deleted blobs and both client bugs. The audit of the same build passed.

## Runs

| Runs | Faults | Checked | Promise violations |
| --- | --- | --- | --- |
| 25 generated timelines (seeds 100 to 124) of 8 rounds, with 300 units, 12 compromised ones, and one or two stores per depot. `scenarios/faults/mixed.toml` is seed 122. | 13 with two Byzantine depots, 12 with a wipe and a restore. In all, 53 power losses and 86 kills, restarts, pauses or partitions of up to seven depots, and 25 clock offsets. | 32,999 receipts, 6,650 closings, 114,239 heads, 161,697 replicas, 196 models | 0 |
| 150 rounds of 1 s, 30 units | A random fault every second round, none Byzantine | 3,002 receipts, 150 models | 0 |
| 2 full-size rounds | `byzantine-full.toml`, and a power loss of all depots | 2,777 receipts, 73,308 heads, 113 replicas | 0 |

## Findings

- **Unit.** It gave up its round if no depot accepted a connection during the model download. A power loss of one second left 82 and 83 of 150 updates saved in two runs. It now retries until the deadline: 150 of 150.
- **Timeline.** With overlapping faults, the end of one restarted a node that another held down, and the node was then started twice (seed 101).
- **Observer.** It retried the audit of lost content until the run timed out, which would have left no report.
- **Checker.** It required a base model one round longer than retention does. This was found by reading; the final probe would have waited for the next round.
- **Not explained.** In the full-size run, one unit got its receipt 26 s after the commit. The power loss fell in that interval.

## Gaps in the docs

`docs/protocol.md` now states each of these:

- whether block 0, its objects and the state of every block are served;
- which files are "the model files of a round" for retention;
- that a `closed` head does not prove an update's absence;
- that a store's head may go backward, and a receipt's checkpoint may be older than the reader's.
