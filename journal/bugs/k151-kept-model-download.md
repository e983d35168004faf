# K151: one failed download made a stop install a release that it had declined

**Found by** a model tester of the unit, by reading; the tests below reproduced it.

**Symptom.** A stop kept its model in place of a release, and the file and its backup were damaged. If the download of that model failed once, the stop installed the declined release. If `model_file` was a symbolic link, the unit deleted the link and left the damaged file.

**Cause.** `restoreKeptModel` took every error for a permanent loss, and removed the path without resolving it.

**Fix.** Only an expiry that the verified state shows is permanent. Other failures are repeated in each round, up to the limit for a postponed comparison. The unit deletes the target of a link.

**Tests.** `TestFailedDownloadOfAKeptModelInstallsNoDeclinedRelease`, `TestRemovalOfADamagedModelKeepsItsSymbolicLink`.

**Cost.** Meanwhile the stop has no model file, and its local model forecasts alone.
