# T7: six loosened tests that were kept (no bug)

**Found by** a model, in the [list of restored tests](../restored-tests.md). A model that wrote none of the changes read them again.

| Change | Verdict |
| --- | --- |
| The simulation supplies a lost parent block | It hid a real stall, which is [fixed](s3-lost-parent-block.md) and has its own test. The simulation has no stores, and now stands in for what they do. |
| The flood test pins the capacity | It checks the weights of the shares to 5%, which needs a known capacity. `controller_test.go` checks the estimate. |
| The poisoning test's stop has no readings | Stricter: the stop's own comparison cannot hide a poisoned release. |
| The release test disables two limits | They would stop the attack before the rule under test. `TestExternalDefaultDefensesReleaseNoPoisonedModel` has them on. |
| Property tests have one seed | They check 2,000 inputs instead of 100, and a failure repeats. `-rapid.seed 0` explores. |
| `corrupt_blobs` waits after a wipe | Only the injection waits, until there is a blob to corrupt. No check waits. |
