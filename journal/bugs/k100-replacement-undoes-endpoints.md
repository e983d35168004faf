# K100: `replace-depot` undid an `endpoints` change

**Found by** a model that read the fix of K40; reproduced in the tests below.

**Symptom.** A store that a depot added while its key rotation was being signed left the roster again. One that it added after
the commit, in the same round, left it when the round ended. Every command reported success.

**Cause.** A replacement carries all endpoints, and an `endpoints` proposal does not change a pending replacement.

**Fix.** If a replacement keeps the operator key, its file records the endpoints that it overwrites, and `show` and `submit`
refuse it after a change that it lacks. With another key they only list the addresses that it removes: otherwise a stolen key
could prevent its own replacement. An `endpoints` proposal for a depot with a pending replacement is refused, unless it
expires with the round. That exception lets a round end that needs the old depot at a new address.

Applying the change to the replacement would give a new server the addresses of the old one. From version 4, the ledger
[repeats these checks](k240-waiting-proposals-undo-each-other.md).

**The other proposals.** `parameters` and `replace-model` are merged with their base, or compared in version 1. `retention`,
`delegate` and `encoding` carry only what their author names. `enroll` can restore a unit that was swapped meanwhile; a refusal
would let a delegate invalidate it, so `show` and `submit` now name that unit.

**Tests.** `TestDepotReplacementDoesNotUndoAnEndpointsChange`, `TestEndpointsChangeThatAReplacementWouldDropIsRefused`,
`TestEnrollmentNamesAUnitThatWasRevokedSinceItsCreation`. **Cost.** Such a rotation must be signed again.
