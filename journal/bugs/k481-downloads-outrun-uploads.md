# K481: on a saturated link, the highest load saved under 85% of the peak

**Found by** a model, in `overload/link.toml`. The fix of [O4](o4-content-expires-before-readers.md) caused it.

**Cause.** Readers got a fifth of the link, so fewer replicas fitted. Downloads still started at a fixed fraction of the estimated capacity, which assumes 30% dropout, and that estimate was
up to a fifth too high at the highest load. In a trace of the bytes per class, the queue of uploads grew throughout each round, and two fifths or more of the downloaded bytes ended in no update.

**Fix.** While readers have that share, no [excess download](g9-whole-downloads-on-thin-links.md) starts at a store whose oldest waiting upload has waited for a tenth of a period.
Other downloads, and networks whose content never expires, are unaffected. If a fleet's downloads are excess ones, its whole sample does not fit into a round.

Each row is one run on eight cores. *Ended* runs stopped after the second round of 2,300 units.

| Build | Saved of 460 | 920 | 2,300 | 2,300 | Worst of the peak | Audits |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 271 | 260 | 266 | 253 | 93% | 5 of 8 |
| Before | 242 | 227 | 213 | 193 | 80% | 8 |
| Before | 246 | 227 | 201 | 201 | 82% | 8 |
| All downloads slow down with the wait | 239 | 227 | 226 | 242 | 93% | Ended |
| Excess downloads pause after a twentieth of a period | 236 | 233 | 214 | 228 | 91% | Ended |
| The same | 240 | 227 | 222 | 228 | 93% | Ended |
| After a tenth. Kept. | 243 | 240 | 217 | 231 | 89% | Ended |
| The same | 242 | 235 | 226 | 224 | 93% | 8 |
| The same | 240 | 234 | 207 | 227 | 86% | 8 |
| The same, beside another network for a minute | 248 | 236 | 217 | 218 | 87% | 8 |
| The same | 237 | 222 | 223 | 214 | 90% | 8 |

The margin is narrow, because the rounds of 2,300 units also lose up to a second to their heads and proofs. The first variant was not kept, because it would also delay patches, and rounds that fit into their period.

**Tests.** `TestOnlyExcessDownloadsBesideStarvedReadersWaitForAnUploadBacklog` fails without the fix. The case `link` of `TestScenariosAtTheirStatedLimitsUnderOverload` requires a pass again.

**Cost.** In that state, a unit that needs a whole copy waits for the queue of uploads, also one that resumes a download. The scenario still saves a tenth fewer updates than with 0.3.0: the audits get those bytes.

**Its model tester** saw no regression with 110 real units, copies of 400 kB and links of 10 Mbit/s: 8 to 15 updates per round of 15 s, against 5 to 14 without the fix. That was one run each on four busy cores, and did not confirm that the pause applied.
Both builds saved about a quarter of what those links could carry. Whether the processors, the load program or the stores caused that was not examined.
