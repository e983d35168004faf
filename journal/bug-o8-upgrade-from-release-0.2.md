# O8: rounds are void while three or four depots run release 0.2 (open)

**Found by** a model, in the upgrade test of release 0.3.

**Symptom.** With three depots upgraded, a round is void with no update. It ends once five run the same release.

**Cause.** Not established. No fix was tried. An upgrade from 0.3.0 has no such phase: `TestExternalRollingUpgradeFromThirdRelease`.

`TestOpenBugRoundsAggregateDuringAnUpgradeFromSecondRelease` is expected to fail.
