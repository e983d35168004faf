# K670: a running unit kept the former `trainer_directory`

**Found by** a model tester of the clients. After the directory was deleted and unpacked again, a unit saved 0 of 8 rounds. After a symbolic link was switched, it silently ran the old trainer. `unit check` passed in both cases. Release 0.3.0 does the same.

**Cause.** The daemon changed its own working directory once, and so kept the old inode.

**Fix.** Each run of the trainer gets the path as its working directory (`Config.ProgramDirectory`). The daemon's own directory no longer changes. A model tester of the fix saw the log blame the interpreter while the directory was missing; the error now names the directory.

**Test.** `TestEachRunUsesTheCurrentTrainerDirectory` failed without the fix.

**Cost.** None.
