# A committee instead of constants

Seven depots, and the thresholds 2, 3 and 5, were constants in 116 files. `protocol.Committee` is now the set of occupied
slots of a roster or a validator set, and gives n - f, f + 1 and 2f + 1 separately. No format or behavior changed.

| Representation of a roster | Result |
| --- | --- |
| A slice | Rejected. Governance copies rosters and compares validator sets by value, so each copy would have aliased silently, and a short array from a peer could have caused a panic. |
| 16 slots, encoded without the trailing vacant ones after the seventh | Chosen. Seven depots have their released bytes, and an index below 16 is always in range. |

The price is that a vacant slot holds the zero key, whose signatures anyone can forge. `MultiSignature.Verify`,
`FindDepot`, `ListKeys` and the merging of checkpoints therefore exclude it, and loops use `Roster.All`. Holder sets in peer
paths are varints, which equal the former bytes up to seven depots.

[depot-counts.md](depot-counts.md) has the other counts, and [depot-changes.md](depot-changes.md) a committee that changes.
