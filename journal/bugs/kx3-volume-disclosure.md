# KX3: public updates reveal the volume of a stop

**Found by** model developers of the disclosure study. **Open.**

**Trigger.** Any reader, with the defaults. A day of updates ranks the stops by volume with a correlation above 0.9, and shows their daily profiles.

**What was tried.** [The privacy entry](../privacy.md) measures noise, a minimum history and four ways to publish the loss. They hide single readings. The volume is a property of hundreds of hours, over which the noise of one hour averages out, and it is what the model is meant to learn.

**A secret factor on the counts** was then tried: each stop multiplies all its counts by a permanent exp(Laplace noise) before the noise of each hour. One seed, the built-in network, 60 targets with 29 updates and 600 shadow stops; the loss is that of the released model after 400 rounds without attack. Cells are 600 synthetic stops with 60 sampled / Montevideo with 68.

| Scale of the Laplace noise | Correlation with the volume | Loss |
| --- | --- | --- |
| None | 0.94 / 0.96 | 1.031 / 1.026 |
| 0.5 | 0.79 / - | 1.027 / - |
| 1 | 0.60 / - | 1.023 / - |
| 2 | 0.36 / 0.60 | 1.029 / 1.030 |

It is cheap, but no fix. Real stops are still ranked with 0.60 by an observer that was not tuned against it, probably because no factor changes their share of empty hours, and no factor hides the daily profile. It also suits only a model that learns ratios: a trainer command predicts counts from the same series. It was not adopted.

**Why no fix fits this design.** Every auditor must recompute the aggregate from the committed updates, and check each against the bounds, so each update is public. An update that tells nothing about a stop's volume and profile cannot teach them to the model. Hiding only the single updates needs secure aggregation with proofs of the bounds, which is another protocol.

**Test.** `TestUpdatesDoNotRevealTheVolumeOfAStop` is expected to fail.
