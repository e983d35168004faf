# Ledger formats and state

## Encoding

Hand-written binary codecs would need an encoder and a decoder for each of about 40 types, in Go
and again in every auditor. Deterministic CBOR with structs as arrays needs none. CBOR decoders are
lenient (the Go library pads a short byte string into a fixed array and reads null as zero), so
`Decode` encodes the result again and compares the bytes. That costs a second pass and leaves one
encoding per value. The two unions are maps with one integer key, so a new kind of entry or action
changes no existing bytes.

The library later bounded the audit and the restart. It decodes a byte array one element at a time,
and it continues after an error, so a block's entries had to be decoded and checked one by one.

**Rejected: our own codec** (commit 1e1ab56). It covered the protocol's shapes by reflection in 355
lines, and left other types to the library. Its gains are under "Tenfold rounds" and in
[audit.md](audit.md). It was a second implementation of the bytes that every hash and signature
covers, and a fuzz test against the library found a difference at once: a pointer to an empty union
is not omitted. Commit 203a9e2 removed it.

**Chosen: the library's hooks.** Hashes, keys and signatures have `MarshalBinary` and `UnmarshalBinary`.
In three alternating runs on a loaded machine, `UnmarshalBinary` cut building and restoring height 0
from 207-247 to 104-131 ms. A pointer receiver for `MarshalBinary` avoids a copy; applying 14,000
updates took 63-82 instead of 73-107 ms, which is within the noise.

## Snapshots

Restart time must not grow with the ledger, and an auditor must be able to start at one round.
Separate snapshot files would be a second format that auditors could not verify. Instead the state
names all of its parts by hash, and pending governance changes are empty whenever a round opens. Each
opening block is therefore a verifiable snapshot, and one function, `chain.Restore`, serves
validators, stores and auditors.

The replay window was the trap. A live chain forgets old blob hashes while a restored one reloads
them from manifests, so raising `replay_window` would have made the two disagree. The state now
holds the first round of the window, which never decreases. Retention uses the same rule, so raising
it cannot promise content that was already deleted.

Keeping the sample in the snapshot made `Restore` size a slice by the signed `sampled_count`. Colluding
validators could thus end an auditor with an allocation of 137 GB. `Restore` now bounds and checks it.

## One store key per depot

Per-store keys would change at commit, in the middle of a round, and would invalidate attestations
in flight. Quorums count depots, and one stolen store already makes its depot faulty, so the stores
of a depot share a key. Certificates become a bit set and signatures, and adding a store is only an
address change. The cost: a stolen store machine needs a key rotation signed by five operators.

## Sequence numbers

With one counter for all proposals, a single hostile operator could invalidate every proposal that
five others were signing offline, by changing its own address. Operators together, each operator
alone and each delegate have separate counters.

## The size of the genesis file

Timing every command with 200,000 initial units showed one common cost: the 26 MB genesis file. The
first parser held the text twice and the CBOR encoding once. A reader peaked at 146 MiB. A unit
peaked at 101 MiB and spent 3.4 s of CPU, because it collected garbage continually above its 40 MiB limit.

Decoding one unit at a time and hashing the encoding incrementally gives 74 MiB for a reader, and
59 MiB and 0.9 s for a unit. The reader's 0.6 s hardly changed. A genesis file that names the
unit list only by its hash would remove that too, but changes a frozen format and splits the trust
root into two files, so it was not built.

Most of the 0.6 s is `encoding/json`. Commit 5597d71 bypassed it, in both directions, for units in the
exact layout of `FormatFile`, and saved about 0.4 s. That was rejected: it gave the trust root two
parsers, and depended on how `json.Decoder` buffers, for a cost that is paid once per process.
Validation no longer builds an error label for every unit.

A store's peak on its first start was mostly the collector's target: four times a live heap that held
several temporary copies of the unit list. In runs of 25 s with 14 daemons, three stores peaked at 268
to 424 MiB before, and at 472 to 476 MiB after the changes to parsing and storage. Raising the target
only after the start gave 352 to 376 MiB, and not caching the encoded registry 246 to 316 MiB. Trimming
the unit slice by a copy saved a store about 25 MiB but cost every reader 10 MiB, and was not kept. A
validator stays at its soft limit, 186 to 211 MiB, before and after. These peaks were measured with the
rejected codec and parser, and not again without them.

## Tenfold rounds

`BenchmarkTenfold` in `internal/ledger/chain` has 200,000 units, 20,000 sampled and 14,000 updates. Times are
milliseconds. The last three columns are three runs on an idle machine; the second is single runs of
the intermediate commits on a loaded one. The codec and the direct unit list were rejected, so the last
column is the current code. It comes from a later set of runs, alternating with the codec.

| Step | Gain of each change | Before | With codec and direct list | Libraries only |
| --- | --- | --- | --- | --- |
| Parse the genesis file | Codec 536 to 532; direct unit list 119 | 401-499 | 75-101 | 353-397 |
| Format it | Direct unit list 330 to 86 | 238-322 | 47-62 | 252-332 |
| Build height 0 and restore it | Codec 237 to 122 | 155-185 | 64-77 | 106-149 |
| Apply the updates | Codec 141 to 79 | 49-60 | 37-47 | 45-58 |
| Close the round | Codec 84 to 64; kept sample and sort by key prefix 14 | 51-56 | 9-10 | 9-21 |
| Open a round | None: it hashes 200,000 scores | 34-40 | 38-39 | 36-42 |
| The same with a full replay window | Sweeping one of 16 shards 189 to 47 | | | |
| Restore after nine rounds | | | 173-188 | 306-318 |
| Restore with a full replay window | All changes, with the codec, 10,700 to 5,000 | | | Not measured |

Closing and opening were thus 0.1 to 0.2 s per process, and do not alone explain a publication time of
3.7 s. The replay index of that size holds four million hashes in memory, which was left as it is.

## A large proposal stalled consensus

With 200,000 units and all 14 daemons on four busy cores, a revocation of 5,000 units did not commit
within two minutes, and neither did any other block. I first suspected that slow leaders were skipped as
stale, but only six views passed in 40 s. A profile showed 83% of a validator's CPU in `CheckProposal`.
Each peer forwards an overdue entry four times a second, and the check of each copy cloned the unit
list, in the goroutine that reads that peer's votes. Once copies arrived faster than they were checked,
votes fell ever further behind.

A validator now caches a successful check by entry and block hash, as it already did for signatures.

| Validator | `proposal submit` |
| --- | --- |
| Checks every copy | 2.9-3.8 s in three of six runs; no commit within 40 or 120 s in the others |
| Checks once per block | 1.2-1.9 s in all ten runs, three of them alternating with the row above |

Enrolling 5,000 units takes 2.7 to 3.5 s with the cache.
