# Several tasks in one round

**Problem.** A network trained one model. An operator with a second model, or an experiment, needed a second committee, registry and ledger, and nothing kept two networks from sampling one unit in the same round. [The protocol](../docs/protocol.md#tasks) has the rules that resulted.

## State

| Option | Verdict |
| --- | --- |
| One chain per task | Multiplies blocks, signatures and check-ins by 16, and disjoint samples need a shared seed anyway |
| A table of all tasks in the state, `default` included | The state is part of each check-in, and 16 rounds do not fit a datagram. Every rule would also need a second form for versions 1 to 4. |
| **`default` keeps its fields, and each other task is an object of the same type, `State`** | Built. A network without tasks has the bytes of version 4. Each rule runs once per task on a view that has the types it had before. |

The cost is one irregularity: the `round` of the state is both that of the network and that of `default`. While they differ, `default_round` holds the latter.
A task's later settings, such as a server optimizer, are extension fields of its `Config` or `State`.

## Samples

| Option | Verdict |
| --- | --- |
| One hash per unit and task | 16 times the 155 ms of [one draw](background-sample.md) |
| One score for all tasks, and a threshold for each | Biased. A task with a list or a fraction takes the low scores of its units, so a later task under-samples exactly those. |
| **One hash per unit, from which task i derives `a + i * b`, and a 31-bit limit per task** | Built. A unit needs 6 bytes per task to know its task. A tie at the limit leaves a sample one unit short. |

Tasks draw from the narrowest set to the widest, so that the capacity of each can be checked when it is proposed.
A fraction is a range of the first two bytes of the key, which no seed, enrollment or other task changes. Whoever generates a key can therefore choose its arm of an experiment, once.

## The first round of a task

A unit outside the announced sample checks in after 50% to 80% of the round. When an added or resumed task drew at once, its units therefore started late: with a 6 s period, two of three saved their update after 3.1 and 3.9 s instead of 0.1 s, and with a PyTorch trainer and 10 s, none of three did. The new draw also displaced announced units of the other tasks.

| Option | Result |
| --- | --- |
| The task is idle in a round that follows one in which it was not active | Chosen. Adding or resuming a task changes no announced sample. It costs one round, also where a late start would have sufficed. |
| Units wait for the opening if they see a pending task | Not built. It misses a proposal that commits after their check-in, and every unit would fetch the governance object. |

The tasks of a scenario are therefore idle in its first round. A second setup round failed: units that had seen it open waited for its long deadline, and missed the first round of the default task.

## A task that keeps aggregating

After the aggregation timeout, the next round opens without the task. It still draws, and its units stay without work: otherwise the announced samples of the other tasks would depend on when a certificate arrives.
The timeout is a time at which no entry arrives, so the proposer needs a timer for it. Without the timer, the simulation opened the round after 5.0 s instead of 300 ms.

## Check-ins

A notice has room for 1,364 bytes. The figures are from 200 rounds of 90 blocks, with the test in `internal/ledger/notice`.

| Notice, bytes | Median | Maximum | Too large |
| --- | --- | --- | --- |
| One task | 1,161 | 1,337 | 0 |
| 16 tasks, first design | 1,278 | 1,413 | 32 |
| `default` drawn by a limit too, and a marker for one hash that two proofs share | 1,225 | 1,361 to 1,366 | at the limit |
| A marker in both proofs | 1,193 | 1,330 | 0 |

**Wrong guess.** The first test passed the first design with a maximum of 1,313 bytes. Its hashes repeated from round to round and compressed. With distinct hashes, two tasks already reached 1,372.
Notices with the tallies of real scoring were not measured with 16 tasks.

## Time

`go test ./internal/ledger/chain -run - -bench OfAMillion -benchtime 10x`, with 30,000 units per sample, on an idle machine. The commits ran alternately, three times each.

| A million units, ms | Before | One task | 16 tasks |
| --- | --- | --- | --- |
| Draw, in the background | 154 to 173 | 151 to 160 | 338 to 355 |
| The block that closes a void round and opens the next | 5.1 to 6.7 | 4.5 to 5.8 | 65 to 67 |

With 16 tasks, that block mostly encodes 16 manifests, and the block that reveals the seed takes 0.4 ms.

**A regression with one task.** A manifest names its task in an extension, and so became a type with its own CBOR methods. The library then validated and copied its megabytes again, in each direction. `Encode` and `Decode` now call these methods directly.
The figures are from `-bench Tenfold/round -benchtime 30x`, which has 14,000 updates per round. Each pair of columns ran alternately, three and four times.

| One task, ms | Before tasks | First version | Before tasks | Now |
| --- | --- | --- | --- | --- |
| The blocks with updates | 56 to 67 | 66 to 92 | 63 to 69 | 61 to 70 |
| The cutoff | 26 | 38 to 42 | 27 to 32 | 26 to 28 |
| The opening | 31 to 32 | 37 to 39 | 33 to 34 | 34 |
| A restart after 30 rounds | 1,223 to 1,473 | 1,571 to 1,791 | 1,204 to 1,371 | 1,200 to 1,214 |

The fix does not touch the updates or the opening, so part of the difference in the first pair was noise.
The figures for 16 tasks precede the fix. The round time of a running network with 16 tasks was not measured here.
