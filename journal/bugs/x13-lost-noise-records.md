# X13: some units did not wait after losing their noise records

**Found by** a model reviewer of the promises. docs/units.md said that training waits for a week, but early units of the genesis and units of version 1 derived the values again.

**Cause and fix.** The code was wrong: see [KX2](kx2-lost-records.md), also for its tests and for the part that is open.
