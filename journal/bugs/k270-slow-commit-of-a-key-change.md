# K270: one block took 4 s to commit (a slow disk)

**Seen by** a model developer, in one of four runs of `generate 3 --protocol-version 3` on two busy cores and a shared disk. The block rotated a depot's keys, and the next round of 3 s was void. Nothing was lost, and the ledger resumed by itself.

**Evidence.** The run recorded no write times of validators, but its logs give those of the stores, on the same disk.

| Measure | Before and after | At the delay |
| --- | --- | --- |
| Median time from a store's sum to its attestation, which is the durable write of 1,000 parameters | 0.05 to 0.12 s in each of the 15 other rounds | 0.69 s, and at least 0.48 s at all 14 stores. That was before the block with the new keys was built. |
| Cores that the 21 daemons used | 1.3 to 1.8 | 0.7 to 0.8 |
| Ticks of their 200 ms timers per second, of 105 | 81 to 102 | 100 to 105 |

So the daemons had processor time to spare, and every durable write was slow before the rotation could have had an effect. A block needs several such writes in sequence at five validators, and a view lasts 1 s.

**No change.** A vote must be durable before it is sent. A round whose disks stall for longer than its period is rightly void. `fedledger_validator_write_seconds` shows such a disk.
