# Metrics

**Problem.** The ledger recorded one figure per round, the median of masked losses. Nobody could see an accuracy, or compare the arms of an experiment in a small fleet. [training.md](../docs/training.md#metrics) has the result, and [protocol.md](../docs/protocol.md#3-close-the-round) the rules.

## Values in the envelope

| Option | Verdict |
| --- | --- |
| 16 bits within the range | No value can be out of range, and the mean is an integer sum. But a range must hold every honest value, so it is wide, and 0 to 1,000 has steps of 0.015. |
| Names beside the values | Up to 37 bytes per metric in every certificate |
| An array of `f32` | Makes `Envelope` incomparable in Go, which programs rely on |
| **A byte string with one `f32` per declared metric, and one NaN for none** | Built. 67 bytes for 16, and none for a task without metrics. |

A value outside its range is omitted at the unit, not clamped: clamping would hide a wrong range in a plausible figure, and the count shows an omission. Stores refuse such an envelope before its blob, so it reaches no block.

## Where the statistics are

The first plan put them into the summary. Every check-in datagram holds the summary, and had 34 bytes to spare.

| Option | Cost |
| --- | --- |
| In the summary | Up to 400 bytes without names, so a second datagram for every unit in every round |
| In the manifest only | No byte in a notice, but a reader downloads 230 KB per round at 2,000 units, and 3.8 MB at 30,000. A chart of 240 rounds would decode 240 manifests. |
| A proof of the manifest's end from a SHA-256 midstate | No byte either, but a new endpoint and a new kind of proof. Not built. |
| **An object with the declarations, which the manifest and the summary name by hash** | Built. 35 bytes in a notice, and one request of at most 1.2 KB per round for a reader. |

The manifest has no value of a single unit. The statistics are fixed at the cutoff, from the blocks, so an overdue task and a restart need only the hash.

| Notice in 200 rounds, bytes of 1,364 | Median | Maximum | Too large |
| --- | --- | --- | --- |
| One task with metrics | 1,198 | 1,369 | 1 |
| The same, with the markers that only tasks had | 1,139 | 1,305 | 0 |
| 16 tasks with metrics | 1,228 | 1,366 | 1 |

A notice that is too large continues in a second datagram.

## Masks

| Option | Verdict |
| --- | --- |
| The factors of the loss on the value, clamped to the range | Half of all accuracies would be clamped to 1, and a sign stays visible. The median of 1,400 would have a standard error of 11%, which is 0.086 at 0.8 (calculated). |
| Additive noise in proportion to the range | Swamps a value that is small in a wide range |
| One factor for all metrics and the loss | Cancels in a ratio, such as that of an absolute and a squared error, which tells the volume |
| **Independent factors on the odds within the range** | Built. The standard error is 0.017 at 0.8, and far from the maximum it equals the mask of the loss. |

The factor depends on the name and the range, because one factor under two ranges would give two equations for the value. It does not depend on the task, so an experiment draws no new one.
The ends of a range are fixed points. No relative mask can hide a flag, just as none hides a loss of zero.
The loss of raw data is not masked, but its metrics are: the ledger shows the declaration, and a reader cannot know which units have raw data.

The masks first were methods of the noise key in `privacy`. The public package `training` then linked Pebble, through the noise log, which a test forbids. They are now a package of their own.

## Sizes and time

| 30,000 updates with 16 metrics, a score and a count, and 16 depots | Size | Limit |
| --- | --- | --- |
| Certificate | 993 bytes | |
| Block of 2,048 certificates | 2,034,677 bytes | 2,097,152 for the entries. Longer certificates make shorter blocks. |
| Manifest | 3.8 MB, of which metrics are 36 bytes | 400 bytes per sampled unit at a reader |
| Statistics | 1,121 bytes | 2,048 at a reader |

`ComputeMetrics` takes 53 to 73 ms there, on a loaded machine, nearly all for 16 sorts. That is in the cutoff block. A radix sort would shorten it, and was not built, because such a round takes seconds.

`fedledger metrics` exported 474 rounds of 16 metrics in 0.3 s from a devnet, and 470 in 1.8 s through a proxy with a round trip of 50 ms, on 32 connections. The explorer's series of 135 such rounds has 437 KB, and takes 23 ms.

A task without metrics has the same encoded bytes as before. `go test ./internal/ledger/chain -run - -bench Tenfold/round -benchtime 20x` has 14,000 such updates per round. The commits ran alternately on an idle machine, four times each:

| Without metrics, ms | Before | After |
| --- | --- | --- |
| The blocks with updates | 60 to 71 | 58 to 65 |
| The cutoff | 25 to 28 | 27 to 30 |
| The opening | 33 | 32 to 33 |
| A whole iteration, which also builds the envelopes | 162 to 174 | 168 to 179 |

The median iteration takes 1.7% longer, with as many allocations. The likely cause is that an envelope has two more fields to test and copy.

## TensorBoard

An event file is 60 lines on `protowire`, which Prometheus already links. A second export into one directory would draw each step twice. Overwriting one file breaks a running TensorBoard, which keeps its offset, so each export writes a new file with `SessionLog.START`, TensorBoard's own mark of a restart. A test reads the files with its Python reader. Its server, version 2.20, also followed a live export beside two earlier files, with each step once.

## Flower

The adapter follows Flower's documentation, and was not run against Flower itself. `fit` returns no loss there, and most clients report their accuracy only from `evaluate`, so the adapter also evaluates the base model if either is missing. The base class has an `evaluate` that returns zero examples. Declaring that as the task `evaluate` would make every unit abstain, and block all releases, so a method from a module of Flower counts as absent.

## A bug that the tests found

The Python auditor could not read the largest float32 from a genesis file, because it compared the number with the next bit pattern, which is infinity. No earlier parameter could have that value.
