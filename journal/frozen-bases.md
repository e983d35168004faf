# Frozen bases

## Problem

Frozen tensors were part of the model. Each round converted them to F32, hashed them and stored them twice, in the model
file and in the copy: 203 MB per round and store for a LoRA update of 17 kB on 25 million frozen parameters. They counted
toward the limit of a model, lost their dtypes, and could not be packed or sharded. Operators had to repeat with `--freeze`
what the trainer already said with `requires_grad`.

## Design

The frozen tensors are one safetensors file that no rule reads. The decisions below were made by counting; only the chosen
options were built.

**Who names the base.** The schema has its hash and size, so a rollback cannot cross a change of it. `ModelHashes` repeats the
hash. Pins, the index of model files and retention already worked on the files of a `ModelHashes`, so they keep a base
as long as any model of any task names it, without a rule of their own. The model file names it a third time, in its
metadata. An installed, pinned or kept model then finds its base without the ledger, and so does `load_model`.

The 8-bit copy does not name it. A replacement with the same adapters and another base therefore has the same copy, and
a unit would have kept the old base; it compares that hash too.

**How a unit downloads 4 GB.**

| Option | Why not |
| --- | --- |
| One hash, checked at the end | One wrong byte from a hostile depot costs the whole file in cellular traffic |
| The segments of other files, authenticated from the end | Needs a saved cursor beside the file, a store and not a mirror, and 64-bit sizes in every user of segments. Damage costs the whole file. |
| Many content-addressed files | A trainer needs one file to map, so a unit would hold the base twice |
| **The hash of each 4 MiB in the schema, and range requests** | 32 kB of configuration for 4 GiB |

The file is its own record of progress, and repair is the same loop as the download. A piece takes 335 s at 0.1 Mbit/s, more
than a round, so a download also continues within a piece. In virtual time, two preferred depots that corrupt, truncate, delay
or never end their pieces add at most four pieces to a base of nine.

**Small frozen tensors stay in the model file**, up to 1 MiB. A trainer in another language that freezes a mask would otherwise
have to learn a second file, for no gain.

**A trainer may omit any tensor**, which then counts as unchanged. Requiring the trainable ones would have meant carrying the
schema with every model that is opened from a file. A name that the model lacks is still an error, so a misspelling is not silent.

**Stores** fetch a base in a loop of its own, because the loop of the current model restarts in every round and would never
finish a slow download. Scrubbing reads a base once per pass instead of once per round. The verification of an open file lasted one
minute, after which any request made a store hash 4 GB again; it now lasts a minute per 64 MiB.

## Measurements

The example, with 25.2 million frozen and 131,585 trained parameters, in a devnet of three units and four rounds: each store
holds the base of 50.4 MB once, and 1.19 MB per round (model 530 kB, optimizer state 526 kB, copy 135 kB). An update has 16.9 kB.

One run with a base of 4.16 GB, as 124 BF16 tensors in four shards, and a million trained parameters. Five of seven depots ran.
All processes shared four cores of a machine with a load of about 60, and a memory filesystem, so no time includes a disk or a link.
The trainer was a shell script that does not read the base.

| Step | Time | CPU time | Peak resident memory |
| --- | --- | --- | --- |
| `genesis create` | 14.9 s | 14.9 s | 71 MB |
| `proposal create replace-model` | 6.5 s | 6.5 s | 57 MB |
| `proposal submit`, to five stores | 26.3 s | 23.6 s | 54 MB; each store 59 MB |
| A unit's start to its first saved update | 33 s | | 66 MB |
| The same with a 32-bit x86 binary, over six rounds | 111 s | | 60 MB |
| `model get` | 35.1 s | 20.7 s | 64 MB |
| `audit` | 33.1 s | 18.9 s | 101 MB |
| A new store fetches the base from its peers | 15.4 s | | 3.4 GB, before the limit below |

The last line was a bug of striped downloads, which requested pieces however far their verification lagged. A limit of 64 pieces
slowed a model of the Large workload by up to 37% in virtual time, with two silent depots. The limit is 256 MiB, which such a model never reaches.
In virtual time with a slow disk, the read-ahead of a file of 512 MiB falls from 435 MiB to that limit.

Commands hash the file twice in one pass, for the whole and for the pieces, and `genesis create` does so again while it writes.

## Faults found by testing

| Case | Before | Now |
| --- | --- | --- |
| A flipped bit in the base beside a model file that a command reads | The damaged file became a valid base with another hash | Refused, for one more pass over the file |
| Power loss at the last piece of a unit's download | All pieces again, as nothing was synced | That piece again |
| A base copied to a unit before its proposal | Deleted within a round | Kept: an empty `.used` file marks the bases that the unit may delete |
| Two mirrors that ignore `Range` | A failed verification | One stream |
| Pieces of a 400 MiB base through a cold nginx, with 12 MB/s to its origin, and three clients that time out after 4 s | nginx fetched the whole file; 8 of 9 pieces took over 5 s or failed | Each range is cached by itself; 0.3 s |
| A running statistic in a module with frozen and trained weights | Frozen, so never averaged | Trained. Other buffers there stay frozen, because they are mostly masks and tables. |

## What remains

- A replacement takes effect in the next round, so rounds are void until enough units have the new base. Nothing announces a base earlier, and
  all units start their downloads within one round. That was not measured with a fleet.
- An operator uploads the base to every store, and an interrupted upload to a store starts again.
- A unit and `model get` request one piece at a time, which leaves the link idle for a round trip per 4 MiB.
- Schemas from before release 0.3 can have frozen tensors that the copy rounds. Their blocks cannot change, so the unit keeps its code for them.
