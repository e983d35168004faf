# Drawing the sample of a million units

**Problem.** [Advance notice](advance-notice.md) moved the draw from the opening to the block that reveals the seed. For a million units, that block took 177 ms to build, and each voter repeats the work.

| Option | Verdict |
| --- | --- |
| Keep one byte of each score instead of 32, and hash the threshold's bucket again | Built. The draw falls from 177 to 155 ms, and a round's allocations from 37 to 4 MB. Nearly all the rest is SHA-256, at two blocks per unit. |
| A cheaper score | Needs a second sampling rule in every unit and auditor, for at most half |
| Hash on several cores | The chain is pure, so every role would have to pass it a scheduler, and the block would still wait |
| **Draw on first use, and let daemons start that after the commit** | Built. No block waits unless the opening follows within the time of one draw. A proposal that never commits costs no draw, and an auditor does one per round. |

`go test ./internal/ledger/chain -run - -bench SampleOfAMillion -benchtime 20x`, with 30,000 sampled, on an idle AMD EPYC. The commits ran alternately, three times each.

| Time, ms | Before | After |
| --- | --- | --- |
| The block that reveals the seed | 175 to 181 | 0.3 |
| The next opening | 3.1 to 3.8 | 1.9 to 3.0 |
| In the background | | 154 to 156 |

The work still costs each validator and store 155 ms of a core per revealed seed. A change of the units or of `sample_size` after the last reveal still draws in the opening block.
The effect on a running network's round time was not measured.
