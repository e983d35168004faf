# D7: a fork made the writer destroy its archive

**Found** by a model tester of audits and archives. `archive --follow`, repeated against a forked copy of the network, overwrote the last page of summaries and saved no evidence. No round of the archive could be audited afterwards.

**Cause.** The writer replaced pages and transitions for the new head before its commit compared the two logs, and the client never saw the head of the archive.

**Fix.** Before it writes a round, the writer makes the network prove that its head and that of the archive belong to one log (`client.CompareViews`). A conflict saves evidence. While the network is behind the archive and cannot prove either, the writer waits.

**Test.** `TestForkLeavesAContinuousArchiveUnchanged` compares every file, and verifies the evidence.

**Cost.** One consistency proof per start of a writer.
