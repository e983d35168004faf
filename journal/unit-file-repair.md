# A unit repairs its own files

## Problem

Emptying a file of a stopped unit, or flipping one bit in it, made the unit exit at every start if the file was its checkpoint, its state or its directory marker. An empty pinned model stayed empty. Nobody visits a unit. The options were compared by reasoning; only the chosen ones were built.

## The checkpoint

| Option | Verdict |
| --- | --- |
| Start from the genesis | One bit lets the height go backward, and loses the current addresses. |
| Two slots, written alternately | No extra write, but the surviving slot can be one view old. |
| Two equal files, both synced before a view is used | Chosen. One more small write per view. After a crash between the writes, the later view wins. |

If both are damaged, a library client or command refuses to start, because a person can restore the files. A unit sets `ResetDamagedState` and starts from the genesis, with three depots compared. It gains unattended recovery and loses the detection of a rewrite of earlier history.

## A flipped bit or a newer release?

`"version":1` is one bit from `"version":3`, and the file of a newer release must not be overwritten. The JSON files therefore end with a checksum field, which is checked before the version. Release 0.1.0 ignores that field, so the format version stays. A pending update needs no checksum: it is used if its signature and hash verify, whatever its version says.

## The other files

- The model is hashed every round, since the application reads it while the unit runs. A pinned model has a copy, because the stores may have expired it.
- One receipt is verified per round. Verifying all 1,000 at the start would delay the first round, and miss later damage.
- The genesis file has a copy. Downloading it would need addresses and a trusted hash from other files.
- `unit.toml` is not repaired: damage cannot be distinguished from an edit.
