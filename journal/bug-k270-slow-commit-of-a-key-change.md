# K270: one block took 4 s to commit (not reproduced)

**Seen by** a model developer, in one of four runs of `generate 3 --protocol-version 3` on two busy cores and a shared disk. The block rotated a depot's keys, and the next round was void.

**Evidence.** All seven validators ran, used little CPU, and sent about twice their idle traffic, as they do when they repeat votes. The block was also built a second after its model was attested. Slow fsyncs would look like that,
but the run recorded neither write times nor views, so the cause is unknown. Nothing was lost, and the ledger resumed by itself.

**Next time,** keep `fedledger_validator_write_seconds` and `fedledger_validator_view_changes_total`, or run with `--directory` in memory to exclude the disk.
