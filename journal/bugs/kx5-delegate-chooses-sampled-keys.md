# KX5: in version 2, a delegate chooses keys that are sampled (open)

**Found by** a model, in the [review for version 3](../version-3-rules.md).

**Cause.** The seed of a round is known before the key of a swap becomes active.

**Why it stays.** Version 3 delays the key. Which blocks version 2 accepts never changes, and a validator that refused such a swap could not
tell a chosen key from a random one. `TestDelegateCannotChooseASampledKeyInVersion2` is expected to fail.
