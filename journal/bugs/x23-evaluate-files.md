# X23: `evaluate` reads several stops from one file

**Found by** a model reviewer of the promises. Its help said "one per stop", unlike docs/sensors.md.

**Cause and fix.** The help was outdated, and now says "one stop or several".

**Test.** None, because only text changed. No cost.
