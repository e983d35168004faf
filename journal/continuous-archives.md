# Continuous archives

**Problem.** An export is one file per response, for one head: 150 million files a year, and no way to append, because every header proof names the size of the log.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| One small export per round, each with its own head | Each needs the replay window, about 50 MB, and the audit would have to link the heads: a second verifier |
| A head at the end of each round | A commit certificate does not sign a checkpoint, so only a head that a store served can be used |
| Commit only when the archive has reached the head | A crash during a catch-up loses all of it, while its first rounds expire |
| Copy the stores' C2SP tiles | Up to 5 more files per round of 1,400 blocks, and a mirror need not serve them |
| Keep the log's hashes, and derive responses in the reader | Chosen. The reader is an untrusted adapter below the client, so there is still one verifier, and `model get` works unchanged. |

The index holds the siblings to the left of the first block and to the right of the last one, so the head may be far ahead of the archived rounds. The head changes only once the archive has passed it. Otherwise a reader's stored checkpoint could lie in a part of the log that the archive never gets.

**Packs are read in order**, without ranges, because `python3 -m http.server` and some object gateways have none. Serving single blobs from the adapter was rejected: the last of 16 concurrent requests would wait for all others, and exceed its stall timeout on a slow link.

**States are not objects** here. Most blocks create one, which would have been about 100 files per round.

**What went wrong.** The Python auditor fetched the manifests of empty rounds in the replay window, which no partial archive has; the first golden continuous archive showed it. After a merge with the retention rules of version 3, the audit again took the archive's head as proof of expiry; the test of the guide, on real processes, showed it.

**Speed.** `BenchmarkCompactRounds` has 8 rounds of 1,400 `1bit` updates. In its profile, a round costs 0.52 s of CPU to add the blobs, 0.29 s to hash, 0.15 s for signatures and 0.06 s to merge the sums and recompute the model. The last part was serial, blobs were added one at a time, and a local pack passed through the pipe of Go's file transport. `GOMAXPROCS=4 fedledger audit --archive` of those rounds, from tmpfs, alternating, at a load average near 100 on 32 cores:

| Version | Elapsed, s | CPU, s |
| --- | --- | --- |
| Before | 5.7, 5.4, 5.5 | 15.8, 15.5, 14.3 |
| No pipe, and the next round's blobs overlap the recomputation | 4.3, 4.5, 4.1 | 13.7, 14.0, 12.7 |
| Also, four blobs are added in one pass | 3.8, 4.6, 4.5 | 11.0, 11.5, 11.4 |
| Also, the workers read a local pack in parallel | 3.1, 3.4, 3.2 | 10.7, 10.3, 10.6 |

Pinned to four shared cores, removing the pipe alone went from 6.9, 8.2 and 7.0 s to 6.1, 5.9 and 6.2 s, and the overlap to 5.2, 5.9 and 6.1 s, which is within the noise. The overlap should matter more for smaller updates, and for a link that is the limit; neither was measured. Four partial sums instead of two gained nothing.

**Model files** are 18 MB of each round. An auditor recomputes them, and downloads them only to check that the stores serve them. On real rounds of 42 KB updates, each further round costs 79.3 MB with them and 60.3 MB without: 22.8 and 17.4 GB a day, against a target of 20. Without them, an audit passes a network whose models nobody can get, so `--skip-model-downloads` is off by default. Downloading only the float32 file would give 19.9 GB by calculation, but would no longer detect a damaged optimizer state, which the audit of the next round alone needs.
