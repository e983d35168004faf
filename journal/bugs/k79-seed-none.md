# K79: `simulate` depended on `--jobs` after `random.seed(None)`

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** The loss was 0.81 with one job and 1.03 with two.

**Cause.** Every state that did not follow from that at the import counted as seeded.

**Fix.** A freshly initialized state is seeded only if it has a short key.

**Test.** `test_random_gets_the_seed_of_the_request_unless_the_script_has_seeded_it`.

**Cost.** None. A script that also draws after `random.seed(None)` is [K163](k163-numpy-seed-none.md).
