# K7, K16, R19: a saved update was logged as not saved, and got no receipt

**Found by** a model tester of clients, from a lead.

**Symptom.** A unit that reached its mirror but no depot overwrote `pending.bin` in its next sampled round. A damaged `pending.bin` likewise cost the receipt of a saved update.

**Cause.** That file was the only record of an unknown outcome, and an unknown outcome was logged as a failure. Resending it also held up the next round for 20 s.

**Fix.** `unit.json` lists the rounds without a known outcome. Between rounds the unit asks for them with `client.WaitForOutcome`, which needs no update, and logs a result only when it has one. A refusal as a duplicate fetches the receipt of the earlier update.

**Tests.** `TestUpdateWithUnknownOutcomeGetsItsReceiptAfterLaterRounds`, `TestDamagedPendingUpdateStillGetsItsReceipt`.

**Cost.** The unit keeps at most 256 such rounds, and gives one up after 2,016 rounds.
