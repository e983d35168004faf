# M11 and K17: `simulate` depended on `--jobs` through the module `random`

**Found by** a model tester of the connectors (a script that seeds only torch), and a model tester of the clients (one that draws once).

**Symptom.** The same `--seed` gave a loss of 0.954 with one job and 1.251 with two.

**Cause.** `random` does not record whether it was seeded. The adapter guessed so from the other generators and from any change of its state, and then restored the accidental state of each process.

**Fix.** The state decides. A freshly seeded Mersenne Twister reveals its short key when its initialization is inverted. Otherwise the script has seeded it if its state does not follow from that at the import of the adapter. Patching `random.seed` would miss earlier calls and `from random import seed`.

**Test.** `test_random_gets_the_seed_of_the_request_unless_the_script_has_seeded_it`.

**Cost.** A script counts as seeded if it draws over 2.5 million words before `run_trainer`, and as unseeded if it seeds and draws before it imports the adapter.
