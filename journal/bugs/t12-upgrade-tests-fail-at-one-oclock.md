# T12: the upgrade tests of release 0.2.0 failed between 01:00 and 02:00

**Found** by a CI run in that hour. The units of 0.2.0 saved no update, before any upgrade.

**Cause.** The devnet of that release then writes a sensor file whose rows run from 01:00 to midnight, and its own units refuse that as ambiguous. A released program cannot be changed.

**Fix.** The test removes such a first row before it starts the old units. Its checks and limits are unchanged.

**Test.** `TestExternalUpgradeFromSecondRelease` and `TestExternalRollingUpgradeFromSecondRelease`, in that hour.
