# The whole system in virtual time

## Problem

The fault scenarios ran as real processes with periods from 3 s. They [needed 24 free cores](bugs/t1-fault-scenarios-need-cores.md), so a failure could mean a bug or a busy machine. CI ran them with reduced fleets and
without their recovery limits, and checked those limits in a second step. A search over many schedules needed an idle machine for a minute per schedule. No fault scenario had a real unit daemon.

## Design

`wholesystem.Run` executes the harness itself, with its timeline, fleet, observer and checks, in one `synctest` bubble. Only the operating system is replaced, through `scenario.Runtime`.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Schedule and checks | Those of package `scenario` | A driver of its own, as in the first prototype. It would repeat 6,000 lines, and a moved test would no longer be the same test. |
| Disk | Real files, whose unsynced bytes and names `VolatileDisk` tracks. A system call takes no virtual time. | `crashfs`. The timeline wipes, copies and corrupts directories with package `os`, the daemons read keys and configuration files that way, and memory has no holes or free space. |
| Kill | Close the sockets, copy the data directory, cancel the program, and put the copy in place once it has returned. | Failing or blocking the program's further writes. Pebble's reaction to the first is itself under test, and the second leaves mutexes locked. |
| Time of a crash | Inside one of the next four fsyncs | An arbitrary instant. Virtual time passes only while all goroutines wait, so such a crash never falls between a write and its fsync. |
| Pause | Hold back the traffic | Blocking the disk too, which leaves mutexes locked. Timers keep firing, so one test keeps real signals. |

With a wait of at most 20 ms for an fsync, 23 of 104 crashes of depots in a dense schedule fell into one, and 2 of 34 in `power-loss.toml`. Runs with torn writes wait 300 ms, which gave 51 of 104.
The scenario files keep 20 ms, so that seven depots still lose power at once.

## What failed

- **Mutexes.** A wait for a `sync.Mutex` is not durable, so the clock stops if its holder waits for the network. The fleet held two across a download, which hung `mixed.toml`, and the timeline held two across whole faults. No daemon did.
- **A loop that never blocks** also stops the clock. Two generated schedules hung in `endless_responses`: `net/http` discards the body of a response to `HEAD`, which repair sends, so no write ever failed. With real processes,
  that loop kept a core of the hostile store busy until the process ended. It now holds such a request.
- **`byzantine.toml` unreduced** passed 11 of 11 runs, but in one `shift_time` took effect only once, and zero is a violation. CI keeps the variant with spread arrivals, whose minimum was 8.
- **Slow disks.** With an fsync of 20 ms, the clock stopped at the start: Pebble holds its mutex during some fsyncs, and its compaction scheduler waits for it. `Run` refuses `limits`. A message that is sent just before its fsync
  therefore has only a race to show itself in.
- **Repeatability.** A seed fixes keys and faults, but not the order of goroutines. The counts of violations of 12 of 14 seeded bugs were nevertheless equal in four runs.

## Cost

One run of each unchanged file, on a shared 32-core machine with `GOMAXPROCS=4`:

| File | Elapsed s | Core-seconds |
| --- | --- | --- |
| `clock-steps.toml` | 7 | 14 |
| `power-loss.toml` | 19 | 29 |
| `outages.toml` | 34 | 64 |
| `deadline.toml`, 1,200 units | 40 | 88 |
| `byzantine.toml`, 1,000 units | 61 | 107 |

Virtual time saves no computation. The first 16 scenarios of CI and the unreduced `byzantine.toml` take about 710 core-seconds, and 7.6 GB with six at once. The gain is that they need no free core: they passed at load averages from 60 to 110.

## Seeded bugs

All ten bugs that the history checker found with real processes are found in virtual time, under the same rules. Six new ones were tried:

| Bug | Result |
| --- | --- |
| A store accepts any blob hash | Rule `content` |
| A client believes any denial | Rule `closing`, but only once paused validators delayed the receipts. Otherwise no unit polls a hostile store. |
| The ledger commits without fsync | The network never resumes after a power loss. |
| Repair fetches nothing | **Missed by the history checker**: a store relays a blob that it lacks. Only the check of `max_recovery_seconds` reads the disk, and finds it. |
| A client accepts a corrupt segment | **Missed, and not kept.** Units record the hash that they asked for, and only one reader hashes the bytes. |
| Invalid signatures count | **Not kept.** The history checker reported nothing. The audit reported conflicting checkpoints, which depends on the store that it asks. |

## Search

No run found a bug in the product. The runs were spread over the redesigns of check-ins, model streaming, group commit and admission, so only the last of them cover all four.

| Runs | Content |
| --- | --- |
| 22, two of them with the race detector | Generated faults and proposals, with loss, torn writes and six crashing unit daemons |
| 70 | Eleven power losses or kills of three to seven depots in 14 rounds, half of them around the deadline, with the same additions. Half had two Byzantine depots. |
| 32 | Each Byzantine behavior alone, with 99% saved required |

## CI

The fault scenarios and the seeded bugs now run beside the installation of tools. The five files with limits of recovery time [still also run with real processes](bugs/t5-recovery-limits-in-ci.md).
Byzantine depots and full disks do so only in `make slow`.

The other 51 external tests took 2,447 s and 2,761 core-seconds in all, two at a time on four cores of a busy machine. One failed there, because PyTorch needed over 17 s to start beside a release build; it passed alone on those cores.
They now get four cores each instead of eight, and run in the order of their files, which starts the longest one first. From those durations, the step should take 354 s instead of 778 s on 32 cores. That is computed, not measured.

On eight cores, that step alone takes about 20 minutes. Most of these tests wait for rounds in real time, and start the real commands.
