# O4: content expired before readers got it

**Found by** a model, in the [overload scenarios](../overload-scenarios.md).

**Symptom.** In `overload/link.toml`, three of eight rounds expired before their audit.

**Cause.** An audit needs a fifth of the bytes of its round, and readers kept 3 to 6% of a link beside a round. If rounds leave no idle time, an
auditor falls behind until it meets the end of the retention, however long that is.

**Fix.** If content expires, and the current or the previous round has throttled the readers for over half a period, readers get 22% of the link.
Downloads then start more slowly, so that their replicas fit into the rest. A [permanent share](../background-traffic.md#saturated-links) had been rejected because
any flood would take it. This one does not apply to the default retention, nor to a link with slack.

| `overload/link.toml`, one run each | Saved in the five saturated rounds | Audits | Violations |
| --- | --- | --- | --- |
| Before, seven cores | 228, 249, 257, 229, 235 | 5 of 8 | 4 |
| The larger share, seven cores | 230, 223, 211, 186, 176 | 8 | 2 |
| And slower downloads, eight cores | 230, 237, 230, 207, 206 | 8 | 0 |

On four or five cores, which the scenario saturates, the audits passed too, but the two highest loads saved only 137 to 163.

That pass was narrow, and later runs failed, until [K481](k481-downloads-outrun-uploads.md) was fixed.

**Tests.** `TestReadersKeepUpWithSaturatedRoundsOnlyIfContentExpires`, and the case `link` of `TestScenariosAtTheirStatedLimitsUnderOverload`.

**Cost.** A tenth fewer updates in that scenario. With a finite retention, a flood of readers can take a fifth of a link that rounds fill for over
half a period. Readers share it by address.

## Short periods

`compact/short-period.toml` failed for another reason: its rounds [collapsed under check-ins](k190-check-ins-multiply.md). That is still open.

## Probes of model files at 10 Mbit/s

That part is no fault of a store. The checker reads eight files at once with 10 s for each, and one file takes 7.1 s of such a link. The audit of
that run passed. No shipped scenario has that link, and the checker is unchanged.
