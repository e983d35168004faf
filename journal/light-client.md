# Light client: failover without trusting any one depot

Two choices changed later: a check-in takes [one request](single-machine.md#check-ins-sums-and-download-slots), and the first depot of a slow unit gets [all the time left](receipt-latency.md#slow-units-near-the-deadline).

## Problem

Two depots may lie, stall or stay silent, and a unit on a 0.1 Mbit/s link cannot tell a slow depot from its own link. It has no wall clock. The budgets are 10 KB for an unsampled round, and 64 KB and 8 requests for a catch-up over 150 rounds. Options without a number below were rejected by reasoning, not built.

## How many depots to ask

| Option | Cost | Verdict |
| --- | --- | --- |
| Three heads every round | Three handshakes and heads, about 8 KB by estimate, and three times the requests at the stores | No room in the budget |
| One long poll | 3.1 KB and 3 requests | A hostile depot holds the unit forever |
| One long poll, another after each timeout once the round is overdue | The same while depots are honest | Chosen |

"Overdue" needs a clock. The client keeps the largest value of block time minus monotonic arrival time. That is a lower bound of the network's time, so a delayed head cannot lower it. A restart loses the estimate, so the first sync compares three depots, as does a sync after missed rounds: 45.7 KB and 7 requests for 150 rounds, with three different heads.

The source of the largest head must prove that it extends the stored checkpoint and the other heads. If it does not, its head is dropped. No other source is known to have that log, so none can be blamed.

### A returning client

The first rule compared depots when a head skipped rounds. That trusted the head: retired keys can sign just the next round, with any time, and a client stored such a head after asking one of four sources. Comparing in every round was rejected above. The client now compares when its own clock shows an absence: after a restart, or one round's duration past the deadline of its view. A forward step of the wall clock counts as absence, because the monotonic clock stops during a suspend; a false alarm costs one comparison. Receipts follow the same rule. A normal check-in still takes one request. The cost is that a restarted client with fewer than three reachable depots waits.

## What counts as evidence

An invalid consistency proof shows only that one store lied. Evidence needs a valid proof of the opposite. The inclusion proof of the last leaf of the smaller size, in the larger log, yields the root of that prefix from its left siblings, so the existing header endpoint is enough. A rewritten history that is shorter has no such proof, but is caught when its block time is not earlier than the stored one. Only keys that signed both checkpoints are named. A test checks all 171 pairs of sizes up to 18, honest and forked.

## Slow transfers

A stall timeout alone is defeated by one byte per second, and a fixed minimum rate is wrong for either cellular or datacenter links. A transfer is cancelled when its projected duration exceeds a third of the time left. The limits double from the third timeout of an operation, because at most two depots are hostile.

That alone lost updates on honest networks, because an upload starts again at each depot. Two additions, each measured once on a loaded machine, in the same commit but on different scenarios:

| Scenario | Addition | Before | After |
| --- | --- | --- | --- |
| 100 units at 0.09 to 0.3 Mbit/s, 200,000 parameters, 50 s round | The first depot gets up to twice the budget if the last transfer was that slow, and the third may be as slow as the faster of the first two | 86 saved, 49 failovers | 100 saved, 9 failovers |
| 200 units, 2,000,000 parameters, depots at 60 Mbit/s, 60 s round | Once three depots report overload, a completed upload gets up to four timeouts before a second copy | 189 saved, at most 7.4 MB a unit | 200 saved, at most 6.1 MB a unit |

In the second scenario the stores admitted so much that the median receipt took 18 s, so some units still sent two copies.

A download resumes across depots, so a hash mismatch may have several authors. Then nobody is accused, and each source continues only its own bytes.

## Ending an upload

A head with the round closed does not prove absence: a hostile store can serve it for a saved update. The client fetches the manifest, which only late units pay for. Beyond receipt and closing, three depots with the same chain-level refusal also end an upload, since one is honest; otherwise a revoked unit would learn nothing until the deadline.

## What went wrong

- A failover timeout of a fifth of the period made short rounds worse on two saturated cores: 587 updates produced 1,067 certificates. An upload now waits up to a third of the time left. The validators began to skip duplicates at the same time, so the gain of this change alone is not measured.
- A catch-up storm on a loaded machine needed up to 11 requests instead of 7. Heads were linked after each batch, and the head that replaced a timed-out one was the largest, so every consistency proof was fetched again. They are now linked after the last batch, and a failed depot costs one request. With 5,000 units and a 10,000-parameter model, at a load average above 100 on 32 cores, the worst unit needed 9 requests and 7.4 s; with 1,000 units, 7 requests and 2.1 s.
- The stall timeout did not cover an error body sent byte by byte. It now has a total timeout.
- A block range was read whole before verification, so an endless response could cost 550 MB. Blocks are now verified as they arrive.
- The power loss test found the installed model and its record out of step. The record is now cleared before the model is replaced.

## The model on the unit

Fetching the float32 model after each training would raise a sampled round from 4 MB to 12 MB. The unit installs the decoded 8-bit copy that it has already verified. `exact_model = true` is the switch for those who need the ledger's hash.

## The simulator

Simulated units run the real client, with their own connections. A profile of the default devnet shows about 1.5 ms of CPU per unit and round, with training at 11% and no dominant cost. They share their first view, verified checkpoint signatures, one decoded model and a pool of random chunks. A random blob is one unique chunk and a window of the pool, so 2,000 updates of 2 MB need under 4 MB. The bound limits values to about ±75 at 2,000,000 parameters, which is 7.2 bits of entropy per byte.
