# K163: `simulate` depended on `--jobs` after `numpy.random.seed(None)`

**Found by** a model tester of the clients.

**Cause.** That call discards NumPy's seed sequence as any other seed does, so the script counted as seeded, and each process kept its own random state.

**Fix.** The state tells the kinds of seed apart, as it does for `random`.

**Test.** `test_numpy_gets_the_seed_of_the_request_unless_the_script_has_seeded_it`.

**After a draw** the initial state is overwritten, so such a script still counted as seeded, also with `random.seed(None)`. Both generators are Mersenne Twisters, which are now run backwards until a state shows a seed. `test_numpy_gets_the_seed_of_the_request_after_a_draw_without_a_seed` and `test_numpy_keeps_the_seed_of_the_script_after_draws` show it.

**Cost.** Such a script starts about half a second later. The search ends after 2.5 million floats, so a script that has drawn more gets the seed of the request.
