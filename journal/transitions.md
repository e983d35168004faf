# Proving a key change

## Problem

A transition was the outgoing set's checkpoint of the change, which is signed after the commit. Two
Byzantine depots and an outgoing validator that stops leave four signers. The chain continued, and no
store or reader could follow it.

## Options

| Option | Assessment |
| --- | --- |
| Sign the checkpoint together with the commit vote | Keeps the format, but is unsafe: a checkpoint has no view, so signatures from several views can add up for a block that never commits. |
| Do not vote past a change before its checkpoint exists | Turns the stalled readers into a stalled chain. |
| Use the block's commit certificate | It exists by definition, and the header names the new set. Chosen. |

A transition is a proof and not ledger content, so the certificate also serves version 1.

Release 0.2 used it there only as the fallback, because readers of release 0.1 cannot parse it. Validators
collected the checkpoint of each change for an unlimited time, feeds repeated it on every connection, and
stores fetched and indexed it. Release 0.3 removed those 150 lines: they served only programs that can no
longer upload. Readers still verify the checkpoint form, which stored receipts and archives contain.
