# K214: after key rotations, a state directory with an archive failed every sync

**Found** by a model tester of audits. All depots rotated their keys while the directory was unused. `sync` and `audit --archive` then exited with 3.

**Cause.** The comparison with the archive's checkpoint precedes the storing of the new roster, so it asked the stores with their old keys pinned.

**Fix.** A proof verifies itself. The comparison asks without pinning, and also at the addresses in the rosters of both views.

**Test.** `TestViewsAreComparedAfterAllKeysAndAddressesHaveChanged`.

**Cost.** None.
