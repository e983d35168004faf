# X4: what `submit --wait` waits for

**Found by** a model reviewer of the promises. The help said that every change is in force when the next round opens. A swap activates three rounds later, and an upgrade waits for five validators.

**Cause and fix.** The help now names both exceptions.

**Test.** None, because only text changed. No cost.
