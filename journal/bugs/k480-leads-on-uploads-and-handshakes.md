# K480: leads on uploads, idle units and handshakes (no bug)

**Found by** model testers of the overload and repair fixes. They had not reproduced these.

| Lead | Result |
| --- | --- |
| A hostile store may lie in the progress reports of an upload with many segments. | No bug. In 60 seeded runs in one process, two depots reported random counts with their own and with forged proofs. Each update was saved within 10 s and 16 further segments. `TestFalseProgressReportsOfTwoDepotsLoseNoUpdate` keeps 20 of them, and fails if proofs are not verified. |
| An idle unit whose every check-in is slow never compares depots. | Fixed with [K320](k320-comparisons-keep-stores-overloaded.md). |
| Under a retention, a full store has space for moments, so its sibling may record a round as complete. | Since [K260](k260-ready-without-blobs-of-a-sibling.md), the check depends on nobody's space. The second row of its table is this case. |
| `TestDeferrableHandshakesDelayNoOtherAndAreAllServed` was never seen to exceed its time limits. | Both can fail. If the server ignores the mark, the other handshake takes 4.02 s. With a pause of 2 ms in each marked one and one handshake slot, all take 4.82 s instead of at most 4.03 s. |
