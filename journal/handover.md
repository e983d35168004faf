# Former stores and staged models

## Removed stores

Five holders each replaced their store during one round. The round never finished, and `status` showed no missing blob. Stores asked only the current roster, and counted only finished rounds.

| Option | Objection |
| --- | --- |
| A draining state in the roster | A rule change, so version 1 keeps the fault, and an operator can skip the state |
| The removed store pushes its content | Until the push ends, which can take days, its blobs are unreadable |
| **Stores derive the former addresses from the ledger, and ask them last** | Dead addresses cost one connection attempt per 30 s while content is missing |

A replaced depot's store still follows the ledger through the public API, so it accepts the new keys. The list holds 32 stores per depot, and so a hostile operator displaces only their own. A database of release 0.1 starts with an empty list.

The successors report the handover, not the former store, which `status` cannot authenticate. It is complete only after the round of the removal has ended, because an update that the former store attested can commit until then.

## Slow feeds

Two feeds that sent one block in 6 s counted as progress, so the store never polled: 11 of 202 blocks in a minute. Judging by the age of the last block would depend on the clock. Rotating the feeds would delay current blocks by a handshake. A store now compares its head with one depot every 2 s, and had all 202 blocks after 10 s.

## Staged models

The staging request held the complete proposal, and one store forwarded it before anyone had the file.

Sending only three signatures stops a store, and works in version 1. It does not stop a hostile operator who holds the complete file. So version 2 also requires five store signatures on the proposal's hash, as for an update. A store records each attested model on disk, and keeps it until the sequence number is used or the proposal expires. Otherwise a proposal could be committed after the files had been deleted as unreferenced.
