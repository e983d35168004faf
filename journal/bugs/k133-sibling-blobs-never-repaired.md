# K133: blobs that a sibling took for a full store were never repaired

**Found by** the model tester of the fix of [K126](k126-added-store-does-not-restore-uploads.md), which caused it. With seven full stores, rebuilding their siblings one at a time lost 6 of 48 saved updates.

**Cause.** Uploads passed over a full store, and repair did not. The sibling ignored a blob for which it was not responsible, and the responsible store had no space for it.

**Fix.** The store that would get the upload also answers for the blob. It asks the full sibling for each one that it lacks itself, fetches those that are missing there too, and is not ready before that.
Copying all blobs of the full store needs no questions, but would use up the space that was just added. A sibling that has not answered its first probe counts as full.

**Test.** `TestRebuiltStoreFetchesExactlyTheBlobsThatItsFullSiblingLacks` fails without the fix.

**Cost.** While a sibling is full, each check or scrubbing of a round sends it one `HEAD` per blob that only it should have. A store that is rebuilt while its full sibling is down is ready without
those blobs, as it is without the sibling's others, and `status` shows that sibling as unreachable. It checks those rounds again when the sibling returns.

[K260](k260-ready-without-blobs-of-a-sibling.md) replaced this mechanism.
