# O5: a timely unit missed its round beside two throttling depots (missed speed target)

**Found by** a model, in 20 rounds of 40 s with two hostile depots: one of about 28,000 units.

**Cause,** inferred and not logged. If an honest depot is slow for a moment, three slow measurements make the unit take its own link for slow.

**Not changed.** [One more comparison](../self-clocked-transfers.md#a-unit-that-settles-for-a-throttling-depot) was built, and raised the wasted bytes of a cellular unit by half. No promise says that a timely update is saved, and nothing that was confirmed is lost. There is no test, because the simulation does not show it.
