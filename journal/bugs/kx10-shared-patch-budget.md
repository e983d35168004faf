# KX10: one client turned all anonymous patches into whole files

**Found by** a model reviewer, from the journal.

**Symptom.** After one client had spent the patch encoder's budget, units that were not sampled downloaded whole candidates and releases.

**Cause.** All anonymous readers shared one budget of a tenth of a core.

**Fix.** Each address has that budget, and all together four times it. Four addresses, or a client behind the units' own carrier NAT, can still
spend it; the result is then a larger download, not a wrong one. A hostile depot can always send the whole file.

Without a total, enough addresses would take the processors of the round instead.

**Tests.** `TestOneAddressCannotSpendThePatchBudgetOfOthers`. `TestManyAddressesCannotSpendThePatchBudgetOfOthers` is expected to fail. **Cost.** Anonymous patches may take 0.4 cores instead of 0.1.
