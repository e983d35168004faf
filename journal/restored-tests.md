# Restoring the fault tests

## Problem

An independent check of 0.2.0 listed 30 commits that loosened a fault test after it had failed. Two hid real
faults: a saved update that expired during an outage, and a stall after a lost ledger. Most were answers to a busy
machine ([flaky-tests.md](flaky-tests.md)), where a void round was the collapse under overload, not noise.

## Options for void rounds

| Option | Result |
| --- | --- |
| Keep `allow_void_rounds` for scenarios beyond the fault model | Rejected. It accepts any void round of the run, also one after the faults. |
| Forbid every void round | Wrong. With three depots down across a deadline, promise 5 requires one. |
| Derive the outcome from the recorded faults in every scenario | Rejected. It is weaker for `clock-steps.toml`, where seven faulty clocks must cost no round. |
| Expect `aggregated`, unless the file names the round as `void` or `any`, and let `any` accept a void round only if it was abandoned or faults hit over two depots in it or in the period before | Chosen. |

The harness cannot see faults from outside, so the two `machine-faults.toml` now report their void rounds as
violations. `soak.toml` accepted void rounds because its view timeout equalled its period. It now has a view
timeout of 0.2 s and accepts none; its first 120 rounds saved 99.88%.

## The commits

| Commit | Loosened | Stands now |
| --- | --- | --- |
| 843120c | Rounds exempt after a measured stall; waits for any later aggregated round; no content audit of void rounds after an outage; retention 1 to 10 min; `status --wait` 1 to 5 min; repeated `status`, syncs, proposals and overloaded uploads; failover timeout 5 s to 5 min; nginx lock timeouts; no test timeout; a poll counted for at most 1 s | All restored. `saveUpdates`, which had always repeated rounds, must succeed in the next round. Kept, because they are as strict: `waitForStores` before the Python auditor, the clock jump of the unsupported-version test, the stepped fleet (each permitted round must now aggregate), one more click in the explorer, and the start-up timeouts of the browsers. |
| 79273db | The simulation brought back a ledger with the only honest copy of a block | Removed with the fix of the vote log ([vote-log.md](vote-log.md)), which has its own scenario. The simulation still supplies the *parent* of the last block if all its honest holders, at least three, lost their ledgers. |
| 6affb88 | Link shares 0.95-1.05 to 0.3-1.1; rate estimate 1.05 to 1.3; two hostile depots 1.6 to 3 s | Restored, see below. |
| ccfc101 | Readers 1.2 to 1.3 of the link; the flood test pins the capacity | Restored, see below. The pinned capacity stays. |
| 5decc30 | Generated scenarios: saved fraction 0.1 to 0.01, last rounds repeated | 0.1 again. The last three rounds must aggregate at once, and the others unless over two depots are faulty. |
| 770c1f8 | `repeat_void_rounds`; `void` turned into `any`; retention 1 to 2 in `full-disks.toml` | Key removed, retention 1. Eight of ten files run with their own fleet, `min_updates`, outcomes and saved fraction, where the test had always used 1 update and 1%. The two large ones keep their checks on 100 units. Recovery limits stay at 120 s in the test, as they always were. |
| 09bccb3 | Five releases to recover instead of one; the stop lost its readings | One release. The stop stays without readings, so its own check cannot hide a poisoned release. |
| 229f723 | Outage 10 to 1 periods, 70 to 100 requests per period; stall 3 to 2 periods | Restored. |
| 962abe4 | Mutation scenarios: repeated rounds, outage 12 to 20 s, 2 to 4 rounds, a coarser deletion | Restored. |
| a2e80db | The equivocating validator stripped its own votes from restart responses | Removed. |
| 6f325ae | The release test turned two aggregation limits off | It keeps them off, since they would stop the attack before the release rule is tested. `TestExternalDefaultDefensesReleaseNoPoisonedModel` runs the attack with them on. |
| 836fce4 | The attack started just after a nomination | It starts just after a release again, so the first candidate is only partly poisoned. |
| 4cce71d | `force-release` if the first decision failed | Removed. The first decision must release. |
| 12996b4 | Retention 4 to 0 in `compact/short-period.toml`, because audits fell behind | Restored, see below. The rest of the commit fixed the harness. |
| 5b04d12 | Arrivals over 8 instead of 2 s beside Byzantine leaders | Kept, because each behavior must take effect. Later uploads have less time, and 99% must now be saved instead of 1%, with no void round. |
| 5332932 | Periods doubled on few cores; longer missed rounds | `ScalePeriod` removed, missed rounds restored. |
| 505bf41 | Periods five times as long under the race detector; one network at a time on two cores | Periods restored, and at least two networks at a time. |
| d02f239 | Three cores per scenario; longer tutorial rounds; late audit of the last round | Removed, as is the tutorial test's later continuation after a void round. |
| 9e4af23 | Waits of 5 min under the race detector | 1 min of wall time. |
| 17c6f34 | Failover timeout of 1 h in the audit tests; virtual time in a fleet test | Default timeout. The one audit test with two mirrors runs in virtual time, like the fleet test. |
| e1d8700 | `corrupt_blobs` waited a minute for a blob | It fails at once, unless the scenario wiped or restored that depot earlier. |
| 88888f7 | A warm-up round hid the first opening in six scenarios | Warm-up rounds must aggregate, and `compact/first-round.toml` measures that opening. The six keep theirs, so that figures stay comparable. |
| a91e7e1 | `allow_late_audits` | Already removed by 770c1f8, at the cost of the retention that is restored above. |
| dbc923b | Prefetch beside hostile sources: 2 ranges instead of more than the window | Restored with its limits. |
| 7ef8d03 | Five depots refused instead of staying silent | Restored, see below. |
| 1a4e156 | Three current depots instead of one after a restart | Three are the intended defense against retired keys. The test now also requires that zero to two do not suffice then, and that one does for a client that follows the ledger. The second test of that commit keeps three for the same reason. |
| ccc85b8 | Scaling attack: one share, 100 rounds, no late detection; slower loss limits; recovery without defenses | Both shares, 220 rounds, early and late detection. `TestLossFallsWithoutAggregationLimits` has the old limits. The recovery test has the configuration that it had before those defenses became defaults. |
| 0392835 | A key that is sampled in every round | The original key and loop, in virtual time. |
| a36d3ed | One fixed genesis | Five. |
| c8bb733 | One fixed seed for property tests | The seed stays, so that a failure can be repeated, with 2,000 inputs instead of 100. One run with a random seed and 2,000 inputs passed. |

