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

**Speed.** `BenchmarkCompactRounds` has 8 rounds of 1,400 `1bit` updates. In its profile, a round costs 0.52 s of CPU to add the blobs, 0.29 s to hash, 0.15 s for signatures and 0.06 s to merge the sums and recompute the model. The last part was serial, and a local pack passed through the pipe of Go's file transport. `fedledger audit --archive` of those rounds, from tmpfs on four cores that other work shared (load average 100 to 120 on 32 cores), alternating:

| Version | Elapsed, s | CPU, s |
| --- | --- | --- |
| Before | 6.9, 8.2, 7.0 | 14.1, 14.8, 13.8 |
| A local pack is read directly | 6.1, 5.9, 6.2 | 13.7, 12.0, 13.2 |
| Also, the next round's blobs overlap the recomputation | 5.2, 5.9, 6.1 | 12.3, 13.6, 13.6 |

The second gain is within the noise of this machine. It should matter more for smaller updates, and for a link that is the limit; neither was measured.

**Model files** are 18 MB of each round. An auditor recomputes them, and downloads them only to check that the stores serve them. Omitting that would save a quarter of the bytes of a round of 42 KB updates, but an audit would pass a network whose models nobody can get.
