# X14: rounds during an upgrade of the depots

**Found by** a model reviewer of the promises. docs/governance.md said that rounds may stall until five depots run the new release; the changelog, that they are void.

**Cause and fix.** Both happen from release 0.2, which is [O8](bug-o8-upgrade-from-release-0.2.md). The page now says so, and that rounds continue from release 0.3.

**Test.** `TestExternalRollingUpgradeFromThirdRelease`.
