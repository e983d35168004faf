# What a passed audit means

**Problem.** Four audits gave exit code 0 for rounds that they had not checked: a repeated `--archive`, a day of which an archive held a part, the remains of a failed export, and an export that ended in the future. A search for the whole kind found more:

| Passed | Now |
| --- | --- |
| `--sample` over a range with missing, unfinished or expired rounds | The range is checked before the draw |
| `--follow` that fell behind the retention; it never reached its verdict | The verdict follows every batch |
| An archive whose index lists no round | Exit code 3 |
| `--archive ""` or `--since ""`, from an unset variable | Exit code 2 |
| Python: `--first-round` across a gap, `--last-round` before an archive's start, and the unfinished round of an archive | The rules of the Go auditor |
| Python: an old head from the first depot | The largest head of three depots |

**Expired rounds without a selection.** The strictest rule fails every audit that meets an expired round. Then a plain `audit` fails on every network older than its retention, and so does every whole-ledger archive of releases 0.1 and 0.2, including both golden ones. An exit code that is always 4 tells nothing. So the default selection is defined as the whole ledger and the content that the signed head retains, and the last line counts the two separately. The audit of an archive repeats the selection of its export. Release 0.1 did not record that; its index counts as the whole ledger if it lists every summary, and the blocks of the unfinished round must then be there, which a failed export lacks.

**An open end** extends to the last round of the source. Requiring every round up to an archive's head was rejected: the head is arbitrary, so it would fail January's archive only if it was exported late.

**Repeated flags.** Wrapping each `pflag.Value` changes the help text, because pflag inspects the value's type. The arguments are instead parsed a second time, without setting anything.

**Python's HTTP client.** Its timeout restarts with each byte, and it reads interim responses, trailers and the body of a redirect without limit. One deadline and one size limit below `http.client` cover all of them. Staying with the last source that answered let a depot that answers just in time stretch an audit without bound, so the source with the least total time is asked first.
