# K504: removing `pinned_round` installed a release without a comparison

**Found by** a model tester of the clients. A stop was pinned to round 0. After the pin was removed, it installed a release with 16 times the loss.

**Cause.** `refreshModel` could decline a release only if the record of the installed model matched the configuration, and a record with `pinned` does not.

**Fix.** Without a pin, the record loses that mark first, and all rules for an installed model apply. Protocol version 1 has no comparison, and is unchanged.

A model tester of that fix found that the model then had no usable copy until the release was declined. The unit now makes one with the change of the record. That tester also found that a pin which was set during a hold made the stop decline the held release. A held release now replaces the model at once, as before. Extending that to all releases from before the last override brought the first bug back, and was undone.

**Tests.** `TestReleaseIsComparedWithAModelWhosePinWasRemoved`, `TestModelWhosePinWasRemovedIsRestoredFromItsCopy`, `TestHeldReleaseReplacesAModelThatWasPinnedDuringTheHold`, `TestReleaseAfterAnEndedHoldIsComparedWithAModelWhosePinWasRemoved`

**Cost.** A stop can keep the formerly pinned model. A hold overrides that.

## Two leads of the same tester

- A change of `exact_model` does not replace a model that the stop keeps in place of a release. The other form of that model may have expired, and the release was declined. The manual now says so; the code is unchanged.
- A unit exits at its start if the program of `trainer_command` is missing. That is the intended error for a wrong configuration, and the service manager starts it again.
