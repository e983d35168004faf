# K135: a rebuild on a thin link is slow (no wrong result; not changed)

**Found by** a model tester of the operator's tools, as two leads. Each was seen once, on busy cores, and was not run again.

| Observation | Assessment |
| --- | --- |
| An added store at 6 Mbit/s needed 341 s for about 110 MB, and 45% of its packets were dropped | It finished with every file, in 2.3 times the minimum. By reading, a sender paces only its own link, and the receiver requests stripes of several model files from six depots at once. `repair_mib_per_second` limits the rate at which files start. |
| With rounds of 30 s on 10 Mbit/s, a rebuilt store was not ready after 500 s | It truthfully reported what it lacked. Each round added about 18 MB of model files, half of what the link carries, beside the blobs. With rounds of 5 minutes, the same rebuild took 110 s for 108 MB. |
| On 8,600 blocks, an added store was not ready after 60 s | The harness gave up early. On ledgers of that length, other testers saw a gap filled in 129 s, and whole replays end in 73 to 122 s. |

A window on the receiver's outstanding bytes would avoid the drops. It would gain speed only, so it was not tried.
