# Setup and governance through the real commands

**Problem.** The setup and proposal commands had unit tests, but nobody had followed them as seven separate administrators, or used them on a live network.

**Choice.** The deployment guide is its own test: the first line of each shell block names the roles that run it, and the test runs the blocks from an installed archive. A second test changes a network under load only with commands, configuration files and signals.

## What that changed

| Found | Change |
| --- | --- |
| A genesis file or proposal had to visit its signers one after another. | `genesis merge`, and `proposal show` and `submit` with several copies |
| A script could only sleep until a network was up or a change was in force. | `status --wait`, `proposal submit --wait` |
| A store whose key was not in the roster panicked at the first committed update, on the depot index -1. That hit both the new and the retired store of every depot replacement. | Such a store skips aggregation. |
| A depot that joined later could not start without the genesis model file. | A missing file is a warning. |
| In an enrollment file, a first column such as `#5 Harbor` made the row a comment, and Windows-1252 names got replacement characters. | Unit lists have no comments, and such a name is refused. |
| After three depots had changed addresses or keys, every reader warned about them, and an audit compared four of seven checkpoints. | `SyncAll` also asks the stores of the verified roster, and readers omit the failures of retired ones. |
| `mark-restored` and `force-voting` succeeded beside a running validator, which had already read its signing record. | Both take the lock of the data directory. |
| An audit after a first `sync` passed with 0 rounds and no remark. | It reports the unaudited rounds. Auditing them by default would make an audit from a unit's checkpoint download the whole history. |
| `RestartPreventExitStatus=2` looked right for a bad configuration, but a Go panic also exits with 2. | The unit always restarts. |

## Skipped rounds on starved cores

Pinned to two cores of a machine at load average 100 to 260, the governance test skipped four round numbers of 6 s, three of them shortly after the rolling restart. The first guess was a stall caused by the restart. It did not reproduce: 14 rolling restarts of all depots on two cores, and 58 more at random phases of 26 rounds, left no void round and saved every update. Publication took 37 to 279 ms, and once 1.3 s. A second run on those shared cores had seven void rounds, two of them before any restart. With scheduling priority on two cores it passed, using 173 s of CPU in 220 s. The test therefore needs about one core to itself.

## Void rounds as a timestamp

A counter of void rounds would rise while a rebuilt store replays old blocks, and raise a false alert. The store exports the block time of the last void round instead.

## The cache

nginx needs no knowledge of the protocol, because the store's `Cache-Control` headers say everything. Its gain depends on how many units share a checkpoint: the store serves about one consistency proof per pair of old and new size. 1,000 units from 10 rounds sent 25 of 4,000 requests to the store, and 5,000 from 50 rounds sent 99 of 20,000. Units that all hold different checkpoints would save only heads and models.

## Requests that pass the cache

When 5,000 units return at once from 50 different rounds, 159 of their 20,000 requests reach the store: 18 heads, 92 proofs, 48 ranges of summaries and one model. Measured with the built-in model on loopback and eight cores: `go test -tags external ./internal/testing/e2e -run TestExternalCache -v -storm-units 5000 -storm-rounds 50`.
