# K603: leads on handovers and unit reports that changed no code

**Found by** model testers of the core, of the operator's tools and of the fixes, by reading or once.

| Lead | Reason |
| --- | --- |
| A former store denies a blob after a transient read error, and the handover completes. | It needs that error on the last replica, so five failed holders. Any other answer would keep a truly corrupt last replica from ever counting as lost. `status` reports the loss, and the stores ask again each minute. |
| If content is lost, a dead former store keeps its handover incomplete for 30 days. After that it is no longer reported. | Both are intended. The store may have the content, but may also never return. The loss itself stays reported. |
| A successor does not fetch its predecessor's substitute copies at once. | It makes them once it has declared the holder lost itself. The promise counts only the attested replicas. |
| `status --store URL` prints no handover without `--wait`. | It then asks only that store, and claims no complete handover. |
| Stores that were all killed kept outdated unit reports. | Reports are advisory and are saved once per round. The count errs towards outdated units, for at most a day. |
| A validator took 2 s to stop late in a long run. | No limit is promised, and a second signal ends it at once. |
| A virtual machine snapshot with memory resumes a store whose first answers are past, so the takeover count does not reveal it. | True by reading. Comparing later answers mistook a successor for a restore ([K602](k602-takeover-count-after-the-start.md)). The manual's step after a restore covers it, with a restart. |
| Before its proposal, a successor reports as lost what only its predecessor has. | It is not listed yet, and withdraws the report within a minute of the move. Its handover waits ([K604](k604-denial-from-before-a-move.md)). |
