# K213: commands answered from full stores beside current ones

**Found** by a model tester of the operator's tools. Every depot had added a store, and the first stores were full. `model get` wrote a withdrawn model, `proposal list` omitted a proposal, `audit` passed 18 of 33 rounds, and `status` reported a stall.

**Cause.** A sync took the largest head of three depots, one store each. That excludes two hostile depots, but any number of honest stores may be full, cut off or catching up.

**Fix.** If that head is more than 10 s old by the local clock, a client that is no unit asks every other store of its roster at once. A [second tester](k219-frozen-stores-remainder.md) found two remainders.

**Test.** `TestFrozenStoresDoNotHideCurrentOnesFromAReader`.

**Cost.** With an old head, a command sends one request per store, and waits up to 10 s for silent ones. So does every sync of a reader whose clock is more than 10 s off. One whose clock was never set does not search.