## Limits that need the new transfers

These failed at d4258c2. 3f0f801 restores them, and the independent check found it as strict as the originals. No limit is still waiting.

| Test | Limit | Measured before | Fix |
| --- | --- | --- | --- |
| `TestFloodsLeaveNineTenthsToTheRoundAndStarveNobody` | 0.95 to 1.05 of each weight | 0.53 | `minSpareFraction` 0.06 |
| `TestReadersYieldToARoundThatWaitsForTCP` | 1.2 | 1.26 | Only bytes of the round raise the capacity quickly. |
| `TestRaceTellsASlowSourceFromASlowLink` | 1.05 | 1.25 | Three measured sources replace the prior rate. |
| `TestTwoHostileGroupsCostOneAttemptEach` | 1.6 s | 2.50 s | A shorter lead, a comparison of two segments, and a sufficient rate of 1 MB/s. Uploads keep 650 KB/s, which this test does not cover. |
| `TestLateResponseIsDeclinedIfItWouldRepeatManySegments` beside five silent depots | 2 requests | 1 | An outdated response is requested again at once. |
| `compact/short-period.toml` with retention 4 | Every audit passes | | Restored. It passed on seven separate machines at a period of 4 s: 30 rounds, two hostile depots, no violation, and every audit passed. On four cores, only a tenth of the fleet had passed. |

## Results

The restored tests ran on 32 cores at load averages of 40 to 170. Failures:

| Test | Cause | Action |
| --- | --- | --- |
| `TestSeparateMachinesShareOnlyScenarioAndAddresses`, in 1 of 3 runs on two cores that it shared with the end-to-end tests and a load average of 100 | A void round of 2.5 s: 21 daemons lacked CPU | None. It is the overload that the transfers must survive. |
| Mutation `attestation_without_directory_fsync` was not detected | With packs, the index file of a finished round syncs the directory | A new scenario cuts the power while the round is open. |
| `TestExternalExplorerAtFullSize` | The genesis of version 3 no longer sampled the fixture's unit | Another key for that unit |

## Independent check

| Test | Finding |
| --- | --- |
| `TestHostileHoldersCannotCloseTheWindowBesideASuspectHonestOne` | d4258c2 doubled its 200 jobs, which took up to 1.13 times the link's time, limit 1.10. Restored with its four attestation delays: at most 1.08, since [holders earn their replicas](self-clocked-transfers.md#holders-earn-their-replicas). |
| `TestHostileDepotsProlongABurstLittleMoreThanDeadOnes`, `TestThinLinksOfUnequalDepotsStayBusy` | Deleted with `transfersim`. Restored with their limits and the search, on a model of the new transfers. Thin links took 22.4, 24.5 and 25.0 s with three seeds, limit 23. The test now runs all three, in under 19 s. |
| `TestResponsesArePacedOrRefusedBeforeTheirFirstByte` | It failed in 4 of 150 runs, because up to nine readers started within the unused time of an idle link. A long read now forfeits that time: 0 of 600. |
| `TestSlowHoldersThatAreNeededFinish` | d4258c2 gave it a second fast holder, because the original took 40.8 s, limit 25: no replica was late before two attestations. They are now also due after twice the time of the first. The original workload takes 22.9 s. |
| `TestHolderThatWastedAReplicaIsTriedAgainOnlyAfterAPause` | d4258c2 replaced it, because a holder that never attests got 9 offers in 60 s, limit 1. Restored: a holder that withholds the attestation of a complete replica, after a minute without any, pauses for a minute. The same pause after any waste prolonged the simulated round beside throttling depots from 26.6-27.5 to 28.9-29.6 s. |
| `TestAdmissionFollowsOnlyTheIncomingLinksThatAreNeeded` | d4258c2 allowed 60 running jobs instead of 10, and averaged the rate over 30 s instead of 10. Both are restored for the original workload, in which a blob arrives at once: 5 or 6 jobs run. A unit now waits for proofs, so its job runs during its upload with at most 8 of 61 segments under way, and 10 jobs would not bound the same queue. That workload has the same rate limits, at most 10 blobs of unacknowledged bytes (measured: 5.3), and the measured 42 jobs. The driver now writes at most 7 segments at once, as a store does; with one acknowledgement for 45 segments, three thin links carried 53 blobs, limit 54. |
| `waitForProgress` of the simulation | 75b83e0 dropped its last entry. Restored. |
