# R5: the Go auditor followed no redirect to the files of a continuous archive

**Found** as a lead by a model reviewer of the code. A test confirmed exit code 3 for a host that redirects each existing file to its storage.

**Cause.** The reader sent its own requests below the layer that follows redirects.

**Fix.** It uses that layer, with its limits on the scheme and the count.

**Test.** `TestContinuousArchiveFollowsRedirectsOfItsFiles`.

**Cost.** None.
