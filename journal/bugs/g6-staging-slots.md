# G6: unsigned requests blocked `replace-model`

**Found by** a model tester of overload.

**Symptom.** Two unsigned `PUT /v1/models` requests with slow bodies disabled staging at a store.

**Cause.** For the base or pending model, the store ignored every refusal of the proposal, including missing signatures. It held one of two
slots while it read the body.

**Fix.** The route always needs three signatures. Anyone can repeat a signed request, so the body holds no slot: it counts toward the
listener's memory limit, by address. Only a complete file with the right hash takes a slot.

**Test.** `TestStalledStagingRequestsBlockNoReplacement`, which is deterministic.

**Cost.** A committed proposal can restore its files only while three of its signers are still operators.
