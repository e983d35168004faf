# Protocol versions

## Problem

Every format shared the constant 1, and no rule could change without a new genesis. Version 1
history must keep its bytes, because hashes and signatures cover them.

## Encoding

| Option | Cost | Verdict |
| --- | --- | --- |
| One set of types per version, with conversions | Every type that contains a changed one doubles: a new envelope field changes the certificate, entry, block and receipt | Rejected |
| Maps in place of arrays from version 2 | Two encoders, and a nested value such as `Parameters` has no version to choose by | Rejected |
| Trailing optional array elements | A late field forces zeros for all earlier ones into each envelope | Rejected |
| One trailing map that is omitted when empty | One byte per field, and a custom marshaler per extensible type | Chosen |

A struct tag marks the fields of version 2, and one reflective walk refuses them in version 1, so a
new field cannot be forgotten there. The CBOR library's `omitzero` never omits a structure that is
encoded as an array; the golden files caught that, and the extension is now filtered before encoding.

## Activation

A validator's support is a proposal with one signer. A new kind of entry would have needed its own
case in the pool, the submitter, the explorer and three verifiers. Support can commit only after the
operators' proposal, so until then a version 1 ledger holds nothing that 0.1 cannot read. Afterwards
only the governance object has a new field, and units never read that.

A binary cannot know a later release. Storing the release beside each version would not help a unit
that meets an unknown head, so versions are numbered after releases: version N needs release 0.N.

## Proposals that were prepared together

A version 1 proposal holds all parameters, so the second of two restored what the first had changed.
Naming the base by hash and refusing a mismatch is safe, but five operators would have to sign again.
The proposal carries its base instead, and the chain applies the difference. Lists have one element
per group, so a changed list is refused once the schema differs. On a version 1 network, and for
endpoints, the proposal file records the hash of what it overwrites, and the commands refuse a mismatch.

## Delegates

Making a withdrawal immediate would not protect a revocation: the delegate can swap one second before
it, and collecting signatures takes hours. Enrollment and revocation became idempotent instead, so no
swap invalidates either. A revocation does not follow a swap to the new key, because a technician's
replacement of a compromised unit looks the same on the ledger; `proposal show` names such units.

## Weak keys

The check decodes a curve point. Doing so for each unit whenever a genesis file is read would add to
every start of every unit, so only its author and signers do. The chain checks new keys in proposals,
and the key of each envelope, which also covers keys that version 1 enrolled.
