# X1: the help overstated what a lower `--write-quorum` loses

**Found by** a model reviewer of the promises. The help said that two hostile depots can lose an update below 5; docs/guarantees.md, that it survives two Byzantine holders.

**Cause and fix.** The help left out the depots that are down. It now names two hostile depots and two that are down.

**Test.** None, because only text changed. No cost.
