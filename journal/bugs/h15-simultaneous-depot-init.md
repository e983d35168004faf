# H15: of two simultaneous `depot init`, the failing one overwrites the vote log

**Found by** a model tester of the operator's tools. The successful command's validator started as after a lost disk.

**Cause.** All files were written in the arguments of one `errors.Join`, which evaluates them all. Only the key files refuse to
replace an existing file.

**Fix.** The validator key is created first, and a failure ends the command.

**Test.** `TestSimultaneousDepotInitializationsLeaveTheVoteLogOfTheSuccessfulOne`, which fails on 0.3.0.

**Cost.** None.
