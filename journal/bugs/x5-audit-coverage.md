# X5: what an audit without a selection covers

**Found by** a model reviewer of the promises. The help said "all rounds", but the content of expired rounds is only counted.

**Cause and fix.** No auditor can read deleted content. The help and docs/auditing.md now say "the whole ledger and the content that the network still retains".

**Test.** None, because only text changed. No cost.
