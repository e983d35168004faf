# O2: overloaded memory or disks save under 85% of the peak (open)

**Found by** a model, in the [overload scenarios](../overload-scenarios.md), which have the earlier attempts.

## Memory

The stores of `overload/memory.toml` also share one core, and fail [as in O1](o1-saturated-processor.md). Letting units without a current view
[yield](o7-returning-units-fail.md) made it worse, because all of them are sampled here.

| One run each, on four to seven cores of a busy machine | Of 1,200 | Of 2,500 | Then of 300 |
| --- | --- | --- | --- |
| Before, two runs | 782; 887 | 555; 558 | 300; 300 |
| Marked handshakes are refused after 2 s in the queue; with tracing | 505 | 509 | 184 |
| The same with shorter pauses, without tracing | 557 | 354 | 254 |
| Marked handshakes only wait behind the others. Kept. | 740 | 402 | 300 |

Later runs on three to five cores showed no regression at the highest load. The older build saved 687, the kept one 817 and 569, and later ones with the same
timeouts 1,234 and 379. The load of the host decides more than the build. In the worst of those runs, the next round saved 266 of 300.

## Disk

`overload/disk.toml` saves 73 of 80, and then 54 to 58 at every higher load. The next normal round saves all, so nothing outlasts the overload.

The model files of a round take 1.8 s of the same disk, and must be durable before the next round opens. After a round with slack they are written early, so the first
saturated round has 10 s, and every later one 8.2 s. That is 82% at best, and the check requires 85%. Only a slower first round or models that are not durable would pass, so neither was built.

**Tests.** The cases `memory` and `disk` of `TestOpenBugOverload` are expected to fail.
