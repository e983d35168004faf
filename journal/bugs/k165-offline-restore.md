# K165: without a link, a damaged model was not restored from its local copy

**Found by** a model tester of the clients.

**Cause.** Only a round checked the model file, and an outage or the monthly limit suspends the rounds.

**Fix.** While a kept or pinned model has a copy, the unit checks the file at its start and each minute.

**Test.** `TestKeptModelIsRestoredFromItsCopyWithoutALink`.

**Cost.** Such a unit hashes its model once a minute.
