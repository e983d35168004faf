# Journal

Each file records one design decision: the problem, every option with its numbers, what failed, and why one was chosen. A file describes the code of its time; the [manual](../README.md#documentation) describes today's.

[bugs/](bugs) has one note for each fixed bug, and [alternatives/](alternatives) has the patches of designs that were built and rejected.

## Measurements and releases

- [Targets of release 0.5](release-0.5-targets.md)
- [Phase tables on separate machines](phase-tables.md)
- [Open leads](open-leads.md)
- [The independent promise check of release 0.5](promise-check-0.5.md)
- [The independent promise check of release 0.3](promise-check.md)
- [Targets of release 0.3](release-0.3-targets.md)
- [Targets of release 0.2](release-targets.md)
- [Baseline](baseline.md)
- [Where the time goes](where-the-time-goes.md)
- [Round time on one machine](single-machine.md)
- [A compact round beside two hostile depots](hostile-round.md)
- [Earlier figures](earlier-figures.md)
- [Figures before release 0.3](figures-before-0.3.md)
- [What the fixes after release 0.3.0 cost](cost-of-bug-fixes.md)
- [Figures before release 0.5](figures-before-0.5.md)

## Scheduling a round

- [Notices: following the ledger without a connection](notices.md)
- [Check-ins without TLS](check-ins.md)
- [Advance notice of the sample](advance-notice.md)
- [One admission scheduler](admission-scheduler.md)
- [One connection per sampled unit](one-connection.md)
- [Starting only the work that a store has room for](room-for-work.md)
- [Prefetch](prefetch.md)
- [Stragglers](stragglers.md)
- [Bounded work per unit](bounded-unit-work.md)
- [Limits on anonymous clients](anonymous-clients.md)
- [Catch-up beside hostile depots, and dropped connections](catch-up.md)
- [How a late unit learns that its update is not saved](closing.md)
- [Naming the resource that limits rounds](saturation.md)
- [Where an overloaded store wastes admitted work](overload-waste.md)

## Transfers and links

- [Transport](transport.md)
- [Transfers beside hostile depots](transfers.md)
- [A review of the transfer path](transfer-review.md)
- [Self-clocked transfers](self-clocked-transfers.md)
- [Replication and admission](replication.md)
- [One scheduler for the link](link-scheduler.md)
- [Pacing on real links](link-pacing.md)
- [A pacer for the outgoing link](pacer.md)
- [Admission on unequal, thin and lossy links](unequal-links.md)
- [Background traffic: refill, audits and readers](background-traffic.md)
- [Compression on the wire](compression.md)
- [Light client: failover without trusting any one depot](light-client.md)

## Consensus and receipts

- [Consensus](consensus.md)
- [Votes outside the ledger database](vote-log.md)
- [The validator's fsyncs outside its loop](validator-write-queue.md)
- [The short timer, and what a hostile validator can draw](short-timer.md)
- [The restart rule across key changes](restart-rule.md)
- [The CPU time of the ledger](block-batching.md)
- [Why receipts arrived at the end of a burst](burst-consensus.md)
- [Receipt latency](receipt-latency.md)
- [From the last byte to the receipt, in a burst](receipt-stages.md)
- [Signatures and encoding in a burst](signatures.md)
- [Wrong clocks](time.md)
- [Tuning after the runs on separate machines](tuning.md)

## Ledger and protocol

- [Ledger formats and state](ledger-state.md)
- [Ledger storage](ledger-storage.md)
- [Damage and snapshots](ledger-rebuild.md)
- [Checkpoints and the mirror](checkpoints.md)
- [Proving a key change](transitions.md)
- [Seed and sample](seed.md)
- [Drawing the sample of a million units](background-sample.md)
- [Ledger limits at a million units](million-units.md)
- [Protocol versions](protocol-versions.md)
- [Corrected rules of protocol version 3](version-3-rules.md)
- [Corrected rules of protocol version 4](version-4-rules.md)

## Depots and stores

- [A committee instead of constants](committee.md)
- [Any number of depots from 4 to 16](depot-counts.md)
- [Adding and removing depots](depot-changes.md)
- [Former stores and staged models](handover.md)
- [Retention and repair](repair.md)
- [One repair planner](repair-planner.md)
- [What counts toward the retention](retention-window.md)
- [Packs with group commit](packs.md)
- [Several stores per depot](scale-out.md)
- [Review of the routes of a store](store-routes.md)
- [CPU and memory of the data path](data-path.md)
- [CPU and memory of a compact round](compact-bottlenecks.md)
- [Depot CPU per period](depot-cpu.md)
- [Handovers that are verified](verified-handovers.md)

## Models and aggregation

- [Aggregation and publication](aggregation.md)
- [Aggregation rules of protocol version 2](aggregation-rules.md)
- [Publication beside hostile depots and on lossy links](publication.md)
- [Streaming by parameter range](streaming.md)
- [Memory of the sums of many holder sets](sum-memory.md)
- [Numeric kernels](kernels.md)
- [Compact updates](compact-updates.md)
- [Sliced updates](sliced-updates.md)
- [Model patches](model-patches.md)
- [Patch cache](patch-cache.md)
- [Dithered copies](dithered-copies.md)
- [Models as frameworks export them](model-files.md)
- [Frozen bases](frozen-bases.md)
- [Delayed models](delayed-models.md)
- [Tensors that no trainer changes](aligned-tensors.md)
- [The coordinate limit of a lookup table](lookup-tables.md)
- [Changing the architecture](architecture-changes.md)

## Tasks and learning

- [Several tasks in one round](tasks.md)
- [Tasks in the store](tasks-in-the-store.md)
- [Tasks in the unit](tasks-in-the-unit.md)
- [Tasks in the light client](client-tasks.md)
- [Server optimizers](server-optimizers.md)
- [Weighting by example count](weighting.md)
- [Metrics](metrics.md)
- [Tenure](tenure.md)
- [Default and recommended bounds](bounds.md)
- [Learning studies](learning-studies.md)
- [One simulator for users, calibration and studies](simulator.md)

## Releases and attacks

- [Release rule](release-rule.md)
- [Evaluators](evaluators.md)
- [Learning while a fifth of the units attack](learning-under-attack.md)
- [Attacks tuned against the defenses](adaptive-attacks.md)
- [The prediction guard](prediction-guard.md)
- [Finding suspects](suspects.md)
- [Making an operator's decision reach every stop](operator-overrides.md)

## Sensor files and privacy

- [Reading real sensor files](sensor-files.md)
- [Timestamps that were misread silently](sensor-timestamps.md)
- [Declared sensor formats](declared-sensor-formats.md)
- [Sensor declarations and the noise log under an independent test](sensor-declarations-under-test.md)
- [One noise log per sensor](noise-log.md)
- [Noise, the loss and stop names](privacy.md)

## Audits and archives

- [The auditor](audit.md)
- [What a passed audit means](audit-verdicts.md)
- [Independent auditor](independent-auditor.md)
- [Continuous archives](continuous-archives.md)
- [Archives in object storage](object-storage.md)

## Operations

- [Setup and governance through the real commands](operations.md)
- [One health verdict](network-health.md)
- [A complete list of proposals](proposal-list.md)
- [Explorer queries](explorer.md)
- [Unit reports and newer versions](unit-reports.md)
- [A unit repairs its own files](unit-file-repair.md)
- [Phases of a round for operators](round-phases.md)

## Tests and code

- [Benchmark harness and devnet](benchmark-harness.md)
- [The report shows where the time goes](phase-report.md)
- [Simulated units of the devnet](simulated-units.md)
- [Overload in scenarios](overload-scenarios.md)
- [The history checker](history-checker.md)
- [Faults on real processes](faults.md)
- [Random proposals during faults](random-proposals.md)
- [The whole system in virtual time](whole-system-simulation.md)
- [Stores in virtual time](store-tests.md)
- [Fault scenarios on a busy machine](busy-machine.md)
- [Finding and removing flaky tests](flaky-tests.md)
- [Restoring the fault tests](restored-tests.md)
- [Packages and names](layout.md)
- [Size of the product code](code-size.md)
