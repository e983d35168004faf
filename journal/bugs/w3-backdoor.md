# W3: compromised units can have a backdoor released

**Found by** model developers of the tuned attacks. **Open.**

**Trigger.** `peak-backdoor` by a tenth to a fifth of the units. Its trigger imitates a rush hour. It controls the released model, and 3.2% of the guarded predictions.

**Cause.** Scores come from honest readings, which lack the trigger, so the release rule cannot see it. The guard limits the shared model, but not to zero.

**What was tried.** All of these were run in the `attacks` study.

| Attempt | Result |
| --- | --- |
| [Scaling the shared model's share by leverage, and limiting the inputs](../adaptive-attacks.md#backdoors-through-the-guards-clamp) | Adopted. Unusual triggers fell from 2.6% to 0.3%, but a rush hour has no unusual leverage. |
| [Four clamps](../adaptive-attacks.md#a-backdoor-with-an-ordinary-trigger), down to 0.35 of the local error | With a trigger of level 2.4, the narrowest still gives 17%, against 9% without attack |
| A clamp of zero | The local model alone, whose loss is 1.090 against 1.048; it gives up the shared one |

[The limit now holds for a whole forecast](u6-guard-compounds.md).

**Why no rule of the ledger can refuse it.** The ledger sees updates and scores. A model with the backdoor has the same scores as one without, because the honest readings lack the trigger. Its updates are those of honest stops at which such a rush hour really is followed by the target. A rule that excludes them also excludes those stops, and so any minority with a pattern of its own.

**Test.** `TestNoBackdoorIsReleased` is expected to fail.
