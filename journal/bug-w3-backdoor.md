# W3: compromised units can have a backdoor released

**Found by** model developers of the tuned attacks. **Open.**

**Trigger.** `peak-backdoor` by a tenth to a fifth of the units. Its trigger imitates a rush hour. It controls the released model, and 3.2% of the guarded predictions.

**Cause.** Scores come from honest readings, which lack the trigger, so the release rule cannot see it. The guard limits the shared model, but not to zero.

**What was tried.** [The tuned attacks](adaptive-attacks.md#a-backdoor-with-an-ordinary-trigger) measure four clamps, after scaling by leverage and limits on the inputs. None keeps the success below 1%, because a trigger can be chosen after which the honest forecast nearly meets the target. A clamp of zero is the local model alone, which gives up the shared one. No new attempt was made, but [the limit now holds for a whole forecast](bug-u6-guard-compounds.md).

**Test.** `TestNoBackdoorIsReleased` is expected to fail.
