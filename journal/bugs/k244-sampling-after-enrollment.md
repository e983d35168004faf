# K244: a unit seemed to be sampled in the round after its enrollment (no bug)

**Found by** a model tester, once, in a network that samples all units.

The chain samples a unit that is enrolled in round 2 from round 4, as the manual says. In round 3 its score can already be below the threshold, so it downloads the model before the depots refuse it; [the protocol](../../docs/protocol.md#a-round) states that cost. A proposal in the block that opens a round also counts for the round before. The tester's run was not repeated.

**Test.** `TestKeyChosenForItsScoreCannotEnterAnnouncedSample`.
