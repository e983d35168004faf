# Votes outside the ledger database

## Problem

Votes were rows of the ledger database. Rebuilding a damaged database therefore meant a recovery, which
needs five other validators, so it could not end with two depots down.

## Options

| Option | Assessment |
| --- | --- |
| Replace one file atomically per step | Two fsyncs per vote, and a proposal of up to 2 MB is written again with each. Not built. |
| A second Pebble database, or any log that drops an invalid tail | A flipped bit in the last record looks like an interrupted write, so a sent vote is silently forgotten. Not built. |
| Abstain after any invalid tail | A power loss at three depots would stall the chain forever. Not built. |
| Append, fsync, then store the synced size in the header without an fsync | One fsync, and damage differs from an interrupted append. Chosen. |

One case remained undetected: a power loss before the header is written back, together with damage to
exactly the last append. [A second fsync](bugs/kl1-forgotten-vote.md) has since closed it.

## What the separation needed

- A vote that completed a certificate was sent but never stored, because the block replaced it. The log
  must now cover that height. Such a step, and a leader's commit with its next proposal, take two fsyncs.
- The ledger is written first. In the other order, a power loss leaves validators abstaining at a height
  that nobody has stored.
- A crash between the two writes leaves such a vote only in the block's certificate. Peers later showed it
  as proof of an old disk, and an intact validator went into recovery. A seed found this; the log now
  covers the ledger at every start, and the simulation reports any needless recovery.
- A rebuilt validator must not respond as intact below its votes, and must not vote in a closed epoch.

## Cost

`BenchmarkSubmitToCommit` at 100 entries/s, three alternating runs on a shared 32-core machine with a load
average above 250. The medians suggest a cost of several ms with five live validators, where more votes
complete a certificate, but the noise is as large.

| Live | p50 before, ms | p50 after, ms | p99 before, ms | p99 after, ms |
| --- | --- | --- | --- | --- |
| 7 | 10.2, 10.5, 10.8 | 12.9, 20.2, 10.3 | 49, 36, 38 | 48, 2,203, 35 |
| 5 | 22.7, 11.8, 11.3 | 19.7, 20.7, 17.0 | 54, 441, 32 | 50, 57, 41 |

## The block that ends an abstention

A validator that commits block H and votes at H+1 drops its votes of H, and never votes there again. If it
was the only honest committer and then lost `ledger/`, four honest validators waited forever for its vote, while it
waited for their block. The simulation hid this: its repair phase gave such a validator its ledger back.

| Option | Assessment |
| --- | --- |
| Vote at H again | Safe only with all its votes of H. A validator that synced H, or recovered at H, has none. |
| Keep the votes of two heights | The commit certificate may hold votes that two hostile depots sent only to this validator, so H needs further views, and the signing record a second form. |
| Drop the votes only after a checkpoint of H | Delays each vote by a round trip. |
| **Write block H and its certificate with the signing record that covers H** | One more copy of each block, in a write that happens anyway. The restart rule and its model are unchanged. |

A start that advances the signing record, and the end of a recovery, write the block too; the first draft missed both.
The simulation now restores only the parent of the last block, and only after all its honest holders, at least three, have lost it.
Scripted attackers may now also withhold all commit votes.
