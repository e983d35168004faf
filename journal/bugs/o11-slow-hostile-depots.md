# O11: a slow hostile depot costs more time than a dead one (missed speed target)

**Found by** a model, in the [fault runs](../faults.md#open) and the [traces of transfers](../self-clocked-transfers.md#open).

**Cause.** Units choose their sources with timers, which cannot tell a thin link from a hostile depot. Two such depots cost two or three hedge delays per transfer.

**Not changed.** The delay is bounded, and no promise limits it further. `TestTwoHostileGroupsCostOneAttemptEach` checks the bound.
