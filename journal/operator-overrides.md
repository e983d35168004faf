# Making an operator's decision reach every stop

## Problem

A review of the release rule together with governance found two ways in which stops kept a model that
operators had withdrawn.

- The effect of a rollback on the release was computed when its round ended. A `replace-model` in the
  same round cancelled it, and an earlier `force-release` prevailed over it. In two rounds, the same
  proposals had another result.
- A unit obeyed a rollback or hold only while the state showed it. One that was offline until the next
  release compared that with the withdrawn model. A backdoor need not raise the held-out loss, so the
  unit could decline every later release.

## Options

| Option | Why not |
| --- | --- |
| A special case for each pair of proposals | Three kinds of proposal give nine pairs, in three implementations. |
| **A rollback becomes a forced release as it commits** | Chosen. A test compares every pair in one round and in two. |
| The unit reads the summaries that it missed | It fsyncs its checkpoint before it acts, so a power loss in between forgets them. |
| The unit lists the proposals since its model | About four requests per proposal, including blocks, on a cellular link |
| **`override_round` in the state** | Chosen. It costs at most 5 bytes per head, and a unit compares it with its own record. |

A unit that missed an override [looks up its model](bugs/k150-missed-override.md), and compares the next release with that.
