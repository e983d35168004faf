# K30: one state directory passed two archives with conflicting logs

**Found** by a model tester of the fix of the state directory for several archives. The daily checks of two growing sites exited with 0, although one archived a fork. 0.3.0 exited with 1.

**Cause.** The comparison with another copy ignored every error except a conflict with evidence. An archive rarely has the header that evidence needs, so its invalid consistency proof was ignored.

**Fix.** An invalid proof fails the audit, and the depots are asked for the evidence. The comparison now precedes the storing of the checkpoint (`client.Options.CheckView`), so a fork leaves no trace in the directory.

**Test.** `TestForkedCopyFailsWithoutTheHeaderForEvidence`.

**Cost.** None.
