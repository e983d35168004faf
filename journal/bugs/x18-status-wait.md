# X18: three descriptions of `status --wait`

**Found by** a model reviewer of the promises. The help named healthy stores and an aggregated round, docs/auditing.md "a healthy network", and docs/governance.md the handover.

**Cause.** Each named a part of what the command checks. No behavior was wrong.

**Fix.** The help and docs/auditing.md list all four conditions. A network that is degraded although every store is `ok`, as by a damaged database that is set aside, passes.

**Tests.** `TestHandoverIsCompleteOnlyIfEveryStoreConfirmsTheVerifiedRoster` and the end-to-end tests that use `--wait`. No cost.
