# X11: the name of a network cannot change

**Found by** a model reviewer of the promises. docs/governance.md said that a proposal can change everything in the genesis file. No action changes `name`.

**Cause and fix.** The name is only a label, so the page now excepts it.

**Test.** None, because only text changed. No cost.
