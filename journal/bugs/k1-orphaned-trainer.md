# K1: an old trainer's result was signed as a later round's update

**Found by** a model tester of clients.

**Symptom.** After SIGKILL of the unit, a trainer behind a wrapper script survived, and overwrote the result of the restarted unit's request.

**Cause.** The kernel kills only the direct child of a dead process, and every request used the same paths.

**Fix.** Each unit process uses a new directory under `trainer/`. Once it holds the data directory's lock, it kills the processes whose environment names a request there, and deletes their files. A process that it cannot find writes to a directory that is gone.

**Test.** `TestUnitEndsTheTrainerThatAKilledUnitLeft`.

**Cost.** A trainer must take its paths from the request, as the contract says.
