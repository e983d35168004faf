# T4: a generated scenario had a void round

**Found by** a model, in the [promise check](../promise-check.md). It was attributed to oversubscribed cores.

**Symptom.** `generate 940023` saved 3 of 29 updates in one round. It recurred in two of three runs, with 2 of 29, on cores that were mostly idle.

**Cause.** The check was wrong. Two `set_time_offset` proposals commit in that round, and move the ledger's time 3 s toward its deadline. The round had 3.8 s, so its units,
which arrive over 3 s, had 0.8 s. A void round is then what promise 5 requires.

**Fix.** `any` also accepts a void round that time offsets left open for under half a period of wall time. Every other round is checked as before. A first
version compared the size of the offset with the round, and so also excused an offset that committed at the cutoff.

**Test.** `TestTimeOffsetExcusesAVoidRoundOnlyIfItWasOpenForUnderHalfAPeriod`.

The other runs of T4 lacked processors, [like T1](t1-fault-scenarios-need-cores.md).
