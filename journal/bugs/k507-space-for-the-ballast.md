# K507: the changelog understated the space for the upgrade

**Found by** a model tester of the operator's tools. Stores of 0.3.0 with 560 MiB free were all `disk_full` after the upgrade, for which the changelog asked 128 MiB.

**Cause.** A misdescription. The ballast takes 64 MiB, and uploads stop at the reserve of 512 MiB. A store that close to its reserve is full after about five minutes at full size anyway.

**Fix.** The changelog asks for 128 MiB beyond the reserve, and the manual for a network without a `DiskFilling` alert. The code is unchanged: a store that skipped its ballast could not recover from the full disk that it is about to have.
