# T11: parallel tests in virtual time evicted each other's connections

**Found by** a run of CI.

**Symptom.** The tests of `store/repair` ended with `close of synctest channel from outside bubble`.

**Cause.** All listeners of a process share one descriptor budget. With more parallel clusters, their connections in memory reached it, and
one test closed a connection of another. `ulimit -n 4096` reproduces it.

**Fix.** A listener in memory has a budget of its own (`TestListenersInMemoryShareNoDescriptorBudget`). Real listeners are unchanged.
