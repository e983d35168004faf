# X17: not every unit installs a forced or held release

**Found by** a model reviewer of the promises. docs/releases.md said so. A unit can decline a forced release without a hold, pin a round, or keep a model because it cannot run the new one.

**Cause and fix.** The page summarized the usual case. It now names all three, and that only a hold skips the comparison.

**Test.** None, because only text changed. No cost.
