# T8: tests that changed with the design

**Found by** a model, in the history since release 0.2.0. A model that wrote none of the changes read them again. One had lost a check.

| Change | Verdict |
| --- | --- |
| No count of the batches after a burst | Restored in `TestSubmitterSendsALoneEntryAtOnceAndBatchesABurst`: exactly two. |
| An audit test in virtual time | The same assertion. A response that misses a timeout of 2 s is rightly unavailable. |
| 220 instead of 270 download starts | The constant changed from 27% to 22%, and the tolerance did not. |
| Three requests of a blocked check-in | Intended, and checked exactly: one of three depots is honest. |
| The takeover test has no refused grant | A resumable download refuses none by design. Another test of `race_test.go` checks the refusal for other transfers. |
| More load processes | One process lacked descriptors. The units and checks are the same. |
| A kill's duration counts from its signal | That is the duration which the file states. |
| 42 jobs in the admission test | An added workload. The original keeps its 10, and both have the same limit on bytes. |
| Compact updates of 42 KB | The default encoding changed. `compact/unsliced.toml` keeps 254 KB. |
