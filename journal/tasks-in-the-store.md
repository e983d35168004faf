# Tasks in the store

## Problem

A store was written for one model. It had one aggregation, one manifest per round, one blob size and one retention. With
up to 16 tasks in a round, each of those assumptions could lose data or let one task stop the others.

## Design

- Publication and model sync run once per task, on the task's snapshot (`mirror.RestartForEachTask`).
- `mirror.LoadClosedRound` returns the manifests of all tasks, also of an overdue one. Pruning, repair, scrubbing and the
  blob route read only that, so none of them can act on a part of a round.
- A certified task keeps exchanging sums until its next round opens. Slower stores then finish their own computation
  instead of downloading three model files.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Repair | One repairer over all tasks, with expiry cursors per task | One repairer per task: suspects, takeovers and the confirmation of siblings concern a disk, not a task |
| When repair takes a round for finished | When the network has opened the next | When every task has a summary: one task with a lost blob would stop the repair and pruning of all |
| Expiry | Per task, by punching holes | Deleting a round only as a whole: one task without expiry would keep all others. Compaction: at its threshold of a quarter, tasks that expire in turn would copy a round about three times (calculated) |
| Memory of running sums | One limit of 256 MiB for all tasks | A limit per task: 1.6 GB for eight tasks of 8.65M parameters (calculated) |
| Slots for assembling sums | Per task | Shared: a task that waits for a lost blob would hold them |

## Limits that one task had hidden

- Each aggregation holds one control connection to every store, and the pool had 16. It now has 14 and two per task.
- A batch with another blob size replaced the active pack, so two tasks would have created a file per batch. Active packs
  are now kept per size. The sizes of a batch are still synced one after another.
- A wrong first version counted only open tasks toward the limit on offers. A peer sees the next round first, so its
  offers would have met a limit near zero.

## Measurements

`BenchmarkTasks` has seven stores in one process on four cores, tasks of 8.65M parameters, and 1,400 updates of `1bit/8`
per task in seven holder sets. It covers the time from the commit of the updates until every store has every model,
without uploads, patches or speculation. Disks are in memory. One run each:

| Tasks | CPU per store | Live heap of publication per store |
| --- | --- | --- |
| 1 | 2.0 s | Not measured |
| 8 | 16.3 s | 540 MB, the largest of 13 heap profiles of a second run, divided by seven |

The cost is linear in the tasks, and eight cores need at least 2.0 s for it.

With one task, `BenchmarkCutoffToCertificate/stores=1` took 445 ms (375 to 865) before and 405 ms (353 to 462) after:
medians of four alternating runs on 32 cores. That is no measurable change.
