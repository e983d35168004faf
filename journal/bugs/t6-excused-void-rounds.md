# T6: two scenarios accepted a void outcome in every round

**Found by** a model, by reading the scenarios.

**Cause.** `mixed.toml` and `overlapping.toml` have faults beyond two depots up to their end. Promise 5 then permits void rounds, so `any` is right. But no round showed that the network recovers.

**Fix.** Each has two further rounds, which must aggregate beside the two Byzantine depots. All else is unchanged, and both pass.

The view timeout of `soak.toml` is no loosening: it had equalled the period, so one stopped leader cost a whole round by design. The scenario now accepts no void round.
