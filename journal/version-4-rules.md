# Corrected rules of protocol version 4

Six bugs needed a block rule. `Proposal` and `State` gain fields, and the upgrade converts no state. The options
were compared by argument, and only the chosen ones were built.

## The lifetime of a proposal

| Option | Verdict |
| --- | --- |
| Validators refuse a late proposal without a rule | The time must be signed, and a hostile proposer could still include it |
| A change of the period voids all open proposals | One depot's or a delegate's proposal would depend on the operators, and it would still end early |
| Sign a wall time | After wrong clocks, the last block is ahead of it, so the `time-offset` that repairs them would be expired |
| **Sign a ledger time** | Chosen. `create` counts from the later of the last block and its own clock, [checked against the depots](bugs/k109-wrong-clock-extends-lifetime.md), plus the offset. |

`expiry_round` stays: a proposal that was signed before the upgrade remains valid, and `--expires-after 0s` uses it.
Stores keep a staged model until a round number. Staging needs the operators' next sequence number, so no change of the
period can precede the commit, and a store converts the time into that number without a new file format.

## A corrected rollback

Versions 2 and 3 give two proposals [the same release in one round as in two](operator-overrides.md), so a mistaken
rollback reached the stops although training never used it. Only a later rollback now cancels that release. A
`replace-model` still does not, because the rollback may withdraw a harmful model. A `force-release` of the round is restored.

## Abandoned rounds

An abandoned round with an update counted toward the expiry of earlier void rounds, although it can last a second.
It no longer does. Each abandonment needs five operators, so nobody else can fill disks that way.

## Proofs of absence

The block that closes a round [commits to the units without an update](bugs/w9-three-denials.md).

## Concurrent changes of endpoints

A proposal can [sign the endpoints that it overwrites](bugs/k240-waiting-proposals-undo-each-other.md).

## Withheld seeds

A depot that withholds its seed [loses its turns](bugs/kx11-sampling-and-overrides.md).

## Units of release 0.3

They cannot verify a head of version 4. They log the release that they need and keep their model, but get no later
release or rollback. The chain cannot wait for them, because a compromised unit could withhold its report forever. `submit`
therefore refuses the upgrade until every enrolled unit has reported support, or the operator states the number of the others.
`TestExternalRollingUpgradeFromThirdRelease` runs that with the binaries of 0.3.0.

## Left out

[KX8](bugs/kx8-replayed-blobs.md), [S10](bugs/s10-blocked-releases.md) and the rest of [K242](bugs/k242-wrong-clocks-in-a-stall-extend-lifetime.md) have their reasons.
