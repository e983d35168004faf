# Ledger formats and state

## Encoding

Hand-written binary codecs would need an encoder and a decoder for each of about 40 types, in Go
and again in every auditor. Deterministic CBOR with structs as arrays needs none. CBOR decoders are
lenient (the Go library pads a short byte string into a fixed array and reads null as zero), so
`Decode` encodes the result again and compares the bytes. That costs a second pass and leaves one
encoding per value. The two unions are maps with one integer key, so a new kind of entry or action
changes no existing bytes.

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
