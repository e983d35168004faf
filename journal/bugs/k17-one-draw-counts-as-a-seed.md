# K17: one draw from `random` made `simulate` unrepeatable

**Found by** a model tester of the clients, in 2 of 2 runs.

**Symptom.** With a script that draws once from `random` without seeding it, the loss was 1.03 with `--jobs 1` and 1.82 with `--jobs 2`.

**Cause.** The adapter took any change of the generator's state for a seed, and restored each process's own accidental state for every request.

**Fix.** A state that follows from the one at the import of the adapter counts as unseeded, and gets the seed of the request. [M11](m11-python-random.md) was the other condition of the same line.

**Test.** `test_random_gets_the_seed_of_the_request_unless_the_script_has_seeded_it`, which fails without the fix.

**Cost.** That of M11.
