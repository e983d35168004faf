# How a late unit learns that its update is not saved

## Problem

A hostile store can serve a closed head for a saved update, so a unit checked the round's manifest. That grows with the sample. At
0.04 Mbit/s it took 37 s, and in `compact/slow-units` over a minute.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A Merkle root of the updates, for a proof of absence | Changes the ledger format and three verifiers, and does nothing for version 1 |
| The end of the manifest, verified through SHA-256 chaining values | The updates are sorted by unit, so that is half of them on average, and all at worst |
| One store collects signed denials of three depots | A new signature domain and peer route, for a statement that only the unit needs |
| The unit asks three depots | Its connections are already pinned to the store keys, so no format or route changes |

One of three depots is honest, and an honest store that lacks blocks of the round returns an error instead of a denial. Only denials under
the keys of the current roster count, because a retired key may have leaked.

## Result

With 0.04 Mbit/s, 200 sampled units and a period of 150 s, all 57 late units had their outcome 0.5 to 5.8 s after the deadline. That does not
depend on the sample size.

The costs: a late unit must reach three depots instead of one. Beyond the fault model, three hostile depots could make it report a saved update
as late, which used to need five validators. The update would stay saved.

Protocol version 4 has [the proof of absence](bugs/w9-three-denials.md).
