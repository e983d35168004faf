# K266: `status --wait` never succeeded on a network that skips a number after each round

**Found by** a model tester of the core, with `min_round_duration` equal to the period. The verdict was `Healthy`.

**Cause.** The command required an aggregated last summary, and the last summary was that of the skipped numbers.

**Fix.** It uses the last round that opened, as the verdict and the bounds already did. All three share one function.

**Test.** `TestStatusWaitsForTheLastRoundThatOpened` fails without the fix. No cost.
