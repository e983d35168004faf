# K163: `simulate` depended on `--jobs` after `numpy.random.seed(None)`

**Found by** a model tester of the clients.

**Cause.** That call discards NumPy's seed sequence as any other seed does, so the script counted as seeded, and each process kept its own random state.

**Fix.** The state tells the kinds of seed apart, as it does for `random`.

**Test.** `test_numpy_gets_the_seed_of_the_request_unless_the_script_has_seeded_it`.

**Cost.** None.

**Still open.** A script that also draws from that generator before `run_trainer` counts as seeded, because a draw overwrites the initial state. Running the generator backwards would recover it; that was not tried. `test_numpy_gets_the_seed_of_the_request_after_a_draw_without_a_seed` is expected to fail.
