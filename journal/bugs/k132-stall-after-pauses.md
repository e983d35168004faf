# K132: one stall of 90 s after paused validators resumed (no bug found)

**Found by** a model tester of the core, once. No round opened for 90 s after three validators got SIGCONT. The logs were not kept.

**Likely cause.** In a later run of that tester, two paused validators ended with SIGHUP when the job of its shell ended. The kernel sends that signal to an orphaned process group that
has a stopped member. Three validators that end this way stall the ledger, as documented, and that harness did not restart them.

**What was tried.** With the harness under `setsid`, that tester saw 8 of 8 pauses end within 1 s. A second series paused 3, 4 or 7 real validators 16 times, for 1 to 45 s, with
rounds of 4 s on a busy machine. The next round always opened within 1.9 s of SIGCONT, and the audit passed. Nothing was changed.
