# Checkpoints and the mirror

## Problem

A unit needs proof that its update is committed, and a returning client needs proof that today's
ledger extends the one it last saw. Neither may load a validator, and neither may wait because one
validator is faulty.

## What readers verify

A commit certificate proves one block. Linking it to an old one takes every header in between, about
800 for each missed round. Headers are therefore also leaves of an RFC 6962 log, and validators sign
its C2SP checkpoint after their fsync. That adds one message delay to a receipt, and makes catching up
logarithmic. Two signed roots for one size are also evidence that standard tools can check.

Tiles are generated on request from the stored hashes, in every partial width. Tessera's `fsck` package
verifies the served log in a test, and fails when a tile, a bundle or the checkpoint is changed.

A store publishes two positions. Its own work follows committed blocks, without waiting for the
checkpoint. Readers get only what five signatures cover. A checkpoint is written without an fsync: its
blocks are already durable and any validator repeats it, so the receipt path has one fsync less.

## Following validators

| Option | Assessment |
| --- | --- |
| One feed, replaced when it fails | A validator that sends heartbeats but withholds blocks looks like an idle network for the 5 s between empty blocks. Every receipt of the depot waits that long. Not built. |
| One feed, and polls of other validators for their height | Shortens the wait to the poll interval, but adds a protocol in which heights can be false. Not built. |
| Three feeds at once, first copy wins | One of three is honest, so no fault needs to be detected in time. Chosen. |

The cost is three copies of the ledger on the link, under 6 MB a round beside 2 GB of blobs. A feed
without a current checkpoint for 8 s is replaced, which matters only when the depot's own validator is
down while both other feeds are hostile. With no working feed, the mirror polls the public interface of
other stores without pinning their keys, because a new store knows only the keys of the genesis.

## Measurements

Shared 32-core AMD EPYC machine under other load.

| Measure | Result |
| --- | --- |
| Catching up 10,000 empty blocks, grouped fsync, signatures on one core | 2,690 blocks/s |
| The same with commit certificates verified on all cores | 10,200 and 17,900 blocks/s |
| New round on the feed until 8,000 long polls over TLS have the head; clients and server share 8 cores | 220 ms |

Commands: `go test ./internal/daemons/store/localledger -bench CatchUp` and
`go test ./internal/daemons/store/server -bench LedgerRoundOpening -cpu 8`. The descriptor limit of the machine
did not allow 20,000 polls with both ends in one process.

A head is encoded once. A poll for the next round wakes only when the round number changes, and a poll
for a receipt only for its own update, the checkpoints until that is covered, or a change of phase.
