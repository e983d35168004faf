# W7: the Python auditor passed damaged archives and conflicting heads

**Found** by a model reviewer of the manual, which had once promised that both auditors fail for any damaged file. A model tester also saw no warning while six depots were unreachable.

**Cause.** It read only the files that it could not derive, and only as much of a pack as the manifest needs. It took the largest of up to three heads without comparing them, and accepted a single one.

**Fix.** - For an archive it checks the genesis file, every object that a block creates, the summaries of the rounds and of the head, the earlier pages, and the end of each pack.
- It asks every depot for its head, requires three, and verifies that each is a prefix of the largest. It warns about each unreachable source. A static mirror may lack the proof for another mirror's head, which is then a warning.

**Test.** `test_archive_damage.py`, `test_three_depots_must_serve_a_head`, `TestExternalPythonAuditorDetectsConflictingHeads`, and `TestExternalAuditorsReadTheSameFilesOfAnArchive`, which compares the files that the two auditors read in six archives of each of three random histories.

**Cost.** About seven more small files are read per round of an export. A depot that does not answer delays the start by 10 s. With fewer than three reachable depots, the audit needs `--store`.
