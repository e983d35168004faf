# W5: a unit kept the wrong frozen tensors after a rollback

**Found by** the developers of the model files, by reasoning; the test below reproduced it.

**Symptom.** With a schema from before release 0.3, a replacement that changed frozen values by less than the 8-bit copy resolves, and a rollback across it, the trainer kept getting the replacement's values.

**Cause.** The cached values were named by the rounded values and the last replacement, which a rollback does not change. All models before that replacement also shared one name.

**Fix.** `frozenchanges.go` follows the verified replacements, rollbacks and returns, and names the cache by the last of them before the model. A model from before the unit's first look is named by its own hash. Downloading the model again after every proposal was rejected, because swaps are frequent.

**Test.** `TestRollbackRestoresFrozenValuesThatTheCopyDoesNotResolve`.

**Cost.** Only with such a schema, and after a replacement or in protocol version 1: a unit reads the blocks that hold proposals, and downloads the model once more after the upgrade and after each rollback or return.

**A return that an offline unit never sees.** A forced release can come from the other side of such a rollback, so a return to it changes the frozen values, and the state forgets that return. The unit now remembers whether the released model was forced. If it then misses rounds that could hide a return, it discards what it knew about earlier models. Reading all missed summaries instead would cost more than the model after a few weeks. `TestMissedReturnToAForcedReleaseRestoresItsFrozenValues` shows it. It costs one more download after a forced release and after the upgrade.
