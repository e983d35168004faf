# Corrected rules of protocol version 3

An independent check of 0.2.0 reproduced four faults in the chain's rules. The options below were compared
by argument, and only the chosen ones were built.

## An outage expired a saved update

Version 2 expires a void round after N later opened void rounds, on the assumption that an outage opens only
one. That holds when validators are down. When the stores of three depots are down, validators open and close
empty rounds, and a saved update expired after N of them.

Only void rounds with an update count now, which still bounds the disk at N rounds of each kind. A void range
records `has_updates`, so a restore loads no more objects than before. Ranges of version 2 lack the flag, and
stop counting at the upgrade.

The state of a version 2 network cannot change, so its stores derive the boundary from the summaries, as they
already did for version 1, and auditors request that content too. A store that is rebuilt may report blobs as
missing that 0.2.0 had already deleted everywhere, until they leave the window.

## Returns

The 40 rounds between two returns were round numbers, so an outage or void rounds used them up: the check saw two
returns within 8 trained rounds. A counter of aggregated rounds replaces the subtraction. A release no longer ends the
count, because the manual promises the distance without that exception; at the default interval of 72 it changes nothing.

"Untrained" meant "released round 0", but a void round has the initial model under its own number, and an upgrade, a
rollback or a forced release can release that.

| Option | Verdict |
| --- | --- |
| No aggregated round precedes the released one, by the void ranges | Misses a rollback to round 0 that a void round follows, and version 1 has no ranges |
| The initial hash in the state | 34 bytes in every head, and the upgrade needs the genesis anyway |
| **Compare with the hash in the genesis** | Chosen. Every verifier has that file. |

## A delegate chose sampled keys

The seed that is revealed in round r draws the sample of r + 2 from the units of r + 1. A key that was swapped in
during r could therefore be chosen for its score: 10 of 10 entered a sample of 5%. A faulty depot that is first in
the order of round r + 1 can compute that seed too, and a second one that of r + 2.

| Option | Verdict |
| --- | --- |
| Draw from the registry of one round earlier | Stops the delegate alone, but not with one faulty depot |
| Draw from the registry of three rounds earlier | A restore loads up to five registries, and every enrollment waits |
| Refuse a key that the revealed seed samples | The chain does not know the seeds that faulty depots know |
| Active at once, but not yet eligible | A unit computes its own sampling from the threshold, and would need its enrollment record |
| **The new key waits three opened rounds in the governance object** | Chosen. Sampling and units do not change. |

Enrollment by five operators does not wait: they may change anything. Skipped numbers can put one faulty depot first
in more than two consecutive rounds, but only an outage skips numbers.

## The influence of a 2bit update

The manual said one bound, and the decoder's gain is 17/16. That gain restores an honest update's length in its own
direction, so removing it would shorten every honest step by 6%, and make the arithmetic depend on the version. The
manual now states 1.0625, and a test holds all three encodings to their published figures.
