# Fault scenarios on a busy machine

## Problem

`TestExternalFaultScenarios` starts eleven networks of 14 to 21 daemons at once, with periods from 4 s. Beside other tests on 32 Intel vCPUs,
their first rounds sometimes lost updates. On 16 of those cores the test fails every time within 70 s, which made it measurable.

## Options

Each figure is one run of all eleven on 16 cores. About 5,970 updates are offered, and the faults themselves cost some of them.

| Variant | Saved | Failed scenarios | Core-seconds | Kept |
| --- | --- | --- | --- | --- |
| Before | 4,544 | 5 | 856 | |
| The harness signals changed conditions; each node had read a file 100 times a second. A kill's duration starts at its signal. | 5,166; 4,496 beside `perf` | 2; 4 | 799; 881 | Yes |
| That, and admission never shrinks its batches | 4,729 | 3 | 862 | No |
| The same, and no delay probes | 4,875 | 5 | 809 | No |
| Signals, and `GOMAXPROCS=2` in the daemons | 4,902 | 3 | 753 | No |
| Signals, and 1 ms of timer slack | 4,683 | 4 | 812 | No |
| Signals, with attestation streams that keep their connections, and the ledger changes below | 5,197 | 2 | 758 | Yes |
| That, and the first bound on a unit's handshakes | 4,962; 4,802 beside a twelfth network | 3 in the first | 768 | Yes |

I expected the throttles to mistake other processes' load for their own. Without them nothing improved: up to 950 threads were runnable, and
a validator's trace showed blocks of 0.2 to 0.8 s, without failed views. The profile of the first rounds is flat: TLS handshakes 11%, the scheduler 10%, the runtime's monitor
thread 6%, page faults 6% and the signature tables 4%. A run made 71,000 probes and about 55,000 connections, two thirds of them by clients, and 5,900 for attestation streams.

Eleven networks still need more than 16 of these cores. On 24, three alternating runs passed before and after, with 1,054; 1,083; 1,093 and 1,014; 1,020; 1,005 core-seconds.
Beside the other external tests on 32 cores, the final code passed seven of seven runs. A gain of 6% does not rule out the earlier failures on a busier host.

## The ledger's share of a round

| Change | Before | After |
| --- | --- | --- |
| The engine recognizes an update that a connection has verified by its pointer, instead of encoding and hashing it twice more. `SubmitToCommit`, p99 of three alternating runs on 16 cores, burst of 1,400 | 272, 339, 357 ms | 261, 315, 283 ms |
| The same, burst of 14,000 | 2,242, 2,289, 2,212 ms | 2,063, 1,946, 1,891 ms |
| Signature tables with 8-bit digits, which build three times faster, burst of 14,000. Not kept. | 2,063, 1,946, 1,891 ms | 2,170, 2,315, 2,039 ms |
| After a burst, a pause ends the batch. A lone last update, from its arrival at a validator to its commit, in single traces at a round trip of 20 ms | 185, 187 ms, emulated | 52 ms, separate machines |
| Attestation streams keep their connections. Publication in six emulated rounds | 0.39 to 0.53 s | 0.32 to 0.54 s |

On separate machines, the short timer learned from idle blocks sometimes replaces honest leaders at the start of a burst, which costs about 0.3 s and
displaces the hostile ones from the late leaders. The backlog then commits in one block, and the last units end the round, so the timer is unchanged.
