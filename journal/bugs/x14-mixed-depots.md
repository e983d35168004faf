# X14: rounds during an upgrade of the depots

**Found by** a model reviewer of the promises. docs/governance.md said that rounds may stall until five depots run the new release; the changelog, that they are void.

**Cause and fix.** Both happened from release 0.2, until [O8](o8-upgrade-from-release-0.2.md) was fixed. The page now says that rounds continue from that release.

**Test.** `TestExternalRollingUpgradeFromThirdRelease`.
