# Naming the resource that limits rounds

## Problem

Overloaded rounds were void or small, and nothing said why. The ledger cannot: 30% of the sampled units
are missing in a normal round, and every normal round saturates the link for a while.

## Decision

A store takes 32 samples per round period of whether work waits for each resource, and reports those at
60% or more. The verdict needs three depots, so two hostile ones cannot fake it, and a round that lacks updates.

| Attempt | Result |
| --- | --- |
| Pressure stall information for the CPU | Not built: it describes the host, and was 40% on a machine whose stores kept up. The run and wait time of the store's own threads is used. |
| Disk: a backlog, or a batch older than 100 ms | Named nothing at 1.5 MB/s. Admission keeps the queue short, and a batch of one blob is young for most of its 170 ms. Counting the duration of the last batch too gives 0.63 to 0.84. |
| Link: writes wait for the pacer | Also true on one shared core with no link limit, because the pacer measures the delay of the CPU. A sample with a saturated CPU now does not count for the link. |

`status` named the resource in one run each of the overload scenarios `link`, `descriptors`, `cpu-short` and `disk`.
