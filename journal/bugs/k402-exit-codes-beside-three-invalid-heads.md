# K402: the auditors' exit codes differ beside three invalid heads (outside the fault model; not changed)

**Found by** a model tester of the commands, as a lead. Judged by reading.

If three depots serve invalid heads and too few serve valid ones, `fedledger audit` exits with 1, because that exceeds [what two faulty depots can cause](k508-invalid-head-in-an-outage.md). `fedledger-audit` exits with 3, because a valid copy exists. Both fail, and both codes fit their descriptions.
