# K150: a unit that missed a hold or rollback installed the next release unchecked

**Found by** model developers of the overrides, as a recorded limit.

**Symptom.** A unit was offline from a hold, or from the release of an earlier round, until a later release. It installed that one although it was worse at its stop.

**Cause.** The state tells only the round of the latest override. The unit could not know whether operators had withdrawn its model, so it did not compare.

**Fix.** The unit reads the verified state at the end of that round, which names the model that operators chose. If that is its own, it compares. Otherwise it installs that model first, as an online unit has, and then compares.

**Tests.** `TestUnitThatMissedAHoldComparesTheNextRelease`, `TestUnitComparesTheNextReleaseWithTheModelOfAMissedOverride`, `TestUnavailableModelOfAMissedOverrideDoesNotBlockReleases`. `TestUnitThatWasOfflineDropsTheModelThatOperatorsWithdrew` expected the unchecked release, and now expects the operators' model.

**Cost.** Three small requests, and at most one more download. If the operators' model has expired or cannot run, no reference is left, and the release is installed unchecked. If it is unavailable, the unit keeps a possibly withdrawn model for up to 8 rounds first.
