# Finding and removing flaky tests

## Problem

One test failed once in CI after hundreds of green runs. Repeating the suite is a poor way to find
the next such test: a run takes five minutes on two cores, and an idle machine hides timing assumptions.

## Methods

All ran on virtual machines with two cores, unless stated.

| Method | Found |
| --- | --- |
| Repeat `go test ./...` | Only tests that failed every time |
| Run two to six copies of one package's test binary, with `GOMAXPROCS` from 1 to 32 | A race in the model keeper; tests that need an update within a fixed number of short rounds |
| Also stop each process with `SIGSTOP` for 250 to 600 ms, about twice a second | Seven tests that assert which depot answered, or count bytes or requests |
| Repeat the fault scenarios on eight cores | An audit that raced with a retention of one round; behaviors of a Byzantine leader that had no turn |
| Remove the checked behavior, and expect a failure | A test of the monthly limit that could no longer fail |

Suspension is the cheapest: it triggers every hedge and short timeout within minutes.

## Causes and remedies

| Cause | Failure rate under stress | Remedy |
| --- | --- | --- |
| A cancelled task of the model keeper finished after its successor and lowered the stored round. | 2 of 246 runs of the handover tests; 0 of 298 afterwards | The round only rises. This was a fault of the product. |
| A hedged request changes the depot or the bytes. | Up to 10% | `mockstore.RunInVirtualTime` |
| The genesis holds random ports, so each run draws other samples. | 9 of 60 | The test searches for a key that is sampled. |
| `rapid` draws a random seed. | None in 430,000 cases | `testutil.CheckProperty` fixes the seed. |
| No update fits in a round of 2 s. | 2 of 13 with two copies of the end-to-end tests | `testutil.ScalePeriod` doubles the period on at most four cores; three cores per fault scenario |
| A leader that was late gets few turns. | 3 of 6 | Its first proposal shows every behavior. |
| A suspension of 3 s expires the probes of a store. | See [store-tests.md](store-tests.md) | The stores run in virtual time. Their timeouts had wrongly been taken for mere hang guards. |

## Rejected

- **Longer timeouts in the client tests.** Tests with a silent depot would wait for them. Virtual time
  keeps their limits, and cut the package from 24 to 11 s.
- **Repeating a test with a longer period when too few updates arrive.** That would also hide a
  fault that loses a round now and then.
- **Cheaper store tests.** Their profiles are flat: TLS handshakes take a quarter, and nothing else a tenth.

## Navigations in Firefox

In one full run, `browsingContext.navigate` got no response, and in the next it responded while the document had no `main`. The guesses `about:blank` and "earlier fragments" were incomplete. The explorer calls `history.replaceState` at `scrollend`, and Firefox's `ProgressListener` takes any same-document change for the end of the navigation.

| Driver | Before the navigation | Failures under CPU load |
| --- | --- | --- |
| `wait: complete` | Nothing | 0 of 57 |
| `wait: complete` | A scroll | 11 of 76 respond early |
| The same through `about:blank` | A timed `replaceState` | The third gets no response |
| Polls the new document (chosen) | Either | 0 of 212 |

## Tests with real processes

All processes of a test were suspended for 5 s about every 8 s, on overloaded cores. Six of 28 end-to-end tests failed. After the changes, none of 31 failed with suspensions of 8 s and less load.

| Assumption | Remedy |
| --- | --- |
| Every round aggregates. | A round is exempt only if the test measured a stall of a second in its own `fsync` loop. A quota of void rounds would hide faults. |
| A round is still open. | A period of an hour |
| A round is retained, or on the first page. | An incomplete round is void; the test selects the filter. |
| The release cycle waits for the test. | The fleet trains one permitted round at a time. |
| One of `devnet --rounds 2` aggregates. | The product continues up to the eighth round. |
| No request waits 5 s in nginx or a client. | Long timeouts where a test counts requests |
| A click takes under 5 s, after which browsers refuse to copy. | The test clicks again. |
| The ports of a stopped devnet stay free. | The test holds both adjacent ports. A concurrent network then collides in 1 of 6,242 draws, not 83. |

Round numbers seed the trainers, so a void round changes every later loss. In 20 offline runs with random gaps, the first release after the poisoning was 1 to 7% worse than the earlier one, and a clean release had up to 1.07 times the stop's best loss, which it declines from 1.05. That test now allows five releases, and its stop has no readings. The rollback test has room: in 24 runs, at least 1.97 against a limit of 1.5, and at most 0.96 against 1.1.

With about a third of a core per network, no round of 2 s had all its updates within two minutes. The tests tolerate stalls, but not such a machine.

## Long suspensions of clients, validators and commands

Each package's test binary was stopped for 4 s every 0.2 s, for 10 s every 0.5 s, or for 6 s every 2 s,
on 16 overloaded cores. Before the remedies, 8 of 92 runs failed; afterwards, 0 of 111.

| Package | Failed runs | Cause | Remedy |
| --- | --- | --- | --- |
| `cli` | 2 of 6 | A fault of the product: timeouts expired while the responses were in the sockets. After 4 s `status` called a store unreachable, and after 10 s a read failed. | `notify.ActiveTimer` |
| `validator` | 2 of 4 | Suspensions used up the minute that a commit may take. | Virtual time |
| `shaping` | 4 of 6 | The drain timeout of a closed connection dropped data. | Virtual time |

An `ActiveTimer` measures its timeout in four consecutive steps, so a suspension of any length consumes
one. It needs no threshold for a suspension, and without one it is as long as a plain timer. Longer
timeouts would delay every failover. The socket deadlines of servers and the deadlines of rounds still
count all time.

The tests of `client`, `unit`, `fleet` and `transport` did not fail in these runs, but had such timeouts,
so they also run in virtual time. That fixes their date and addresses too, and so their samples.
`audit`, `golden`, the examples and the tests of subprocesses keep real time and rely on the new timer.

A search for scheduling races, with 697 runs of whole or filtered test binaries at `GOMAXPROCS` 1, 2, 4
and 32, of which 71 had the race detector, found none. The jitter of backoffs and polls stays unseeded.

## Scenarios

A scenario has a fixed number of rounds, and its tests accepted void ones, so a few stalls could leave a behavior without a turn. With `repeat_void_rounds`, a round that must aggregate keeps its ordinal until it does. Every process derives that from the ledger. All ten fault files passed with suspensions of 5 s at a load average above 400.

A generated scenario saved 8.1% of its updates at a load average of 1,100, below its limit of 10%. That limit measured speed. Its test now requires 1%, and that the last three rounds aggregate: stricter on recovery, weaker on quantity.
