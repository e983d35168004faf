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

A transition is a proof and not ledger content, so the certificate also serves version 1. There it is
only the fallback, because readers of release 0.1 cannot parse it. Feeds no longer wait for the
checkpoint. They send it when it arrives, and at the start of every connection.
