# Stores in virtual time

## Problem

A host stopped a test process for 3 s. The probes of a store expired, and it refused an upload with
`store reaches 4 depots`. Any test of real stores on real time could fail in such a way.

## Options

"Suspended" means `SIGSTOP` for 4 s after every 2 s on average, with `GOMAXPROCS=2` on an overloaded machine.

| Option | Result |
| --- | --- |
| Loopback sockets, with helpers that repeat refused uploads | 16 of 90 suspended package runs failed, mostly at the limit of a wait, and all in `store`, `repair` and `publication`. Those three took 186 s of CPU without suspensions. |
| Longer timeouts in tests | Not built: tests with a silent depot would wait for them, and the defaults would be untested. |
| `testing/synctest` with `memnet` (chosen) | 0 of 339 suspended package runs failed. The same three take 106 s of CPU (one run each), and need no retry helper. |

Pebble works in a bubble. Its only pooled channel belongs to the writer of row blocks, and the ledger has columnar ones.

## What virtual time changed

| Observation | Remedy |
| --- | --- |
| A poll ran at the same instant as a store's timer. A downtime was zero in 6 of 19 runs, and a corrupted file kept its modification time in 1 of 19. | `testutil.WaitUntil` sleeps 1 ns before each evaluation, so it sees only settled states. |
| The order in which stores started decided which first probes were refused. | All listeners open before any store runs. |
| Writes and transfers take no time, and a timeout costs none. Of ten faults put into the product on purpose, two passed at first: a retry that displaces nothing, and an early handover. | A test of an order delays the disk or the peer, and a test of promptness limits virtual time. All ten now fail. |

A loop without a delay stops virtual time, so it shows as the timeout of `go test`.

## Faults of the product

| Fault | Remedy |
| --- | --- |
| After its own suspension, a store counted healthy peers as down, aborted their replicas, refused uploads and saw a queue on its link. Its health report blamed the others. | Both timeouts use `notify.WithActiveTimeout`, and a probe that outlasts its timeout gives no delay sample. |
| `modelfiles.OpenFile` verified the path instead of the open file, so a concurrent repair let corrupt bytes pass. | It hashes the open file. |
| A model file that expired during its repair stayed for seven days. | Repair checks the retention again after a download. |

A store without a quorum still refuses uploads, because another depot serves the unit sooner. Requiring two
failed probes would also have hidden a suspension, but would double the time to detect a silent store.
