# O9: the first round on a thin link saves fewer updates (missed speed target)

**Found by** a model, in the [overload scenarios](../overload-scenarios.md#open-causes): about 170 of 230 updates in the first round of `overload/link.toml`.

**Cause.** A store needs one round to learn the windows of its link. Its pacing also needs 6 Mbit/s, which is below the required 10.

**Not changed.** Later rounds are not affected, and no promise says that a timely update is saved. It has no test of its own.
