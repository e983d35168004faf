# X3: what the noise covers

**Found by** a model reviewer of the promises. docs/privacy.md called all that a unit publishes differentially private, whatever the trainer. The noise covers neither gaps, reports of a stuck sensor nor `raw_data`.

**Cause and fix.** The sentence was wider than the mechanism. It now names updates, losses and scores that derive from the noisy series, and the page lists what remains inferable.

**Test.** None, because only text changed. No cost.
