# X15: readers of release 0.1 and new validator keys

**Found by** a model reviewer of the promises. docs/governance.md said that units and auditors follow each change, but readers of 0.1.0 cannot follow a change of validator keys.

**Cause and fix.** Released binaries cannot change, and later ones follow it. The page now names the exception.

**Test.** None, because only text changed. No cost.
