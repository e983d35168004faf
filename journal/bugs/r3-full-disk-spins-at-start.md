# R3: a daemon that starts on a full disk spins and ignores SIGTERM

**Found by** a model reviewer, with a file size limit of 0: 5,000 log lines in 3 s, and no exit.

**Cause.** `pebble.Open` waits for the flush of the previous log, and Pebble repeats a failed flush at once and forever.

**Fix.** The opening runs on its own goroutine, and the first failed flush ends the start with the system's error. Later background
failures are logged at most every 10 s, and repeated after a delay.

**Test.** `TestOpeningOnAFullDiskFailsAndLosesNothing` fills the disk at each write of the opening in turn. On 0.3.0 it never returns.

**Cost.** None. The daemon exits, and its supervisor starts it again.
