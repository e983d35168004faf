# One health verdict

## Problem

With three depots down, or three stores down and every round void, `status` printed seven rows and no conclusion, and the explorer stayed green. The only quick source of facts is `/v1/status`, which is unsigned and comes from two hostile depots too.

## Options

| Option | Result |
| --- | --- |
| Count the stores' claims | Two liars hide a stall of three depots forever. |
| Only the age of the last signed block | Cannot be falsified, but an idle block is due after 5 s, two faulty leaders add 2 s, and a leader may backdate by the clock skew and a view timeout. The safe limit is 14 s. It names no cause, and misses three dead stores until the round ends. |
| Signed heartbeats on the ledger | Not built. A stalled ledger records none, and a liar signs its lie. |
| Blocks decide, and claims of three depots shorten the limit and name the cause | Chosen. Three depots include an honest one. |

A store also knows when its last block arrived, which needs no allowance for clocks, so its limit without any claim is 9 s. The time is the median of five or more depots' clocks, so neither the reader's clock nor two liars move it. The third-latest claimed block time counts as progress; otherwise a slow `status` or a store that catches up would report a stall.

One honest depot down and two that falsely claim a full disk read as `too_few_stores`. That is three faults, and the two could equally stop for real.

## Measurements

A devnet with a 3 s period, on a machine with a load average near 300. Processes were paused with SIGSTOP, so no connection was refused. One run each.

| Paused | Store says `stalled` after | Duration of `status` |
| --- | --- | --- |
| 3 depots | 2.0 s for the stores, 5.6 s for the validators | 9.0 s |
| 3 validators | 6.1 s | 0.1 s |
| 3 stores | 3.2 s | 9.1 s |

`status` spends 5 s on a silent store before it asks another for the head, and 4 s on the statuses. The drill also showed healthy stores as `catching_up` during a stall, because their last block was old; a store with the reader's own last block no longer is.

## Several tasks, and several faults

The verdict compared the `min_updates` of one task with the updates of all, so a void task read as healthy beside a busy one, and `status --task` disagreed with the stores. A header has only the total. A store knows each task's count, but `status` would have to read the round's blocks, and the two must agree. Both therefore use what the header proves: a task has at least the updates beyond the other samples. The price is that a recovered task can stay `degraded` until its cutoff. The network is `stalled` only while no task trains.

Returning the first finding let an overdue task hide the lost content that caused it. A series per cause in `fedledger_network_health` would break dashboards that expect one, so the cause stays single, faults of depots precede an overdue task, and the text names every degraded condition.
