# H1: a large proposal stalls the ledger on thin links

**Found by** two model testers, of the ledger and of the operator's tools. An enrollment of 5,000 units at 10 to
50 Mbit/s stopped all blocks until every depot had restarted.

**Cause.** Every sender repeated on a timer that knew nothing of the link: validators forwarded the whole entry to
six peers every 250 ms, leaders repeated their block as often, and stores resubmitted every 2 s. Votes waited behind
those copies in one FIFO queue per peer, or were dropped. No timer allowed for the size of a block.

**Fix.**

- The send queue holds one large message of each kind, sends it in fragments of 8 KiB that small messages overtake, and
  drops copies and obsolete messages. The engine's timers stay, since they also cover restarts of the receiver.
- From view 3, the timers and the lower bound of the block time allow for the transfer of the leader's block.
- A retry to all peers waits for the transfer time of the entry.
- A store repeats entries at once only to a validator whose request failed, and otherwise within 32 KiB/s.

**Options not taken.** A second connection for large messages cannot abandon one halfway without a new handshake.
Doubling alone needs, by calculation, about 50 s for 1 MB. An allowance from view 1 would let a hostile leader hold every one of its
blocks for seconds by sending slowly. Now it gains time only after an honest leader has failed, and only for
the bytes that the validator itself has pending.

**A second cause** showed in the test without fragments. Go's chunked reader returns only when its buffer is full, so a
frame that needed more than 2.5 s looked like a stall, and the receiver redialed for ever. Reads and chunks are now limited,
also in feeds.

**Tests.** `TestLargestEntriesCommitOnThinLinks` runs daemons in virtual time at 10 Mbit/s with 20 ms of delay. On 0.3.0 no case
commits within its minute.

| Case | Bytes | Time to commit |
| --- | --- | --- |
| 5,000 units with the longest names | 825,527 | 6.5 s |
| The same at one validator, two others down | 825,527 | 12.1 s |
| 2,000 updates | 1,038,000 | 7.6 s |
| Both, two validators down | 1,863,527 | 9.7 s |

Also `TestLargeBlockCommitsOnThinLinksWithoutFragments`, `TestSmallMessagesOvertakeALargeOneAndCopiesAreDropped` and
`TestRepetitionsOfDeliveredEntriesUseLittleOfAThinLink` (0.3.0 repeats 13.6 MB in 30 s). Both testers' scripts pass.

**Cost.** The peer stream has a new frame type, used only if the receiver asks for it. Validators of 0.3.0 still flood their own
links, so large proposals on thin links should wait for the end of an upgrade. From view 3, a hostile leader can delay a block by
16 s per MiB of pending entries. A validator that dropped an entry because it lagged gets it again later than before.
