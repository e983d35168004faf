# The auditor

**Problem.** An audit must catch five colluding validators, verify 2.8 GB in 2 s, run its ledger part within 1.3 times the signature roofline, and not grow with the ledger for one round.

**Where one round starts.** Restoring the chain at the round's own opening block would take its seed, sample and deadline on trust, because that block sets them. The audit restores one round earlier and replays that round without its content. This costs about 0.8 MB, and a test with a chosen seed depends on it.

**Tying blocks to the checkpoint.** An inclusion proof of the last block covers its ancestors but not the other leaves of the log, so colluding validators could prove a foreign header to a light client. Recomputing the whole tree grows with the ledger. The left siblings of an inclusion proof are the roots that cover all earlier leaves, so the auditor takes them from the starting header, appends the replayed blocks, and compares them with those of the proof at the end of each round.

**Pipeline.** Downloads with their commit certificates, the replay, the entry signatures and the content audit are stages with bounded queues. The replay is the only serial stage. It took 31 to 33 ms per full-size round on a loaded machine, which is above the signature roofline. Two changes, measured together, cut it to 21 to 23 ms: a `MarshalBinary` method on hashes, keys and signatures (an entry encodes in 2.3 to 3.0 us instead of 4.8 to 5.5 us), and sorting only one bucket of the sample scores. What remains is mostly hashing the 20,000 scores twice per round.

**Archives** are the verified responses of an audit, saved at their paths, so there is one verifier and no second format. This requires requests that do not depend on the selection: aligned pages of summaries, and block ranges counted from each round's opening.

**Measurements** on 32 shared cores, with other load throughout:

| Measure | Load average | Result |
| --- | --- | --- |
| `BenchmarkLedgerOnly`, before the replay changes | 39 to 44 | 1.28 times the roofline (one run) |
| The same, after them | 17 to 27 | 1.17 to 1.20 times (three runs) |
| `BenchmarkFullRound`: one server in the same process, plain HTTP | 17 to 27 | 0.61 to 0.71 s (three runs) |
| `scenarios/full.toml` on tmpfs: seven stores, TLS, during the next round's uploads | 34 to 80 | 1.0 and 3.2 s (two rounds) |
| `fedledger audit` of one such round | 34 to 80 | 327 MB of memory, 10.5 s of CPU |

The two ratios come from different loads, so they do not show the gain of the replay changes.

**The replay again.** On an idle machine the ratio was 1.35 to 1.40, still bound by the replay. In a profile, the replay was 4% of the audit's CPU, and decoding blocks almost as much. With the codec and the kept sample of [ledger-state.md](ledger-state.md), which replaced the `MarshalBinary` methods, the ratio was 1.14 to 1.16 in three alternating runs. That entry has the gain of each; the audit measured them only together. The codec was removed later; that entry says why.

**The codec was not needed.** It was rejected as a second implementation of the encoding (added in 1e1ab56, removed in 203a9e2). In three alternating runs on 32 idle cores, the ratio is 1.11 to 1.17 with it and 1.15 to 1.19 with the library; the medians are 1.15 and 1.16. Encoding is now 19% of the replay and the sample scores 31%, so no work was moved to the parallel stage.

**A wrong default.** The client's failover timeout is a fifth of the round period. With a 3 s period on a saturated machine, an audit warned about six honest depots. The reader commands now use 5 s.
